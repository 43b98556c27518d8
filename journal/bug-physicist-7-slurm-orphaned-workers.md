# Old Slurm workers survived the loss of the agent's disk

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** They held the partition, blocked the next attempt and outlived `cancel`.

**Cause.** The agent looked only at the job directories of present plans.

**Fix.** At its start and every 10 minutes, it kills the supervisors of each other directory whose end it has not
recorded, until they have ended.

**Test.** `test_supervisors_of_an_unknown_attempt_are_killed_until_they_end`.

**Cost.** None.

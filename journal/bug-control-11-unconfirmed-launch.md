# A job ran without workers or a notice

**Found by.** A model that tested the control core.

**Symptom.** With its agent's disk full, a job was `running` past its start deadline with no notice.

**Cause.** An unconfirmed launch was acted on only if the site was silent too.

**Fix.** If the agent reports, the job gets a `start_deadline` warning and keeps its turn.

**Test.** tests/unit/scheduler/test_stalled_jobs.py.

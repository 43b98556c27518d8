# New `--output-size` jobs blocked a drain

**Found by.** A model that read the fix of T12-3.

**How it showed.** In the cluster model, two jobs of 400 MB were accepted during a drain that left 500 MB. A drain waits for such jobs, so a stream
of them could block it forever.

**Cause.** A submission compared only its own size with the remaining space, and the drain compares the sum.

**Fix.** While draining servers reduce the output space, a submission or retry must fit beside all other reservations.

**Test.** `test_jobs_that_are_submitted_during_a_drain_do_not_block_it`.

**Cost.** Until those servers are stopped and lost, or resumed, other users' queued jobs can refuse such a job.

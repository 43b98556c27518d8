# T16-1: a result mixed two versions of a secondary input

**Found by.** A model that tested jobs.

**How it showed.** A producer's requeue moved a job's secondary file aside. After `retry`, the job kept a finished task, and the other read the new file at that path.

**Cause.** Only a rename after the job's end reopened its tasks, and this one had the time of the end. A reader that was queued for a later attempt did not end at all.

**Fix.** A rename at the time of the end counts. The move also fails a queued or admitted reader that has had an earlier attempt.

**Test.** `test_retry_runs_all_tasks_again_after_an_input_has_moved_aside`.

**Cost.** Such a reader needs another `retry`.

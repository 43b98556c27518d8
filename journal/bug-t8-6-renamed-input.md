# T8-6: a completed job mixes two versions of a secondary input

A model that tested jobs renamed a failed job's calibration output, saved a corrected one under its name, and retried. Three tasks had used the old
version and one used the new.

**Cause.** A job has file ids, and a renamed output keeps its id, so the retry found nothing changed. Tasks open secondary inputs by path.

**Fix.** An input cannot be renamed while its job is live, so one that was named after the job's end has been renamed. The retry then reruns all
tasks, as after a catalog replacement.

**Test.** `test_retry_reruns_all_tasks_after_the_rename_of_an_input`, which failed before the fix.

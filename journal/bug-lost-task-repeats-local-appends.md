# A lost task repeated its appends to a local file (local 1)

**Found by.** A model that tested an outage of the agent.

**Symptom.** The job completed with 54 rows instead of 36. The loss of a supervisor has the same effect.

**Cause.** A new attempt forgot that the tasks which it runs again had written the file.

**Fix.** The file's record keeps those tasks until it is replaced, emptied or removed, or the user retries. Their next open with `O_APPEND`
is refused and fails the task, unless the file has not grown since their first open.

**Rejected.** Truncating the file drops other tasks' rows, and those of a task that resumes from a checkpoint. Refusing every repeated
append fails each retry of a job that keeps a log.

**What remains.** Appends are repeated after `retry`, with `--on-revoke requeue` or `--output`, at a site without the records, and in a
job of one task and one run, which is not traced.

**Test.** `test_lost_task_does_not_repeat_its_append_to_a_local_file`, `test_rerun_repeats_an_append_only_after_a_retry`.

**Cost.** After a loss, a job without `--output` needs a `retry` even if the file is a log, or if only other tasks made it grow.

# A task read another task's process id (R13-1)

**Found by.** A model that tested the fixes of local files.

**Symptom.** Concurrent tasks wrote `$$` to one file and read it back. The job completed with one task's row twice.

**Cause.** A PID file was exempt even while its writer ran.

**Fix.** It counts while its writer runs, unless reads are traced: then the read fails the task. Reads are traced in `--output` jobs that
mention the submit directory. Elsewhere, concurrent tasks that share a PID file fail.

**Test.** `test_task_does_not_read_back_another_tasks_process_id`.

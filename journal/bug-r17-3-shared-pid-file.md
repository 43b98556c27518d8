# Concurrent tasks fail if they write one PID file (R17-3, local 5)

**Found by.** A model that tested the fixes of the worker.

**Symptom.** `echo $$ > job.pid` fails a job with two workers, although nothing reads the file.

**Cause.** Since [the fix of R13-1](bug-r13-1-pid-file-read-back.md), a running writer's PID file is protected unless reads are traced.

**Fix.** None. Undoing that fix permits a wrong result, and tracing reads [interrupts them](bug-r17-4-interrupted-reads.md).

**Test.** The expected failure `test_concurrent_tasks_may_share_a_pid_file`.

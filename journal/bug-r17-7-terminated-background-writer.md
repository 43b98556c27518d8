# A background writer that gets SIGTERM right after its command fails no task (R17-7)

**Found by.** A model that tested the fixes of the worker.

**Symptom.** The job completed with half of an output, although its command had sent no signal.

**Cause.** `_drain_descendants` counts every SIGTERM, SIGINT and SIGHUP in the first second as the command's own `kill $!`.

**Fix.** None was tried. A handler that has received the command's signal leaves none pending, and may raise it again or forward it.
The reaper sees the same in both cases, so requiring a pending signal would fail correct `kill $!` jobs by chance.
An exact fix must trace the `kill` calls of every job.

**Test.** The expected failure `test_writer_that_is_terminated_right_after_its_command_fails_it`. The SIGTERM cases of
`tests/unit/test_killed_background_processes.py` assert the exemption, and must change with a fix.

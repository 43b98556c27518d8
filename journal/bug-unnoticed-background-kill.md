# A job completed although its background writer was killed

**Found by.** One CI run of `test_killed_background_writer_fails_the_job`.

**Symptom.** The job completed with half of its output.

**Causes.** The reaper missed the signal in three ways:

- A process that died during a scan of the descendants was a zombie without a working directory, and so passed for an idle daemon.
  The test's kill after 2 s coincides with a scan, so this is the likely cause in CI.
- Every signal in the first second after the command's exit counted as the command's own `kill $!`, even a crash.
- That second began when the reaper noticed the exit, so a stall of the reaper extended it.

**Fix.** A scan counts only if no child has exited during it. A signal counts as the command's own if it is pending or has been fatal
when the reaper sees the command's exit. After a stall of 1 s, only SIGTERM, SIGINT and SIGHUP do. These three also count in the first
second, since handlers raise them again or forward them.

**Test.** `tests/unit/test_killed_background_processes.py`. The cluster test's writer now waits for the command's exit: a shell that
still runs reaps the writer itself, which no reaper can see.

**Cost.** A task fails if a helper crashes or gets SIGKILL just after the command, or if the command's `kill -9 $!` meets such a stall.

**Rejected.** Failing on every SIGKILL: `kill -9 $!` would then fail or succeed, depending on whether the shell reaps the process.

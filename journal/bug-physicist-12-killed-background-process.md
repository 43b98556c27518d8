# A job completed after its background analysis was killed

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** A script without `wait` completed with 2 of 3 outputs.

**Cause.** Only a process that had an output open after 30 s failed the task. Others were killed silently.

**Fix.** Every remaining process fails the task, except `sleep` and an idle daemon: one in `/` that has no file of the
job, uses no CPU time, and is a known program that holds no results, such as `ssh-agent`.

**Test.** `tests/unit/test_background_processes.py`.

**Cost.** A script that leaves a monitoring loop or its own server running now fails, and must end it.

**Failed attempt.** Taking every process in `/` without a file of the job for a daemon killed those that would write later.
So did taking every one that listens on a socket or forbids its inspection, such as a server that collects results.

# A failing Python program completes its output on the mount

**Found by.** A model that tested the clients.

**How it showed.** After an uncaught exception, `sys.exit(3)` or SIGINT, an output that the program never closed was
complete.

**Cause.** The interpreter closes the descriptor before the process has an exit status. The mount gets the same FLUSH as
for an explicit `close()`, whose return must acknowledge a complete output.

**Fix.** /proc shows a finalizing interpreter by its reset SIGINT handler. Its close saves an incomplete version with
`awaits_exit_status`, for which lookups wait. The mount gets the status from a pidfd, and saves the final version. Marking a
complete version afterwards was rejected, because a reader could see it first; so was completing it later without the wait,
because a successful program's next reader would be refused.

`sys.exit(3)` in a function closes its local files before finalization. Up to that close's return, the program makes the same
system calls as one that calls `close()` and works on, so no file system can fix that case. A process that ignores SIGINT shows no
finalization, and kernels before 6.15 keep no status for a pidfd. Leaving those outputs incomplete would refuse every
result that a running Python program has closed.

In a job, `python failing.py; true` completed with the partial file. A job's mount now waits for the status too. It answers the
supervisor's `statvfs`, which follows each command, only after the final save.

**Test.** `tests/cluster/test_mount_sharing.py`, `test_exit_status_of_python_decides_whether_its_unclosed_output_is_complete`.

**Cost.** A file that Python never closes is sent twice, and its readers wait for that, for up to 30 s.

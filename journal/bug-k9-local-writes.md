# Tasks overwrote each other's local files in a job that completed (K3, K9, T5-8)

**Found by.** Models that tested jobs, and the project's own review.

**Symptom.** A shared file had one task's rows if it was below a linked directory or past 256 directories, had a numbered
name, or was written from two machines or two attempts.

**Cause.** inotify names no writer, so the check guessed from counts, times and names, on one machine and in one attempt.

**Fix.** A seccomp filter suspends each open for writing, rename, link, truncation and removal, and the worker's reaper
records it in the job directory, which machines share and attempts inherit. If the file holds another task's data, its digest
is recorded first, and the file must have that content when the task ends.

| Alternative | Why not |
| --- | --- |
| fanotify | Without root it reports no process id. |
| An overlay for each task | It needs user namespaces, and tasks could not append to one file. |
| ptrace | It excludes debuggers, and with them ROOT's stack traces. |
| Refusing the second write | Tasks that all write one constant file are correct. |

**Test.** `tests/unit/test_local_writes.py`, and the overwrite tests of `tests/cluster/test_worker_results.py`.

**Cost.** An open for writing takes 0.4 to 1.6 ms on a busy machine. Setuid programs gain no privileges in a job of several tasks. Removing another task's
file now fails.

**Hidden and outside files.** The first fix exempted them, and `.lock` names, to spare caches. Now every path is checked, and
caches, temporary files and locks are [recognized](../docs/tasks.md#local-files-of-several-tasks) by their location and by the
task's lock calls. io_uring is refused, and a task that uses Docker fails if a visible file changes without a known writer; that was
tested with a substitute for the engine's socket.

**What remains.** Two tasks that miss a cache and fill it make the same system calls as two that overwrite a result, so a result in
a cache's location is lost unless correct programs fail too. So is one that is overwritten under a lock, like a counter. Without
root, no interface attributes a daemon's write.

**An exemption that was undone.** Jobs with `--output` failed if all tasks rewrote a PID file in the original directory, so files that
`--output` does not declare were exempted. That lost their data, and [brought R4-2 back](bug-undeclared-and-read-results.md).

**Further finds (R8-3 to R8-5).** A worker's scratch file and a mapped running total failed correct jobs, and a retry at another site
overwrote an outside file. Reads and mappings now exempt the former, and files are labelled everywhere; see `tests/unit/test_local_writes.py`.

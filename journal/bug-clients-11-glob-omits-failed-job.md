# A glob omitted a failed job without a match

**Found by.** A model that tested the clients.

**How it showed.** `/outputs/demo/*/*/count.txt` gave only the completed job's file if the failed one had saved other
names.

**Cause.** Only directories with a match were checked.

**Fix.** fsspec and the dataset resolver check each job directory that the pattern can lead into. On the mount, a
missing name below an alias is a placeholder whose open is refused, so a shell's `*/*/count.txt` fails too.

A shell's wildcard that matched no alias, as in `*/?/count*.txt`, still skipped the job, because shells ignore the error of
`readdir`. The mount never sees the pattern, but a partial result needs a match in a finished job. So `/outputs/USER` now lists
`JOB.unfinished`, which has the finished jobs' names and refuses each open.

A pattern such as `[12]/?/x` matches only true names, and still omits the job. Rejected: inventing true names makes
`test -e JOB/0/x` lie, and refusing the later opens of a process that has met a refusal would break the use of files by name in
a shell that has once completed a path.

**Test.** `tests/cluster/test_client_acknowledgements.py`, `test_glob_is_refused_by_a_failed_job_without_a_match`, and `tests/cluster/test_job_globs.py`.

**Cost.** A glob over all of a user's jobs is refused until the files of failed jobs are removed.

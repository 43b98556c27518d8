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

The aliases first covered a sample of 32 unfinished and 64 finished jobs. They now cover all, and each directory is listed on demand.

A pattern such as `[12]/0/x` matches only true names. Its requests equal those of a script that tests for `JOB/0/x` in each job and
reads what exists, so the mount cannot know which runs. It refuses both: after a process has listed the jobs and missed a path in an
unfinished one, the next command cannot open the matches. Later commands can, because `ls [12]/0/x; cat 1/0/x` uses a file by
its name, and must work. `cat $(ls [12]/0/x)` makes the same requests, and so still omits the job. Rejected: inventing true names makes
`test -e JOB/0/x` lie.

`rm -r JOB/*` stays refused. Its arguments are the aliases, and `rm -r JOB/*.*`, which matches no true name, has the same ones.

**Test.** `tests/cluster/test_client_acknowledgements.py`, `test_glob_is_refused_by_a_failed_job_without_a_match`, and `tests/cluster/test_job_globs.py`.

**Cost.** A glob over all of a user's jobs is refused until the files of failed jobs are removed. A wildcard below an alias lists
that directory in every finished job.

# A glob omitted a failed job without a match

**Found by.** A model that tested the clients.

**How it showed.** `/outputs/demo/*/*/count.txt` gave only the completed job's file if the failed one had saved other
names.

**Cause.** Only directories with a match were checked.

**Fix.** fsspec and the dataset resolver check each job directory that the pattern can lead into. On the mount, a
missing name below an alias is a placeholder whose open is refused, so a shell's `*/*/count.txt` fails too. Outside a job, a
shell's wildcard that matches no alias still skips the directory: the shell ignores the error of `readdir`.

**Test.** `tests/cluster/test_client_acknowledgements.py`, `test_glob_is_refused_by_a_failed_job_without_a_match`.

**Cost.** A glob over all of a user's jobs is refused until the files of failed jobs are removed.

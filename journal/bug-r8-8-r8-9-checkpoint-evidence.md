# R8-8, R8-9: what counts as the use of a checkpoint

A model that tested the fix of [R2-4](bug-r2-4-r2-5-r2-6-repeated-appends.md) found both.

**R8-8.** A retry of `flock rows.lock sh -c 'echo row >> rows'` doubled the row, because the open of the lock file counted as a read. A file that the
task locks now counts only if the mount has served a read of it. The case "lock" of
`test_rerun_task_appends_to_its_own_file_only_if_it_uses_a_checkpoint` shows it.

**R8-9, open.** A task that resumes from `stat -c %s rows` is refused. It makes the requests of `test -s rows || echo header > rows`, after which
the rows would be doubled: one `stat`, then an append. No rule can accept only the first, so both fail with the advice to read the file.

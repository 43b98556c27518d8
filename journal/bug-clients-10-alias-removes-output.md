# A glob removed an output that it did not name

**Found by.** A model that tested the clients.

**How it showed.** `rm result.*.root` in a failed job's directory also removed `result.root`.

**Cause.** The file was listed as `result.unfinished.root`, and unlink resolved that alias.

**Fix.** Every change through an alias is refused, with the true name. The mount never sees the pattern, and some
pattern matches any alias but not its true name, so no removal through one is safe. Listing the true names as well would
let `cat JOB/*/x` print partial results.

Aliases do not expire, since a program could take ENOENT for an empty result. They now avoid the names of real outputs,
and yield to one that is saved later.

**Test.** `tests/cluster/test_whole_results.py`, `test_glob_on_the_mount_fails_instead_of_skipping_an_unfinished_job`.

**Cost.** `rm -r JOB/*` fails for an unfinished job. `rm -r JOB` and `costage rm` work.

# Every task saved a trial's result as its own

**Found by.** A model that tested jobs.

**Symptom.** After `chmod g+r *`, or an update through `numpy.memmap`, the outputs added up to 404 instead of 4.

**Cause.** Any change of the inode counted as a write, and a mapping raises no inotify event.

**Fix.** A copied match with its old bytes is an output only if it was truncated, replaced or written first. One that
changed without such an event, or after a read, fails the task.

**Test.** `test_change_of_only_metadata_makes_no_output`, `test_inconspicuous_update_of_a_copied_match_fails_the_task`.

**Cost.** A program that opens a copied match for reading before it rewrites it fails, even if it reads nothing or
writes equal bytes.

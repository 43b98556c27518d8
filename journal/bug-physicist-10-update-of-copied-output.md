# Tasks repeated the rows of a local trial's HDF5 file

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** The job completed with 8,000 rows for 4,000.

**Cause.** Only an unchanged prefix counted as an append, and HDF5 rewrites its header.

**Fix.** A one-shot inotify watch tells whether a task's first use of a copied match is a read. A match that was read
and then changed fails the task.

**Test.** `test_update_of_a_copied_match_fails_the_task`, `test_copied_match_may_be_replaced_unread`.

**Cost.** `sed -i` on an input that matches `--output` now fails. Without a free inotify instance, so does any change of
a copied match.

**Rejected or open.** Copying no match would break `--output '*'`, whose inputs match too. inotify does not report reads
through `mmap`, and cannot tell a truncation from an append, so a rewritten output that begins with the whole old
content is still refused.

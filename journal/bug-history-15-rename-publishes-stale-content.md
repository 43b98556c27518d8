# A rename of an open file published its previous content

**Found by.** A model that checked histories.

**How it showed.** A program rewrote `result.tmp`, renamed it and was killed. `result` then had the content of an
earlier run's `result.tmp`.

**Cause.** The rename moved the saved version, which the spool had already replaced.

**Fix.** That version is removed instead, and the spool becomes a replacement of the target.

**Test.** `tests/cluster/test_mount_sharing.py`,
`test_rename_of_a_rewritten_file_does_not_publish_its_previous_content`.

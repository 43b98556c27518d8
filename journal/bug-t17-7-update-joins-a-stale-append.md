# An open for update reads a superseded version (T17-7)

**Found by.** A model that tested the mount.

**How it showed.** A process had an unsaved append, and another client replaced the output. Opens with `r+` or `a+` on the first mount read the old
content, and `stat` gave the old size.

**Cause.** Only a read-only open checks the spool against the saved version. A writer joins the spool.

**Open; no code was tried.** A second spool would give the mount two writers of one path, whose locks and pages are separate.

**Test.** The expected failure `test_open_for_update_sees_a_replacement_of_a_file_with_an_unsaved_append`.

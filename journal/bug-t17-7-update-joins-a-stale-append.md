# An open for update reads a superseded version (T17-7)

**Found by.** A model that tested the mount.

**How it showed.** A process had an unsaved append, and another client replaced the output. Opens with `r+` or `a+` on the first mount read the old
content, and `stat` gave the old size.

**Cause.** Only a read-only open checks the spool against the saved version. A writer joins the spool.

**Open; the fix was undone.** It gave such an open a second spool with the latest version. A model that tested it (R21-1) found that an `a+` open
then reversed one thread's rows, or got `EIO` while the other client was still writing.

**Test.** The expected failure `test_open_for_update_sees_a_replacement_of_a_file_with_an_unsaved_append`.

# The close of a renamed new file erased another client's append (T17-6)

**Found by.** A model that tested the mount.

**How it showed.** A program created `log.new` with `O_APPEND`, and renamed it to `log` while it was open. Its `close` erased what another client
had appended to `log` since.

**Cause.** The rename of unsaved content commits nothing, and made the next save an unconditional replacement.

**Fix.** The rename of a new file that has only appends looks its target up, and the save replaces only that version.
Appending the bytes to a target that had been absent [concatenated replacements](bug-r19-1-concatenated-replacements.md), and was undone.

**Cost.** One lookup. The `close` fails with `EIO` after another client's save.

**Limit.** Other clients see the renamed content only after its next save. A file with other writes than appends still replaces later saves, as one
that is opened with `O_TRUNC` does.

**Test.** `test_close_of_a_renamed_new_file_keeps_a_later_append`.

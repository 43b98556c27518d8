# The close of a renamed new file erased another client's append (T17-6)

**Found by.** A model that tested the mount.

**How it showed.** A program created `log.new` with `O_APPEND`, and renamed it to `log` while it was open. Its `close` erased what another client
had appended to `log` since.

**Cause.** The rename of unsaved content commits nothing, and made the next save an unconditional replacement.

**Fix.** The rename of a new file that has only appends looks its target up. If that is absent, the bytes are appended to whatever is saved meanwhile.
Otherwise the save replaces only that version.

**Cost.** One lookup. With an existing target, the `close` fails with `EIO` after another client's save.

**Limit.** Other clients see the renamed content only after its next save. A file with other writes than appends still replaces later saves, as one
that is opened with `O_TRUNC` does.

**Test.** `test_close_of_a_renamed_new_file_keeps_a_later_append`.

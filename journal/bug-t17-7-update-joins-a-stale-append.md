# An open for update reads a superseded version (T17-7)

**Found by.** A model that tested the mount.

**How it showed.** A process had an unsaved append, and another client replaced the output. Opens with `r+` or `a+` on the first mount read the old
content, and `stat` gave the old size.

**Cause.** Only a read-only open checks the spool against the saved version. A writer joins the spool.

**Fix of the opens.** An `O_RDWR` open without `O_TRUNC` compares the append's base with the saved version. If they differ, it gets a new node and
spool, as it already did after a read-only open. The earlier appender keeps its spool, and its save appends to the latest version.
A spool without writes is not checked, so contenders still share a new lock file.

**Cost.** One lookup, which waits in an outage. If the latest version is incomplete, the open is refused, as on any other mount.
The new descriptor does not see the unsaved append, and its own appends may be saved first.

**`stat` is open; no code was tried.** The mount cannot tell the lookup of `stat` from that of a write-only open. A check there would give every
appender of a shared log its own spool and inode number, and block `stat` of a file that is being written in an outage.

**Tests.** `test_open_for_update_sees_a_later_save_of_a_file_with_an_unsaved_append`, and the expected failure
`test_stat_sees_a_replacement_of_a_file_with_an_unsaved_append`.

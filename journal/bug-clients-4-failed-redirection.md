# A failed program's redirection was complete

**Found by.** A model that tested the clients.

**How it showed.** `dash -c 'script > out'` completed the output although the script exited with 1.

**Cause.** An exit status counted only for a process that had opened or written the file, and dash opens it in the
parent.

**Fix.** The failure of a process that inherited a redirection counts, unless an ancestor writes afterwards or exits
with 0.

**Test.** `tests/cluster/test_mount_sharing.py`,
`test_redirection_follows_the_status_of_a_program_that_only_inherits_it`.

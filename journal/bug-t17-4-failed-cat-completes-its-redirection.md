# A failed cat completes its redirection on the mount (T17-4)

**Found by.** A model that tested the mount.

**How it showed.** `cat INTACT CORRUPT > OUTPUT` exited with 1, and left half of the bytes as a complete output. So did `awk`, `tar` and `set -e` loops.

**Cause.** These programs close their standard output before they exit, so the last `close` has no exit status and looks deliberate.

**Open; no code was tried.** The mount could wait for the exit status, as it does for Python from Linux 6.15. But the `close` of every redirection
would then return before the output is complete, and a shell that restores its descriptor may run on for hours.

**Test.** The expected failure `test_redirection_of_a_failed_cat_stays_incomplete`.

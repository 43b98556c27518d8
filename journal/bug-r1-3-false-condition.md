# A false condition left a redirection incomplete

**Found by.** A model that tried ordinary programs on the mount.

**How it showed.** `{ cat a; if cmp -s a b; then echo equal; fi; } > out` left a whole output marked incomplete.

**Cause.** Since [clients 4](bug-clients-4-failed-redirection.md), the last failure of a process that inherits a redirection counts.

**Fix.** The status 1 of a program that defines it as "false", such as `cmp` or `grep`, is no failure.

Other conditions cannot be fixed. `{ echo a; if p; then :; fi; } > out; cat out` and `{ echo a; p; } > out; cat out` make the same
system calls, and only the first result is whole. The mount takes the side without a wrong answer. Rejected: ignoring every
process that wrote nothing would complete a header whose program crashed, and the shell's own status comes too late and is 0 in both.

**Test.** `tests/cluster/test_mount_sharing.py`, `test_redirection_follows_the_status_of_a_program_that_only_inherits_it`.

# A writer's `chmod` made its output incomplete

**Found by.** A model that tried ordinary programs on the mount.

**How it showed.** `git init --shared` failed, because it adds bits to the mode that `stat` gives for a file that it is writing.

**Cause.** That mode had the sticky bit, which `chmod` stores for the sake of `tar -p`.

**Fix.** A writer sees the bit only once an incomplete version is saved, and after seeing it cannot store it. Ignoring the bit
after any `stat` was rejected: most programs call `fstat` on each file that they open.

**Test.** `tests/cluster/test_mount_sharing.py`, `test_output_is_complete_after_its_writer_has_added_mode_bits`.

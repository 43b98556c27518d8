# Copies of an incomplete output became complete

**Found by.** A model that tested the clients.

**How it showed.** `cp -a`, `mv` and `costage put - < FILE` of a downloaded incomplete output saved complete ones.

**Cause.** The mount dropped the sticky bit, and `put` did not examine its standard input.

**Fix.** At a writer's first write, the mount notes the sizes of the sticky files that it is reading. `chmod` stores the
bit, unless it may only repeat the bit of a file that is being written. `put -` checks its input.

**Test.** `tests/cluster/test_mount_sharing.py`, `test_copy_of_a_local_file_with_the_sticky_bit_is_incomplete`.

**Cost.** One scan of /proc for each writing thread of an output.

# An open search gave a removed name to another version

**Found by.** A model that tested the operator's tools.

**How it showed.** 3 s after `costage rm`, the name returned a refused write.

**Cause.** Each pass retried the intended name of every output that had lost it.

**Fix.** A request that frees a path sets the naming time of the outputs that wait for it, which makes their earlier
claims obsolete, also for the next leader.

**Test.** `tests/unit/test_recovery_search.py`: `test_refused_write_of_an_earlier_release_never_gets_the_name`.

**Cost.** None known.

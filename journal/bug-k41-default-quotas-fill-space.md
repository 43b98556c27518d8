# Default quotas let two users fill the output space

**Found by.** The project's journal listed it as a limit.

**How it showed.** Two users filled their default quotas, or one saved many tiny outputs, and no other user could save.

**Cause.** The default was a fixed half of the space, and counted only file sizes.

**Fix.** It is also at most three quarters of the user's own space plus the free space, where each output counts a block's
overhead. Open uploads and jobs' reservations hold if it shrinks.

**Test.** `tests/unit/test_broker_storage.py`: `test_users_who_fill_their_default_quotas_leave_space_for_another`.

**Cost.** In a nearly full cluster, the largest users are refused earlier. A set quota does not change.

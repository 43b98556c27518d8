# Fills and repairs held most of a server's buffers

**Found by.** A model that ran the half-size benchmark.

**How it showed.** Two jobs were revoked during rebuilds. In the disk model, ten copies held 47 of 64 buffers.

**Cause.** Only an eighth of the buffers was kept for reserved readers.

**Fix.** The scans of fills and repairs hold at most half of them, or one run.

**Test.** `tests/unit/test_disk_scheduler.py`: `test_fills_and_repairs_leave_half_of_the_slots_to_readers`. The benchmark was
not run again.

**Cost.** Many copies from a server with little memory read shorter runs.

# A degraded read made no progress on a slow link

**Found by.** A model that tested the storage core.

**How it showed.** A read that needed parity moved 183 MB for a 25 MB file and timed out.

**Cause.** The failure of the missing block expired after 0.5 s. The planner then chose the cheaper direct route and
cancelled the operands.

**Fix.** A route through a block that has failed replaces the present one only if its servers are healthier. A direct
retry runs beside the reconstruction.

**Test.** `tests/simulation/test_read_planner.py`: `test_retries_of_a_missing_block_discard_no_operands_on_a_slow_link`.

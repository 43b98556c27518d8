# A removed server still counted

**Found by.** The project's journal listed it as a limit.

**How it showed.** The record of a removed server stayed. The status and the metrics already omit it, but its capacity still
counted as output space. Default quotas were too large, and a save that could never fit waited instead of failing.

**Cause.** Every lost server counted as one that may return.

**Fix.** A lost server that was drained adds no space. Its record stays on purpose: layouts may name it, and it keeps the drain
in force if the server is started again.

**Test.** `tests/unit/test_broker_storage.py`: `test_drained_and_stopped_servers_add_no_output_space`.

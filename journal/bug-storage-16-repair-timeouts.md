# Repairs timed out and restarted on a congested link

**Found by.** A model that tested the storage core.

**How it showed.** At 0.8 MB/s, none of six outputs was repaired in 150 s.

**Cause.** A copy failed if one block took 30 s, although its data was arriving, and committed nothing.

**Fix.** Both copy paths time out only after 30 s without data on their connections.

**Test.** `tests/unit/test_stalled_transfers.py`: `test_copy_times_out_only_if_no_data_arrives`.

# Repairs timed out and restarted on a congested link

**Found by.** A model that tested the storage core.

**How it showed.** At 0.8 MB/s, none of six outputs was repaired in 150 s.

**Cause.** A copy failed if one block took 30 s, although its data was arriving, and committed nothing.

**Fix.** Both copy paths time out only after 30 s without data on their connections.

**Test.** `tests/unit/test_stalled_transfers.py`: `test_copy_times_out_only_if_no_data_arrives`.

**The report's script** still failed: five repairs shared the link, so none finished in 150 s. Repairs over a link now
start with one copy, and overlap as far as the rate of the latest one allows. That delays the others by one copy's time.
Limiting only the required copies of outputs was not enough: one of two runs still failed. The test is in `tests/unit/test_repair_concurrency.py`.

A stalled server does not block the link: six repairs of 8 MiB at 2 MB/s took 25 s, and no longer with a paused server at either end.

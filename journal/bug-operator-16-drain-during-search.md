# A drain ended while a search was open

**Found by.** A model that tested the operator's tools.

**How it showed.** `drain` said that stopping was safe during a restore's search, and erasing the servers lost 12 of 12
outputs.

**Cause.** The drain looked only at recorded replicas, and the search had yet to record them.

**Fix.** An open recovery is a hazard of every drain.

**Test.** `tests/unit/test_recovery_search.py`: `test_drain_waits_for_an_open_search`.

**Cost.** A drain also waits for every other server that the search awaits.

**The report's script** then ended in an error: its drain outlasted 150 s on servers slowed to 2 MB/s, and once showed no
progress for 141 s. Raising the limit was rejected, since it would hide that stall. The search was the wrong guess: it had ended.
A restripe's copy returned as a fill does, once parity covered the slowest server. The agent needs every piece, so it copied
the whole file again, while the earlier writes still ran in the background and were discarded after 30 s. A restripe now waits for
all servers and skips stored blocks. That alone left half of the outputs unmoved after 150 s, because the slow targets also
coordinated the copies, and their reads starved each other's writes. Any healthy server now coordinates.
The test is `test_restripe_returns_only_once_its_slowest_server_has_its_piece` in
`tests/unit/test_fills.py`.

# A drain ended while a search was open

**Found by.** A model that tested the operator's tools.

**How it showed.** `drain` said that stopping was safe during a restore's search, and erasing the servers lost 12 of 12
outputs.

**Cause.** The drain looked only at recorded replicas, and the search had yet to record them.

**Fix.** An open recovery is a hazard of every drain.

**Test.** `tests/unit/test_recovery_search.py`: `test_drain_waits_for_an_open_search`.

**Cost.** A drain also waits for every other server that the search awaits.

**The report's script** now ends in an error: its drain outlasts the command's 150 s on servers slowed to 2 MB/s. A copy without
that limit held twice, with drains of 229 and 347 s. The second showed no progress for 141 s, and the cause is unknown.
A reviewer rejected a replacement that only raised the limit, since it would hide that stall. Its own proposal keeps the 150 s and
restores the servers' speed 30 s into the drain; that held in one run, with 12 of 12 outputs intact.

# A restore skipped servers that had returned

**Found by.** A model that read the code. One that tested the operator's tools then lost outputs this way.

**How it showed.** Servers were lost and draining in the backup, and later held a new output. The search ended without them,
so their pieces had no record.

**Cause.** The search took both facts from the backup.

**Fix.** The present state decides whether a server is still lost. A drain that only the backup records gives up no server.

**Test.** `tests/unit/test_recovery_search.py`: `test_search_awaits_servers_that_were_lost_and_draining_in_the_backup`.

**Cost.** After the loss of all state, an operator must drain a stopped server again, or remove it from the configuration.

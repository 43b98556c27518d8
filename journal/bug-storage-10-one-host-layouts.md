# Two host outages left a site on one-host layouts

**Found by.** A model that tested the storage core.

**How it showed.** After each of two hosts had been lost in turn, every new replica lay on one host.

**Cause.** The layouts of the two outages together covered all servers, and each was compared only with the best layout
of its own servers.

**Fix.** Several active layouts are also compared with a new division of all servers, and are replaced if that survives
more. The migrator then restripes their replicas.

**Test.** `tests/unit/test_broker_storage.py`:
`test_layouts_from_two_host_outages_are_replaced_by_one_that_survives_a_host`.

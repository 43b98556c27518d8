# A lease ended while its agent lacked etcd

**Found by.** A model that tested the storage core.

**How it showed.** A replaced output was deleted under its reader.

**Cause.** The agent waited for the deletion's delta before it listed its leases, and so counted as silent.

**Fix.** An agent without etcd answers at once. It can open no further output.

**Test.** `tests/unit/test_leases.py`: `test_agent_without_etcd_still_reports_its_leases`.

**Cost.** None known.

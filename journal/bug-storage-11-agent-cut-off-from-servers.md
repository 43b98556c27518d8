# No repair while an agent was cut off from its own servers

**Found by.** A model that tested the storage core.

**How it showed.** Two disks returned empty behind such a partition. Nothing was repaired, `admin status` was clean, and
the loss of the other site lost every output.

**Cause.** Only a silent agent got a deputy, and other agents' probes kept the servers up without looking at their
disks.

**Fix.** A site also gets a deputy when another agent has reached, for 6 s, a server that its own agent does not report.
The broker merges the two reports. `admin status` names each server that is up without a reconciled heartbeat.

**Test.** `tests/simulation/test_unknown_health.py`, and `tests/unit/test_broker_storage.py`:
`test_status_names_servers_that_only_probes_keep_up`.

**Cost.** None known.

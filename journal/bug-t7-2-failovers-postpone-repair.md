# T7-2: each failover restarts `server_lost_timeout`

A model that tested the core erased a site's block servers, left them down, and restarted the active broker more often than the timeout. The
outputs stayed at one site.

**Cause.** Only the leader's memory had the start of a server's silence, or of its refusal to write.

**Fix.** The server's record has both durations, committed in tenths of the timeout, and the next leader continues from them. A start time was
rejected: after an outage of the whole cluster, every server would count as lost at once. `Silence` records do the same for agents and movers,
whose restarted timeouts delayed requeues and recalls.

**Test.** `tests/unit/scheduler/test_lost_servers.py`, whose first test failed before the fix. It covers silence, not refused writes.

# The restart of an agent ended a drain early

**Found by.** A model that tested the operator's tools.

**How it showed.** `drain` exited with 0 with 90 of 100 MB unmoved, after the agent had started ahead of its servers.

**Cause.** An agent counted only the unaudited servers that it reached, so it reported no pending repair.

**Fix.** A server in a used layout counts until this agent has audited it, or until it is lost.

**Test.** `tests/simulation/test_unknown_health.py`.

**Cost.** After an agent's restart, a drain waits for the site's unreachable servers.

# Sharing and quotas

## Sharing

In 8d81a88 only its owner could read an output, so a merged result left the system through `get` and a second copy.
The options were compared on paper.

| Option | Result |
| --- | --- |
| A mode or an access list on each output | Sharing a job's directory would rewrite thousands of records, some in immutable segments, and miss later files. |
| A token with a scope for the path | No state, but it cannot be listed or withdrawn, and a colleague's job could not use it beside their own outputs. |
| A public directory | No groups, and a rename changes the paths that scripts use. |
| **One record for each user or group, with the paths shared with it** | Chosen. A share is one small change whatever lies below it. |

A request adds the records of its user and its token's groups to its identity, so the existing checks of every interface
cover shares, and a token's scopes still limit them. A lookup of another user's outputs first catches up with etcd: otherwise
a withdrawn share would work at a lagging site. The cost is that a share belongs to the path, and covers whatever is saved there later.

## The default quota

8d81a88 had none, so one user could fill the space for outputs, and every other job then failed after its recall (D3).

| Default | Result |
| --- | --- |
| 90% of a site's space for outputs | The first choice, because every existing test still passed. It left the other 599 users a tenth. |
| The space divided by the number of users | Users come from token issuers, so their number is unknown. |
| A part of what is still free | A quota would shrink under a job that was admitted. |
| **Half** | Chosen. Others keep as much as the largest user has. Two such users filled two sites, so it now [shrinks in a full cluster](cause-stale-knowledge.md). |

## Reservations

The first check at submission compared one job's `--output-size` with the saved outputs. Ten jobs of 60% of the quota each
passed it, and nine would have failed after their recalls. Now the unused part of each unfinished job's size counts against the quota,
at submission, at a retry and at every save.

The sizes are derived from the records of jobs, uploads and outputs, like pins, so no failover leaks one. Queueing such a job
was rejected: saved outputs do not expire, so the wait would never end by itself.

Subtracting all users' reservations from the shared space was a mistake: it refused 3 to 7 of the main benchmark's 26 jobs in the
simulation, and would let a few users' queued jobs refuse everybody's. Only saved outputs count there.

# An etcd member's vote after a restart

Problem, found by reading the launcher against the rule that a node with an old disk catches up before it votes: when the
others had no quorum, a member voted at once. With member A down, B restored from an old disk and C behind, B and C elect a
leader that lacks what A and B committed. The brokers then rewrote etcd from an agent, which saves only what that agent had.

| Option | Result |
| --- | --- |
| Wait for every member | Safe, but after the loss of a site, any restart of a second member would stop the cluster until an operator came. |
| Wait for every member, for at most `server_lost_timeout` | Ten minutes of outage in that case, and still a wrong vote afterwards. |
| Detect a restored disk locally, by inode numbers and the boot id | Misses a reverted block device, and a power loss changes the boot id. |
| Refuse to vote while any agent is ahead of this member | A member that was merely slow looks the same, and its vote is needed. |
| Chosen: compare the best member that answers with the agents, and keep the outdated voters a minority | No wait unless a delta is really missing. See `store/voting.py`. |

What shaped it:

- etcd 3.4 serves no client request, not even a serializable read, before it has had a quorum. So the launcher reads the
  position from the write-ahead log, and runs etcd on a private port until the quorum exists, while it answers the other
  launchers on the client port. That costs a second election after a power loss.
- The backend's revision would not do: after a power loss the last committed entries may be only in the write-ahead logs,
  so every member would seem to be behind the agents.
- A running member shows only what it has applied, and its leader may have died before it announced the last commit.
  Only one delta is in flight at a time, so an agent may be ahead of such a member by one.

Remaining limit: the old disk goes unnoticed if everything that has the missing deltas is unreachable. An agent does not
fsync each delta, so after its own power loss it may lack the last 30 s.

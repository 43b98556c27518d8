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

## A site vouched for itself (A10, A11)

The rule above took silence for evidence. With east rolled back whole, west behind and archive dead, two of three sites
answered and none objected. The survivors' disks then look exactly as after a power loss, so no rule over their contents
separates the two cases.

| Option | Result |
| --- | --- |
| Ignore witnesses of the member's own site | With three sites this waits for all of them, also after a mere process restart. Accepting one other site leaves the fault, since west is the one that is behind. |
| Compare the disk's last write with the time at which a witness lost the quorum | Fails for a snapshot taken just before the partition, which is the reported case. |
| Chosen: a marker of the boot id, an inode number and its change time; without it, wait for every member | A process restart costs nothing. A reboot while a member is absent waits for it or for an operator. |

The first table rejected the marker because a power loss changes the boot id. That was the wrong trade: the wait costs
time, and the vote cost acknowledged outputs. It still misses a snapshot reverted in place without a reboot, for which the
agents' objection remains. A verified member must also refuse to join an unverified voter, which may have started while
everyone answered. A member with an empty disk now answers, or the others would wait for it forever.

Agents use the same marker. Listings always need confirmation, because a running agent that is cut off lists a grown
directory just as wrongly as a restored one. During an etcd outage all agents together confirm the catalog.

## A rollback without a reboot

A marker on the data disk is rolled back with it. A test that restored the files in place made east vote with west, which lacked
three acknowledged outputs. The evidence has to be off that disk, and as new as the last acknowledgement.

| Option | Result |
| --- | --- |
| No marker: every restart waits for all members | Exact and the least code, but after the loss of a site one crash of a member needs an operator. |
| A counter in shared memory and on the disk, advanced by a timer | Misses a snapshot taken between the last tick and the exit, when tens of commits can happen. |
| The launcher stays as etcd's parent | It would receive the SIGKILL and SIGSTOP that are meant for etcd. |
| Chosen: a guard beside etcd hashes the write-ahead log into shared memory after the exit | Exact for restarts. If the guard is killed too, the disk is unconfirmed, which only costs time. |

A rollback under a running etcd is worse than an old disk: etcd appends at its old offset, and the hole ends the log at the next
start while the launcher's search still finds the later heads. So the guard also changes two stamp files, and such a disk counts
as empty. One file would lose a rollback between its check and its change; a renamed file would break tools that copy the directory.

Not covered: a snapshot that is both taken and rolled back within one 50 ms tick, a block device that is reverted beneath a mounted
file system, and a virtual machine's memory snapshot. The last leaves no local trace. Refusing its vote would mean refusing that of every
member that was paused or cut off while another is absent. No real ZFS or LVM snapshot was available, so the tests overwrite files in place.

## Newer and older etcd (E2)

- Of the options used, only the one that skips the peers' SAN check changed its name, in 3.6. The gateway keeps the proto
  field names. Only 3.4.16 and 3.5.30 could be run.
- The changelogs of 3.4, 3.5 and 3.6 list a fix for stale reads after a pause. Reads now include the deletion of an absent
  key, which sends them through Raft in every version. The cost, an fsync for each batch of lookups, is not measured.
- A lost watch event gave no wrong answer, because deltas are chained, but the test showed lookups stalling until the
  next delta, up to 10 s. A heartbeat beyond the revision of a head that was read now reveals the gap.
- The launcher still searches etcd's files for its own head key. Starting a copy with `--force-new-cluster` would avoid that,
  but copies up to 8 GiB and drops entries whose commit index is not yet saved, which may be acknowledged ones. Not tried.

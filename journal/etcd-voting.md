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

## The rules at commit 6b7a550a

### Lost disks

| Loss | What happens | Operator |
| --- | --- | --- |
| Any one site | Another broker takes over. After `server_lost_timeout`, outputs get a new second replica. | Nothing. |
| An etcd member's disk is empty or old | `costage serve etcd` has the others commit an entry, then lets the member catch up. If it cannot, it is removed and added again as a learner. | Start it. |
| An etcd member's data is damaged | Its hash differs from the majority's. At its start it is replaced before it answers. A running member is compared every 5 to 120 s, and killed. | Start it. |
| An agent's or broker's disk | It reloads the state from etcd and the segments from its peers. | Start it. |
| A majority of etcd disks | The brokers and agents still have the state. | Stop all members, empty their data directories, and start them. A broker rewrites etcd from the latest copy. |
| Also all broker and agent disks | A broker replays the log archive. | The same. |

A disk is **confirmed** if it matches a marker in `/dev/shm`, which no rollback of the disk changes and a reboot clears. An
agent's marker is its latest delta, and a block server's its last write to the log archive. A member's is a hash of its write-ahead log, which a guard process takes when etcd exits.
The guard also checks every 50 ms that the disk has not been rolled back. If it has, the guard kills etcd, and a disk that
etcd may have written to since then counts as empty.

A member that starts while the others have no quorum cannot catch up first. Its launcher finds the latest delta in its
write-ahead log and backend, and lets it vote if both of these hold. Until then it logs `not voting yet` with the reason.

- Every member answers, if only with an empty disk. Or every voter's disk is confirmed, the agents and brokers of at least
  half of the sites answer, and none has a delta that the members that answer lack.
- The voters that lack the latest delta are a minority, so every quorum has a member that refuses them as its leader.

An etcd that has had no quorum since its start tells no position, so only members with confirmed disks join it.

So if a host reboots while another member is absent, the quorum waits for that member. If it never returns and you know
that the disk is current, run `costage admin confirm-disk MEMBER` on the rebooted host. If only the absent member has the
latest deltas, a majority of the disks is lost: see the table.

A member that is reverted with its memory, or under a mounted file system, votes like one that was paused. Together with a
member that is behind, it can drop deltas. So after each outage or election of etcd, agents and a new active broker ask the
brokers and agents of a majority of the sites for their latest delta, and that of their sites' block servers. If etcd lacks it, lookups wait until the broker has rewritten etcd.
While fewer than half of the sites answer, lookups wait and no broker becomes active.
A delta is lost only if none of them has it, which takes the failure of two whole sites at once.

A **witness** is a broker or an agent that has a confirmed disk, or that has since its start seen a term begin or passed this check. If no active broker answers and fewer than
half of the sites have one, as after a reboot of all hosts, the check also needs a quorum of the log archive.

An agent with a confirmed disk opens and describes the archive files that it knows without asking anyone. Any other answer
about the archive, and every listing, needs an etcd quorum, or every other agent's word that it has no later catalog, with a witness or the log archive.

### etcd

costage uses etcd 3.4.4 or later from `PATH`, or else installs conda-forge's newest. Prefer a maintained release. The
tests have run on 3.4.16, and those of the control state on 3.5.30; support for 3.6 and later rests on their source.

Older releases can serve a stale read after a pause, and lose watch events. costage therefore orders each read of current
values in etcd's log, and reloads when a watch has skipped a delta. A member's backend has no checksum, so a second member must
confirm each such read, each heartbeat and the list of a checkpoint's pages. A replaced member's data moves to `replaced-TIME` in
its data directory; delete it once the member has rejoined.

An external cluster must be dedicated to costage, which compacts it. It needs TLS from a CA that signs
only trusted services, since host names are not checked, the JSON gateway, `--max-request-bytes=67108864`,
`--quota-backend-bytes=8589934592`, and no role-based authentication. Its operator must replace members with old or damaged disks;
the services log `replace that member` for one that all others contradict.

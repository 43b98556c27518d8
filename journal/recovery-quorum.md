# A quorum rule for recoveries

**Problem.** [The check after the log archive](promise-check-after-the-log-archive.md) left four bugs. Two rules rested on delays, one trusted any single
copy, and one waited for every dead server.

| Bug | Cause | Rule now |
| --- | --- | --- |
| A1: with old control disks, lookups denied an acknowledged output. An old copy of the archive let audits delete it. | An agent took a match with etcd for proof, and even marked its disk as confirmed. Any copy satisfied the broker. | Witnesses at half of the sites, or a quorum of the archive. A copy votes for its site only if a marker in memory confirms it; otherwise all servers must answer. |
| A2: after the loss of etcd, a dead server at each of two sites stopped the cluster. | Those two might have returned and acknowledged a delta alone. | The state excludes unreachable servers, and a recovery from that state does not wait for them. They count again only once other servers have stored their return. |
| A3: `completed` was reported after 2 s without the archive. | A timeout, meant for slow disks. | No timeout. The state records up to when completions are at two sites, so `status` works after a failover without the second site. |
| A4: every recall was logged as a repeat for a day after a recovery. | The broker assumed that any recovered state lacks recalls. | Only after a backup alone, and only with several movers: one mover's ledger knows. |
| Jobs continued if a peer lagged by at most 15 s. | The lag stood for "this peer is no old copy". | They continue with witnesses at half of the sites, however far those lag. |

## Rejected options

| Option | Why not |
| --- | --- |
| Skip the servers that the state lists as lost, with no rule for their return | The return may be in the missing deltas. `test_excluded_servers_acknowledge_nothing_until_another_has_stored_their_return` is that case. |
| Record the two holders of each site as the membership | Holders that die together could never be replaced. Exclusions name the dead instead, and each site keeps a voter. |
| Trust one witness | An agent that was stopped before the snapshot has a confirmed disk, and is as old as the others. |
| Report an unarchived completion as `running` | After a failover, a job could go back from `completed`. |
| Let launches and recalls wait for the archive | One more round trip for each. A launch that the archive lacks has acknowledged no output. |

## What failed

- **An erased copy forgot the return.** Its server could hand over to two returned ones, after which an old holder's state excused both. A server now keeps the position of an erased copy.
- **Seed 16 of the simulation lost a delta.** In a cluster of two sites, one site stores a return, because the other's voters may all be dead. If that site is old, it
  excuses the only current copy. With two sites, exclusions therefore need confirmed copies at both. Seeds 40 to 399 then passed.
- **An idle holder was not excluded** while the broker's last call to it had succeeded, although the state listed it as lost. The cluster test of A2 hung.

## Costs and limits

- After a reboot of all hosts, a server that stays down, and was not excluded before, stops lookups until an operator removes it from the configuration. etcd's members have the same rule.
  Ignoring one site's silent servers whenever etcd agrees with all other copies was considered, and rejected: after a revert of all virtual machines that is exactly the state in which the silent server has the only later delta.
- A server's outage adds three small deltas, and a completion with `--output` up to one.
- K2 stays. With sites A and B holding a delta, A down and B reverted with its memory, B and C are in a state that also arises from one failure, in which they must continue.
  Demanding confirmed block servers there would stop the cluster after one site's failure and a reboot of another's storage hosts, and would still miss a revert with memory.

## The leader that came back

`test_old_disks.py` failed once while these rules were tested, with a wrong answer that the earlier code gives too. The cut-off site had had the active broker. The reverted member named
it as the leader again, so its next heartbeat succeeded, and it went on from its old state without any check. The test had left the leader to chance, and now runs with both.
After a lapse of its lease, a broker now repeats the check of a term's start before it answers.

That test still failed in about one run of four under load. The old leader's delta in flight committed before its check, and made the reverted agent a witness. That agent
also asked every site's block servers but its own. Only the first delta of a term now makes a witness, and a survey includes the asker's site. While agents stayed unconfirmed
for longer, a marker of their previous process confirmed a rolled-back disk. A write without confirmation now removes it.

## The history checker

A restore into a working cluster now excuses nothing. After a loss of control state, only the erasure excuses outages, for 20 s like any fault. A job may fail as `restored`
only if it was submitted before the erasure ended, and no client had seen that attempt end.

One history ran with these rules, on three cores of a loaded machine: `--duration 300 --seed 4106 --admin-operations control-loss drain --low-thresholds`, at commit 244d6256. It had 59 faults,
three losses of all control state, 12,554 reads, 2,077 acknowledged writes and 92 jobs. It was **not clean**, but had no wrong byte and no lost output. It was not repeated.

| Reports | Cause |
| --- | --- |
| 3 `unwritten_output`, 2 `not_collected` | One writer on the mount was killed at its timeout, before any loss. Its content was saved as an incomplete output: a bug of the mount, since fixed. |
| 1 `unexpected_reserve_error` | A replay failed a reservation that was still waiting, so `reserve()` raised `JobRefusedError`. That is documented, and the checker has no rule for it. |

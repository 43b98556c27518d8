# Bugs from trusting the control plane's own disks, members and leader

## Damaged files

SQLite and etcd's backend have no checksums, and answer from a damaged page without an error.

| File | One damaged byte | Fix | Rejected or failed |
| --- | --- | --- | --- |
| The catalog index | Reads returned another file's bytes (control 2) | Two files, and each statement on both | A checksum in each row cannot show a hidden row. A check at the start misses later damage. Python's `sqlite3` cannot register a VFS. |
| An agent's state | Its audit deleted the site's replicas as orphans | A digest of all pages in `user_version` | The same damage could hide a row for the digest. |
| An etcd member | Two active brokers, and lost outputs (outside 3) | Members compare hashes, and a second one confirms each leader record | etcd's own check stops the whole cluster. The first monitor would have killed a healthy member beside slow peers. |
| A mover's ledger, an agent's attempts | The service exited at each start | Checksums; then it starts as with an empty disk | `UsageError` is a `ValueError`, so a newer format was discarded as corrupt. |

## Old members

A member that is reverted with its memory runs no launcher, and formed a quorum without three acknowledged outputs. Agents and a new broker now ask a majority of the sites
for their latest delta. Going on after 5 s without answers trusted the reverted member, and one try on the open connections was too little, since TCP delayed them for longer than an election.

**K2 cannot be fixed.** Sites A and B commit a delta while C is cut off. A fails, and all of B is reverted. B and C are then bit for bit in the state that arises if B was only
paused and A failed before that delta. They must continue in that case, so they continue in both.

A learner announced a vote that it did not have after a power loss. A member waited for ever beside an etcd that had had no quorum since its start (K22). The launcher proved a
quorum with a put, which a space alarm forbids (outside 22).

## A leader that cannot work

Every successor repeats the step that stopped its predecessor, so one bad job or request stopped the cluster for good:

- A `True` in an integer field gave a delta that nothing could decode (control 1). The leader now decodes each change before it applies it.
- An empty list became a float array (control 5), and a removed site a `KeyError` (operator 3). An exception now fails one job. Catching a whole tick would commit half of a change.
- A glob over 50,000 directories outlasted the heartbeats (control 4), which now have a thread. The first faster search was slower for `**`.
- Deltas and pages exceeded etcd's limits (K23, stress 18). Splitting a delta into several would expose half of a tick after a crash, so one key names its parts.

A leader also stayed with a full disk (control 10), and with only one current etcd member. The test of the latter first passed without the fix, because an agent's report expired.

## Late commits (control 15)

A removal timed out, the output was read 50 s later, and the network's return deleted it. A deadline in the sender does not stop a copy that waits in a socket. An etcd lease
was not enough either: an election restarts leases, and a paused etcd expires none. Fencing a leader that had been silent for 7 s failed, because a new agent cannot see silence.
Agents now revoke overdue leases before a lookup. Admitting a request with 3 s left let one slow commit end the term; it needs 10 s.

## Releases

A rolling upgrade from 0.1 crashed every old agent (operator 19), and a majority of new agents as the condition still crashed the rest. Two wheels had one version, so the
documented upgrade installed nothing (operator 14).

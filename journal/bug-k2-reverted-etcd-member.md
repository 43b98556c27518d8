# A member that was reverted with its memory hid and lost commits

**Found by** reading the launcher.

**How it showed.** With one member behind and one dead, a reverted third formed a quorum without three acknowledged outputs.
A lookup at the site that was behind said that they did not exist.

**Cause.** Such a member runs no launcher. Agents believed etcd's head, and a new broker used polls of its peers from before the heal.

**Fix.** After an outage or election of etcd, an agent asks its own site and a majority of the sites for their latest delta, and
its lookups wait for that position. A new broker asks in the same way after its claim, and rewrites etcd from the latest peer.
The test then showed that the dead member, whose log has forked, never caught up on its return. Its launcher now compares hashes
while it waits, and replaces it.

**Test.** `tests/cluster/test_old_disks.py`, which starts etcd on an old disk without its launcher.

**Cost.** One round trip in a failover. While fewer than half of the sites answer, lookups and the new broker wait. At first they went on after 5 s, and so
trusted a reverted member (`tests/unit/test_lost_deltas.py`). A single try on the open
connections was not enough: TCP delayed them for longer than etcd needed for its election.

**A wrong guess.** A broker's uncommitted position was thought to block lookups. Its position advances only after the commit.

**What no fix can cover.** Sites A and B commit a delta while C is cut off. A then fails, and every process of B is reverted. B and C
are now bit for bit in a state that also arises if B was merely paused and A failed before that delta. In that case they must
continue, since only one site has failed. So they continue in both.

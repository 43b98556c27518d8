# One damaged etcd member gave two active brokers

**Found by** a model that tested tape services, catalogs and etcd.

**Symptom.** After one flipped bit in a member's backend, its site's broker became active too, reads were stale, and
acknowledged outputs were lost with that site.

**Cause.** Each member evaluates a transaction on its own backend, which has no checksum. Nothing compared the members.

**Fix.**

- The launcher opens the client port only when a majority has the member's hash of the key history. If a majority has
  another, the member is replaced.
- A monitor process repeats the comparison, and kills a member that has diverged.
- Until it does, and in an external cluster, clients verify the checksums of the leader and head records. A revision number has
  none, so a second member must also have the same leader record for each read and heartbeat, and the same list of pages.

My first draft called `/v3/maintenance/hashkv`, for which etcd 3.4.16 answers 404. The peer port has `/members/hashkv`.
etcd's periodic check was not tried, because its alarm stops the whole cluster.

The first monitor took a revision that the peers had not reached in 30 s for damage, which would have killed a healthy
member beside slow peers. It now compares at the peers' revision. A shell loop restarts a monitor that dies.

**Test.** `tests/cluster/test_damaged_etcd.py`, for a stopped and a running member. The reproduction holds.

**Cost.** Two more processes for each member, a concurrent read for each lookup, and a round trip for each heartbeat. While two
members differ and the third is absent, there is no quorum.

# A removal took effect long after its caller had given up

**Found by.** A model that tested the control core, and one that tested storage (storage 7).

**Symptom.** With the brokers cut off from etcd, a removal timed out, the output was read 50 s later, and the heal
deleted it.

**Cause.** The 30 s bound was checked when the request was handled; its delta was then retried without limit.

**Fix.** Each delta has the deadline of its oldest request. At that time the leader ends its term and discards its
changes. A deadline in the sender does not stop a copy that waits in a socket, so the transaction also puts a key under
an etcd lease that ends before the deadline; etcd then refuses it.

**Test.** tests/cluster/test_commit_limits.py.

**Cost.** One lease grant every 4 s. An etcd outage of over 16 s during a commit ends the term and reloads the state.

**Notes.** The lease alone was not enough: etcd restarts its leases at an election, and a paused etcd expires none. The first
remedy let a lookup fence a leader that had been silent for 7 s, but a new agent or a held heartbeat hides silence. Now a lease
ends 3 s before its delta's deadline, and within 3 s before each lookup its agent has revoked every lease that is overdue or of an
earlier Raft term. The leader then takes a new one. That costs each agent three requests every 1.5 s, and compares no clocks.
A held copy that commits with no lookup before it cannot be told from a timely one.

At first a request needed only 3 s of its 30 s left, so one late request and one slow commit ended the term. It now
needs 10 s, and is otherwise superseded and sent again. A request must therefore reach the broker within 20 s.

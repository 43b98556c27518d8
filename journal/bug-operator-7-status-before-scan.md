# `admin status` was clean before the broker knew

**Found by.** A model that tested the operator's tools and a model that checked recorded histories.

**How it showed.** It exited with 0 just after a failover, with 20 of 20 outputs at one site. A history in which a
broker was cut off also went on after a clean status, and lost outputs.

**Cause.** The count of endangered outputs had only those that the repairer had examined. A new leader examines none for
3 s, and then 100 in a tick.

**Fix.** The status warns while a scan is unfinished, while a queued output lacks a replica, and while no agent has
reported a server's present disk to this leader.

**Test.** `tests/unit/test_broker_storage.py`: `test_status_of_a_new_leader_never_hides_an_output_at_one_site`.

**Cost.** None known.

**Notes.** The history's case was not reproduced. That it had this cause is an inference.

# The gateway committed for an HTTP/1.0 client that had gone

**Found by.** The project's own notes.

**How it showed.** A PUT whose client had closed behind a partition replaced a later save.

**Cause.** HTTP/1.0 has no `100 Continue`, so such connections were not probed.

**Fix.** A TCP keepalive probe must be acknowledged before the commit. A FIN that is still in transit at the commit
cannot be known by any server; that client has no reply, so its outcome is unknown, as after a timeout.

**Test.** `tests/cluster/test_late_requests.py`, `test_gateway_detects_a_client_that_closed_behind_a_partition`.

**Why no further fix is possible.** Take a run in which the client waits and the change commits, as some must. Now let
the client close just before the commit, by less than the network's delay. The gateway has received the same packets up
to the commit, so it commits again. A further probe only moves that moment, and undoing the commit would take back a
version that readers may have seen.

**Why no answer is wrong.** That client has no reply, so either outcome is allowed, unless the change undoes a later save.
Writing this down showed a gap: the gateway trusted data that was up to 1 s old. A client that left behind a partition and
saved elsewhere within that second lost that save. Without a probe, a change now quotes a revision from the time of the client's
latest data, so the broker refuses it after any later change of the name. Its retry needs a probe
(`test_change_does_not_undo_a_save_just_after_its_clients_unseen_departure`).

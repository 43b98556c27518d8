# The gateway committed for an HTTP/1.0 client that had gone

**Found by.** The project's own notes.

**How it showed.** A PUT whose client had closed behind a partition replaced a later save.

**Cause.** HTTP/1.0 has no `100 Continue`, so such connections were not probed.

**Fix.** A TCP keepalive probe must be acknowledged before the commit. A FIN that is still in transit at the commit
cannot be known by any server; that client has no reply, so its outcome is unknown, as after a timeout.

**Test.** `tests/cluster/test_late_requests.py`, `test_gateway_detects_a_client_that_closed_behind_a_partition`.

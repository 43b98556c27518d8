# A job completed although its requests reached no gateway

**Found by.** The project's own notes. A model that tested jobs found the refused `MOVE` (T5-5).

**How it showed.** A program skipped errors, and its job completed: after a refused connection to an address that it had
computed, after a timeout in an outage under 10 s or during a body, and after a refused `MOVE` or `COPY`.

**Cause.** Only gateways recorded failures, and the supervisor guessed which of them to ask.

**Fix.** The supervisor asks the kernel, which needs no privilege. It lists the connections to gateways, finds their
workers by descriptor, and receives each socket's final state. A silent connection that is closed while the gateway does
not answer the supervisor either is a timeout. A client that waits is not affected.

The kernel names no process for a refused connection, so that counts against each task of the host that has read its
token file. The library reads a copy of that file, and costage's own probes carry a mark. The gateway records a
disconnection while a body waits for data, and the destinations of `MOVE` and `COPY`.

**Cost.** While a gateway is down, one program's refused connection fails the other HTTPS tasks of its host too. So does
the close of an idle connection in an outage. Each supervisor lists sockets every 0.4 s if the cluster has a gateway.

**Rejected.** Failing a task after any slow probe would fail clients that wait. Asking every gateway would fail all HTTPS
jobs while any site is down. [Seccomp and proxies](gateway-failures.md) break ordinary programs.

**No fix is possible** for other requests under `reserve()`, or through a proxy or another network namespace. No costage process sees such a
request, so a run that skips it and a run that never makes it look the same. That program has received the error itself.

**A model's review** found that a handshake's timeout of 1 s passed, and that the gateway measured its own wait instead of the
client's, which could fail `curl | head`. `tests/unit/test_gateway_timeouts.py` covers both.

**A rejected certificate** makes a connection too short for a scan, and names no job. The gateway records the TLS alert by host. That
fails the host's tasks which name the gateway or have read their token, and have sent it no request. Without the last condition, one
user's mistyped `curl` would fail everybody's tasks (`test_rejected_certificate_fails_only_the_job_that_got_no_reply`).

**Under `reserve()`** a gateway is one of the reservation's processes. Its crash used to count as an orderly exit, and now fails the
reservation (`test_reservation_completes_only_if_its_gateway_has_not_crashed`). It also reports an abandoned body to the agent.

**Test.** In `tests/cluster/test_gateway_jobs.py`: `test_refused_connection_to_a_computed_address_fails_its_job` and the three
tests after it.

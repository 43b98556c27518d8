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

**No fix is possible** under `reserve()`, or through a proxy or another network namespace. No costage process sees such a
request, so a run that skips it and a run that never makes it look the same. That program has received the error itself.

**A model's review** found that a handshake's timeout of 1 s passed, and that the gateway measured its own wait instead of the
client's, which could fail `curl | head`. `tests/unit/test_gateway_timeouts.py` covers both. A client that rejects the
certificate stays open: its connection is too short for a scan, and the gateway never learns its job.

**Test.** In `tests/cluster/test_gateway_jobs.py`: `test_refused_connection_to_a_computed_address_fails_its_job` and the three
tests after it.

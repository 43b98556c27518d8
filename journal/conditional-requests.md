# Conditional requests

## The problem

The first release required every request to be idempotent. That covers a repetition, but not a reordering. An agent that
was paused for 7 s forwarded what had waited in its sockets: a removal that had already been answered with
`FileNotFoundError` elsewhere deleted the output saved after it (A1). The gateway and the mount kept saving for callers
that had gone (A3), and an append replaced the version that it had not read (A24).

## Options

| Option | Verdict |
| --- | --- |
| Receipts for every outcome | Not enough. A request that timed out everywhere has no receipt, and receipts expire. |
| A deadline from the client's clock | Trusts that clock, and leaves the time before the deadline open. |
| A stamp from the agent | The paused agent stamps the request when it resumes. |
| The version of each object | Needs a read before each change, which is a round trip to etcd, and a version for absent names. |
| Sessions with sequence numbers | Orders one client. The later save often comes from another process. |
| **A broker revision in every reply, and receipts** | Chosen. |

The first five were rejected on paper, not built. A quoted revision proves that the sender was alive when the broker issued it. A change after
that may have been started by someone who saw the sender give up, so the request is refused. The revision arrives with
replies that are sent anyway, so a small save keeps its round trips. A new process that only submits asks its own agent
first, which answers from the reply to its last report.

Revisions last 30 s and end with their epoch. So the record of changed subjects lives only in memory, and failover and restore
need no code of their own. The price is one refusal for each sender after a failover.

A sender cannot tell whether a request older than the receipts was executed. The first design resent it if the client had
seen no failed attempt, but both RPC clients resend silently on a reused connection. The request now carries the time of
its first revision, and the broker reports an unknown outcome. It keeps the latest expired receipt as the boundary.

Among writers of one name, one wins each round, so a distant writer can be refused repeatedly. Letting concurrent requests
pass each other would avoid that, but a timed-out one could then replace a version acknowledged after its timeout.

Medians in ms, from three alternating runs on a busy machine, 30 ms from the broker. They show no further round trip, and
are too noisy to resolve less:

| Operation | Before | After |
| --- | --- | --- |
| Save 1 kB under a new name | 181, 122, 145 | 117, 122, 167 |
| Replace it | 129, 142, 207 | 138, 142, 183 |
| Submit | 81, 82, 137 | 92, 88, 107 |
| Submit without a cached revision | 82, 83, 130 | 89, 90, 110 |

## Proxies

The gateway's liveness says nothing about its client's. It checks the connection after it has the revision, and before
it sends. `POLLRDHUP` finds a close that the paused event loop has not read. A close behind a partition is invisible, so
the gateway sends `100 Continue` and waits for TCP's acknowledgement. Probing at each retry would restart the client's read
timeout forever, and probing at each commit would add a round trip. So only a commit probes, after 1 s of silence. davix, gfal2
and rclone pass their tests with a probe before every commit.

Not covered: a request that the network delivers after its client has exited, if the FIN arrives later than the commit.

## Appends

A commit may name the version that it replaces. A failure would be safe in Python, but shells ignore the result of `close`,
so `echo >> file` would lose a line silently. The client therefore appends its unsaved bytes to the new version. The
result stays incomplete if that version was, unless this writer's own last save was an `fsync`.

## Found on the way

- `admin drain` polled by repeating `SetDraining`, which undid a `resume` by another operator.
- A late `DeleteBlocks` could remove blocks whose cells had returned to the server.
- A simulator test assumed that an agent's state is stale 2 s after etcd stops. The broker's lease lasts 2.2 s more,
  and the test had passed only because no audit fell into that time.

## The rules at commit 6b7a550a

Every reply carries the active broker's *revision*: its epoch and its clock. A request that changes the state quotes the
latest revision that its sender has, with a random id, and names its *subjects*, such as an output, a job or the reporting site.

| The broker finds | Result |
| --- | --- |
| A receipt for the id | It repeats the first reply or error. |
| That the request is older than its oldest receipt, and than an hour | `ConflictError`: the outcome is unknown. |
| Another epoch, a revision older than 20 s, or a subject that changed after it | The request is superseded and has no effect. A sender that still waits sends it again, with the new revision. |
| None of these | It executes the request, and commits a receipt with its changes. |

Agents forward a request unchanged. The gateway and the mount renew one only while their own caller waits. Reports
are ordered in the same way, without receipts. A block server skips a deletion of blocks that it has reported since.

A restore or a rewrite of etcd may drop receipts, so the outcome of an earlier request is unknown too, unless it commits an output.

In the source, such a request derives from `ChangeRequest`; the handler of any other cannot change the state.
`tests/unit/test_request_guard.py` lists the requests that do not reach the broker, and why a late copy is harmless.

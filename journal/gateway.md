# The gateway

Figures are from an otherwise idle 8-core virtual machine (AMD EPYC, OpenSSL 3.0, no kernel TLS).

## One HTTPS stream on the system's OpenSSL

The gateway takes 1.4 to 1.5 s a GB, and the Python API 0.36 to 0.46 s. The first guess was that aiohttp's TLS was the limit.
Servers that only send one buffer from memory show that the clients need as long:

| Server | Seconds a GB, curl and `http.client` | Server CPU | Client CPU |
| --- | --- | --- | --- |
| aiohttp on uvloop | 1.39 to 1.76 | 1.21 to 1.54 | 1.01 to 1.71 |
| A blocking TLS socket | 1.42 to 1.84 | 1.21 to 1.81 | 1.13 to 1.37 |
| A memory BIO, 256 KiB a system call | 1.45 to 1.74 | 1.02 to 1.37 | 1.33 to 1.71 |

So the gateway runs at the rate of one TLS stream. Without TLS the same gateway took 0.98 s, or 47% of the API's rate.
Redirecting reads inside a site to a cleartext port would therefore come close to the target. It was rejected: an HTTP
client verifies no block, so TLS is the only integrity check on that hop, and a client that repeats its
`Authorization` header after a redirect would send a reusable token in the clear.

## The roofline of both ends

Half of the API's rate allows 0.6 to 0.8 s a GB at each end. OpenSSL 3.0 encrypts or decrypts 2.5 GB/s with AES-GCM here,
which takes 0.4 s of that. These are single runs of 500 MB from memory, in seconds a GB, on a machine that was not fully idle:

| Server | Alone, to a client that does not decrypt | With `http.client` (its CPU) | With curl 7.88 (its CPU) |
| --- | --- | --- | --- |
| uvloop | 1.13 | 1.49 (1.46) | 1.42 (1.39) |
| aiofastnet 1.2 | 1.12 | 1.44 (1.40) | 1.59 (1.53) |
| aiofastnet with `TCP_CORK` | 0.93 | 1.42 (1.41) | 1.34 (1.31) |
| A blocking socket, without a memory BIO | 1.18 | 1.30 (1.02) | 1.22 (1.21) |
| The same with `TCP_CORK` | 1.16 | 1.21 (1.13) | 1.11 (0.94) |

- The benchmark's Python client is not the cause: curl costs about as much. conda-forge's curl, with a newer OpenSSL,
  needed 0.66 s, and then waited for the server's 1.03 s.
- AES-128-GCM gave 1.32 s and ChaCha20 1.48 s, against 1.21 s with the default AES-256-GCM.
- A faster sender can make one stream slower on loopback. Once the receive window is full, the kernel transmits during the
  client's acknowledgements, and the client's system time doubles. `TCP_NOTSENT_LOWAT` moved that work back and gained nothing.
- Writing 256 KiB at a time gave 1.18 and 1.20 s, against 1.26 and 1.46 s with 1 MiB, so the gateway does that.
- The kernel is built without TLS, so that was not tried.

## Several streams

One event loop limited a whole gateway to one stream's rate. Processes with `SO_REUSEPORT` would split the order of PUTs to
one path, the locks of stage requests and each user's request limit. The gateway instead runs up to eight event loops in
threads, since OpenSSL and `send` release the GIL, and reads each batch while it encrypts the previous one. Together these
took four readers of 500 MB each from 1.89 to 2.02 s to 1.48 to 1.59 s, on 8 cores of an idle 32-core virtual machine, which
also ran the clients and the block servers. One stream went from 1.19 to 1.32 s a GB to 1.37 to 1.44 s, for the loopback
reason above. These runs, which are also those of `figures-before-0.4.md`, precede the 256 KiB writes.

## A newer OpenSSL, straight into the socket

The conclusion that the clients are the limit was half wrong: both ends were, because both used OpenSSL 3.0, which has no
AES-GCM for the vector AES instructions. The `cryptography` wheel brings OpenSSL 4.1, and pyOpenSSL exposes it. With partial
writes off, one call encrypts and sends a megabyte without the GIL. Servers that send 400 MiB from memory, in CPU seconds a
GB; the wall times of these single runs were disturbed by other processes:

| pyOpenSSL server | Its own | `http.client` | aiohttp on uvloop | libcurl 8.24, OpenSSL 3.5 | curl 8.23, OpenSSL 3.6 | davix of conda-forge | rclone 1.73 | obstore 0.12 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| On the socket (chosen) | 0.51 to 0.80 | 1.31 | 1.36 | 0.79 | 0.69 | 0.86 | 1.22 | 1.86 |
| With `TCP_CORK` | 0.39 to 0.78 | 1.29 | 1.69 | 0.74 | 0.72 | 0.72 | 1.36 | 1.48 |
| With `TCP_CORK` and AES-128 | 0.58 to 0.75 | 1.26 | 1.38 | 0.57 | 0.64 | 1.00 | 1.45 | 2.29 |
| A memory BIO, 256 KiB a system call | 0.52 to 0.77 | 1.36 | 1.38 | 0.72 | 0.86 | 0.86 | 1.45 | 3.27 |

Records are already at TLS's maximum of 16 KiB, and the kernel still has no TLS. We left the cipher to the client instead of forcing
the shorter key. In the gateway, with libcurl, two or three runs each, in seconds:

| Design | One stream, 1 GB | Four streams, 2 GB |
| --- | --- | --- |
| Python API | 0.37 to 0.43 | 0.32 to 0.35 |
| The new transport; the I/O thread receives, the event loop sends | 0.90 to 0.96 | |
| The same with `TCP_CORK` | 1.09 | 1.72 |
| The I/O thread receives, a blocking thread sends | 1.03 | 1.17 |
| A thread receives on the download's own connections, the event loop sends | 0.84 to 0.86 | 1.22 |
| The same, and a second blocking thread sends | 0.88 | 1.57 |
| One thread receives and sends | 1.04 | 0.76 |
| **Chosen: two threads for a sole download, else one** | 0.89 | 1.01 |

The prototypes never left their own connections. The chosen design returns to the planner after a stall or a slow
measurement; we did not confirm that this explains 1.01 against 0.76 s. Merely giving each download a direct reader gained
nothing (1.88 s): the profile showed it unused, while the planner reconstructed blocks of servers that its own saturated thread
made look slow. So a long download starts on the direct path. `http.client` stays at 1.4 s a GB, all of it its own CPU time.

The gain of one stream did not carry over to a 32-core virtual machine that ran four workloads side by side: there libcurl itself
needed 1.04 to 1.16 CPU-s a GB, for 30% of the API's rate, and we do not know why. Four streams rose from 1.3 to 2.0 to 2.3 GB/s.

## Small requests

Each GET asked the agent for the file's entry and changed threads four times. Keeping archive entries for 60 s and saving
two of those changes took 200 files of 10 kB from 26 to 32% of the Python API's rate to 46 to 54%, on an idle 32-core
virtual machine.

Opening and reading in one thread, and sending the headers with the body, gained nothing measurable (40%). Reading a small
body without the I/O thread then cut the gateway's CPU time from 2.6 to 1.8 ms a request, for 48% with `http.client` and 56% with
libcurl. The 32-core machine gave 58 to 66% and 70 to 72%.

## Stage requests are jobs

Best-effort recalls last only while a reader repeats them, so the gateway would have had to keep users' tokens. A staging
job needs no token after its submission, and takes part in admission. The API, however, cancels and fails single files.
The gateway then submits a new job for the remaining files before it cancels the old one, so no recall is lost.

## Cold reads

The client blocks, so a wait of hours for tape would hold a thread long after its HTTP client has gone. A cold GET
waits in a long poll of 5 s instead, and opens the file only once it is on disk.

## The rules at commit 6b7a550a

### Files

| Method | Behaviour |
| --- | --- |
| `GET` | Whole files, single ranges and up to 1,024 ranges as `multipart/byteranges`. A cold file is recalled while the request waits. A directory gives an HTML index. |
| `HEAD`, `PROPFIND` | Never recall. `Depth` is 0 or 1. A listing of 10,000 entries or more is streamed, and a failure aborts its connection. |
| `PUT` | The 201 is the acknowledgement: the output is on disk at two sites. It replaces an existing output, unless the request has `If-None-Match: *`. A short body, or one that contradicts `Digest`, `Repr-Digest` or `Content-MD5`, saves nothing. |
| `DELETE`, `MOVE`, `COPY` | Work on a directory file by file, and never delete other files at the destination. `Overwrite: F` is honored. An incomplete output stays incomplete. |
| `MKCOL` | Only checks the name: a directory exists while it has a file below it. |

Replies carry the stored checksum as `Digest` and `Repr-Digest`; no other algorithm is computed. `ETag` works with
`If-Match`, `If-None-Match` and `If-Range`. Use it when you read ranges of an output that may be replaced.
`PUT`, `DELETE`, `MOVE` and `COPY` honor `If-Match`, `If-None-Match` and `If-Unmodified-Since`, and
check them atomically with the change. For a directory, the date is checked for each file; a file that is replaced during the request
stops it with 412, after the earlier files have been processed. A rename advances `Last-Modified`. WebDAV's `If` header is refused with 400.
`Costage-Complete: false` marks an output that was not closed.
Its `GET`, and the listing, copy or move of an unfinished job's directory, get [409 unless requested](../docs/tasks.md#partial-results).

A change is committed only while its client waits for the reply. After a second of silence or another change of the name, the gateway tests the
connection with `100 Continue`, or for HTTP/1.0 with a TCP keepalive probe.
A client that leaves during the commit gets no reply, so its outcome is unknown. A URL with a fragment is refused: write `#` in a name as `%23`.

### Third-party copies

A `COPY` with a `Source` header, as from FTS or `gfal-copy --copy-mode pull`, saves a file from an HTTPS server in the gateway's `copy_sources`.
Each redirect must stay in that list. The source gets the `TransferHeader` lines, never the caller's token. Its certificate must come from the
system's authorities, the cluster's, or those in `$X509_CERT_DIR` (by default `/etc/grid-security/certificates`). The body of the 202 has progress markers, and its last line,
`success: Created`, is the acknowledgement. A short file or a wrong digest saves nothing. Another source, and push mode, get 501.

### `root://`

```sh
export X509_CERT_FILE=ca.pem BEARER_TOKEN_FILE=~/costage.token   # the file's mode must be 600
xrdcp root://gateway.east.example.org:8443//data/run1/a.root .   # `costage whoami` prints this URL
```

The gateway requires TLS and a token, so XRootD 5 or later. `roots://` also makes the client refuse an impostor without TLS. In a job,
[`{urls}`](../docs/tasks.md#root-urls) needs neither.

| Request | Behaviour |
| --- | --- |
| Reads, vector reads | A vector read fetches only its ranges. A cold file is recalled, and outlasts the stream timeout. For a recall of over 30 minutes, raise `XRD_REQUESTTIMEOUT`. |
| Writes | The reply to `close` is the acknowledgement, and `sync` saves an incomplete version. A failed write, a lost connection, or a `close` below the size in `oss.asize`, which `xrdcp` sends, discards the rest. After a lost connection, a client can replace outputs, but not update them. |
| `xrdfs` | `ls`, `stat`, `mv`, `rm`, `truncate`, `mkdir`, `rmdir`, `query checksum`, and `prepare`, which prints the id of a staging job. |
| Not supported | Third-party copies, extended attributes, `chmod`, and reads of incomplete outputs. |

A reader of an output stays with its version, or fails. For a name with `?` or `#`, percent-encode the path and put `/%` before it.

### Errors

The body names the path and the cause. A failure after the first byte closes the connection before `Content-Length` is
reached. During an outage a read waits for as long as its client does.

| Status | Cause |
| --- | --- |
| 400 | An invalid path, range, digest or body; a header above 8 KB. |
| 401, 403 | The token is missing or expired; it does not cover the path. |
| 404 | No such file or stage request. |
| 408 | A `PUT` body stalled for 60 s. |
| 409 | The path is a directory, or the input of an unfinished job. |
| 413 | A quota, the free spool space, or 4 MiB of JSON is exceeded. |
| 502 | The file is corrupt on tape. |
| 503, 504 | A change was not acknowledged in time. It may still have taken effect. |

### Jobs

A program may skip a file that it cannot read. So with a job's token, a read that fails, or that its client abandons after
waiting more than 1 s for data, fails its task with `read_error`. A save, move or copy that fails for another
reason than a precondition or a missing source fails it with `output_failed`, unless the task then saves or deletes that path; a refusal by the quota
is final. A task also fails if one of its gateways was down,
restarted, or unreachable for 10 s while it ran, even if it repeated its requests. In an outage of 1.5 to 10 s, it fails only if it
closes a connection that has been silent for 1 s. A timeout of the handshake always fails it.
A task's gateways are:

- those that have received a read or a `PUT` of its job, also in an earlier attempt at the same site;
- those whose address is in the command, in a file that the command names, or in the environment;
- those to which it has held a connection for 0.4 s;
- if it has read `$BEARER_TOKEN_FILE`, those that meanwhile refused a connection of any program on its host;
- without any other, and if the task read nothing through another interface, those of its own site.

A job's first read or `PUT` at a gateway waits for the agent of the job's site. The supervisor sees connections through Linux's
`sock_diag`, so not those through a proxy or from another network namespace. A task that names a gateway or has read its token file,
and sends that gateway no request, also fails if a program on its host meanwhile rejects the certificate with a TLS alert.

A reservation of `reserve()` fails if a gateway that has served it is restarted, or is unreachable at the release. It has no
supervisor, so its program must handle the errors of other requests that reach no gateway.

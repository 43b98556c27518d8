# `root://` in the gateway and in each supervisor

**Problem.** `xrdcp`, `xrdfs` and `root://` file lists did not work. ROOT could read the mount, which needs FUSE and moves a scan's whole span, or
HTTPS, at up to twice XRootD's time. A 182-line spike had shown that the client library can sit behind the protocol. Facts about the protocol come from
`XProtocol.hh` and the client's source in XRootD 6.2.3; the specification's own text was not available. Tests use the clients 5.9 and 6.2.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| The gateway's port | A second address; one port | One. A TLS handshake never starts with 0, and xroot's always does. The configuration, the firewall and the supervisors' watch of gateway connections stay as they are. |
| Where a job's server runs | In the supervisor; in its own process | Its own, like the mount, with the same base class. Reads would take the GIL from the meter, and one interpreter serves about 750 MB/s. |
| Who may use a job's port | A secret in the URL; TLS and the token; the socket's owner | The owner, from `sock_diag`. A URL appears in `ps` and in logs. TLS took 2.3 instead of 1.3 CPU s a GB in the spike, and a node has no certificate. A closed socket has the user id 0, so the lookup also requires an inode. |
| Which task a request belongs to | A search of process trees; a port for each worker | A port. It also works from a container. |
| The URL's host | `127.0.0.1`; another | `task@127.0.0.2`. ROOT opens the path as a local file if it takes the URL for this host and account. |
| Names with `?`, `#`, `*` or spaces | Refuse them; links, as for `{files}`; an escape | The prefix `/%/`, after which the path is percent-encoded. |

## What the real client showed

- **An empty part is no keepalive.** Between two parts of a stalled reply, the first version sent an empty `kXR_oksofar`. A unit test with a fake client
  passed. The real one takes it for a corrupt header in a vector read, and drops the connection. `kXR_waitresp` works there too.
- **No message extends a request's own timeout** of 30 minutes, only the stream timeout. The supervisor raises it to the maximum. A client does not report
  a timeout, so a `close` or a disconnection behind a read that has waited for 1 s counts as a failed read. A `close` that waited for that read hung the client.
- **Recovery mixes versions.** After a lost connection the client opens the path again and continues at its offset. An output that was replaced in between
  gave bytes of two versions. A redirect to the same URL with the version in its query did not help: the client keeps the query only if the location differs.
  So the redirect also spells the path with `/.`. It costs outputs one round trip.
- **Recovery continues a write on the old version**, since it turns `kXR_delete` into an update. A reconnected client sends `kXR_endsess` first, and such a
  session may not update. The price is that it cannot update any output until it has disconnected again.
- The client compares even an IP address only with a certificate's DNS names, and refuses a token file that others can read. fsspec-xrootd cannot parse a
  configuration reply that ends with a null byte.
- **A copy from standard input cannot be checked.** It announces no size. After a read error, `xrdcp` 5.9.2 sends the same `close` as after success, also with
  `--posc`. It then exits without waiting, so the gateway discarded all three such outputs, but only by a race. A pipe's failed writer is a plain end of file: `xrdcp`
  exits with 0, and the output is saved. The manual says so.

## Speed

`benchmarks.root_analysis`, on three cores of a loaded machine that also ran the servers. Medians over XRootD's, of 3 runs on 3 files, and of 7 on 2.

| Analysis | In a job | Through the gateway, with TLS |
| --- | --- | --- |
| TChain, 2 of 11 branches | 1.18; 1.14 | 1.18; 1.12 |
| TChain, all branches | 1.05; 1.04 | 1.11; 1.08 |
| RDataFrame, 4 threads | 1.09 | 1.18 |

Single runs vary by 15%. In a trace of the first case, the server took 0.2 s of 2.0 s: 10 ms for each 7.5 MB of a vector read, twice that for the first
two, and 2 ms for each of a file's four small reads. Sending the elements without joining them changed nothing measurable. ROOT waits for each vector read, so
what remains is the library's receive and verification in one thread. Fetching the next cluster ahead would hide it, but would transfer bytes that nobody asked for.

### Overlapping the parts of a reply

A later trace showed one vector read of 25 MB for each file, whose parts of 8 MB were read, encrypted and sent in turn. Now a thread reads the next 4 MB during each
send, the chunks of an element are not joined, and the gateway corks its TLS records. Together these took that read through the gateway from 67 to 54 and 60 ms
(medians of 20; XRootD without TLS: 31 ms). They were not measured apart, and the gateway's CPU time did not fall: about 1.7 ms a MB, of which no function has a seventh.

The benchmark with `--repeats 3`, on three cores that it shared with other work (load average 95 to 130 on 32 cores):

| Analysis | XRootD | In a job | Through the gateway, with TLS |
| --- | --- | --- | --- |
| TChain, 2 of 11 branches | 2.54 s | 1.08 | 1.13 |
| TChain, all branches | 8.03 s | 1.09 | 1.11 |
| RDataFrame, 4 threads | 2.64 s (2.59 to 4.53) | 1.27 | 1.57 |

So the target of 1.1 is missed there. Four threads on three cores pay for all the CPU time of the servers too. The next step is to have several parts in flight.

That run took 322 s, and the default of 5 repeats needs about 8 minutes, since each of its 48 runs also starts ROOT for 5 s. That explains an earlier timeout at 420 s.
No run hung. The benchmark now flushes its output after each analysis.

# The client on a laptop

**Problem.** The client connected to every block server, which a site's firewall forbids: with only the agents and the gateway reachable, a read timed
out. And pyeclib has no wheel for macOS, so the package did not install there without a compiler.

## The transport

Only the chosen option was built.

| Option | Verdict |
| --- | --- |
| A second client on the gateway's HTTPS | Rejected. It repeats opens, leases, read-ahead, updates and conditional saves, and HTTP has no tag for a range, so the client could not verify it. |
| A byte relay after a cleartext login, with TLS from end to end | Rejected. It shows the user's name, and the gateway cannot tell whether the client then uses TLS. |
| **The gateway as a forwarder** | Chosen. A block server already forwards a connection around a cut link, and the client's messages are the same. The gateway adds a 25-line handshake. |

One byte before the TLS handshake selects the relay, as another does for `root://`. The gateway checks the capability, takes the target's address from its
own configuration, and uses TLS on both hops. The block server still checks each grant, and the client each tag.

## When a client uses it

A rule by failures, such as "after all servers have timed out", cannot tell a firewall from a partition, and would move a site's jobs to one host when its
network is weakest. So only a client without a site and without a job's token may use the relay, and the gateway refuses a reservation's capability.

Such a client starts a direct connection, and every 0.1 s one to a further gateway: first those at the server's site, then the others in random order. The first
completed TLS handshake wins. That needs no state, so a laptop can change networks, and it treats dropped packets, refusals, private names and a paused gateway alike.
It costs each relayed connection 0.1 s, and a far client some handshakes that it then abandons.

## Figures

Single runs on three cores of a loaded machine, which also ran the testbed.

| Case | Direct | Relayed |
| --- | --- | --- |
| `get` of 200 MB from the gateway's site | 0.6 s | 0.9 s; 1.9 s from a site 30 ms behind it |
| `put` of 9 MB over links of 0.6 MB/s and 60 ms, with an MTU of 1,500 | 20 s, on two links | 39 s, on one |
| `get` of that file | 17 s | 36 s |

A save sends both copies and their parity, 24 MB here. The `get` moved 19 to 22 MB: probably the reader takes a slow link for slow servers, and repeats requests.
With the testbed's default MTU of 60 kB, that `put` did not end in 80 s on either route.

The forwarder used to pass a request on in parts of 256 kB. A server sends no keepalive while a block makes no progress, so a connection below 43 kB/s would time
out in each part. It now passes on whatever has arrived.

## macOS

Without ISA-L, `bytes.translate` and an XOR of integers take 26 ms for the parity of 8 MiB, which is above a laptop's network rate. Linux's socket options only tune
the speed, so other systems skip them. No macOS host was available: CI resolves the wheels for it, and a test removes pyeclib and Linux's constants from a client.
Without `/proc`, forked processes that save one open output are not serialized, as on a file system without locks. Windows lacks `fcntl` and uvloop.

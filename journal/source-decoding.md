# Reconstruction at the source site

## The problem

A read of pages around a slow or failed disk needs the same pages of eight blocks. For a reader at another site they all crossed the link:
1.9 times its bytes for one disk of a row, and 2.5 for two. Four vector scans on a link of 250 MB/s waited 55% beside a slow disk and 63% with a host down.
The release waited 41 and 64%, because it left more reads on the slow disk.

## Options

| Option | Verdict |
| --- | --- |
| Leave reads on the slow disk while it can meet their deadlines (`find_timely_route`) | This was the design. It had no measured gain, and does nothing for a lost host. Deleted, with the route cost for operands on a link. |
| Fetch the whole span, so that the operands are needed anyway | Not built: three to ten times the bytes. |
| Each operand's server pushes its pages to one of them | Not built: it needs a rendezvous, and saves only a round trip inside the site. |
| **The parity block's server reads the operands and sends the result** | Chosen. It runs the client's own planner on a layout of one row, so there is no second decoder. |

The server reads with the client's claims, marked as delegated. Without that mark, no read would release the parity blocks that the client's connection has loaded.

A failed decoding does not say which operand is at fault. The client then fetches the operands itself, which finds the fault as before. Only the server
may decide that: our first version did so whenever a decoding was 0.5 s late, which on a congested link would multiply the bytes again.

We also deleted the delay of 1 s before a failover over a link, since no failover multiplies bytes any more. That was wrong. A failover still repeats the pending
bytes, and a test's reader on a link of 2 MB/s got 1.08 and was revoked. The delay is back.

## Results

One run each, on 5 cores of a busy machine.

| Four vector scans of 35% on 250 MB/s and 30 ms | Before | After |
| --- | --- | --- |
| 20 disks, one of them slow, no loss: mean wait; link bytes a byte | 8.2%; 1.16 | 3.9, 4.7%; 1.07 |
| The same without a fault | | 3.3%; 1.07 |
| `benchmarks.disks remote --file-count 4 --file-size 750MB`, 10 disks and 0.1% loss: no fault; a slow disk; a host down | Not measured; 55%; 63% | 14.1%; 18.2%; 43.0, 42.0% |
| The same with the two changes below | | 10.5, 9.9%; 10.2%; 24.0% |

The last two rows' workers run for 5 s on a link that is 85% full. Their first requests, 42 MB together, take 0.3 to 0.4 s, which is six points.
A lost host costs about 1.1 s once, the delay before a failover over a link. Dropping that delay for a server that answers no ping gave 35 and 42%, against 43 and 42%, so it stays.

- **The start pacer** spread each vector read over 0.16 of its 0.21 s of slack, for the first 10 s of a job. It now saves up to 0.15 s of unused rate, and still starts with 15 ms.
  The small-file benchmark, for which it exists, was not run again.
- **The decoding server** gave up on an operand after 35 ms without a ping, as a local client does. One such error cost 2.6 s of doubled bytes. It now waits 0.1 s.

By accident we also ran the new client against old servers, which close the connection at the unknown operation. It read correct data, and waited 19 to 26%.

## The rules at commit 6b7a550a

`DECODE` asks for data blocks that the server does not hold. The row names the servers of k operands, and has an empty name in each
other column. The server reads the operands from its own site with the client's claims and grant, so they count against the client's booking and
continue its scans. It verifies the result, and so does the client. The request fails if an operand fails, answers no ping, or is 1 s past the deadline.

# One small file with hundreds of readers

A file of one block lies on two servers: its parity block is an equal copy. Striping cannot spread it.

| Option | Result |
| --- | --- |
| Half of the clients prefer the parity copy | Kept. It halves the load, and does nothing for a file of two to eight blocks. |
| Fill a short stripe's unused columns with copies | Not built: up to 9 times the space for every small file, hot or not. |
| Choose a relay when the direct read is late | Not built: all clients start together, so the requests are already queued. |
| Relays, chosen when the agent has seen more than 16 lookups | Kept. |

A relay is any other server of the layout. It fetches the block once, verifies it, and serves it from memory for 10 s.
Tags identify themselves, so the client verifies a relayed block like any other. With `n` readers and `r` relays the
storing server sends `r` copies and each relay `n / r`, so clients choose among `sqrt(n)` relays.

`python -m benchmarks.reading.hot_file`: 300 processes, 40 servers at 25 MB/s, 8 idle cores, three alternating runs.

| File | Last reader, parity copy only | With relays | Busiest server's share, before | After |
| --- | --- | --- | --- | --- |
| 10 kB | 0.21 to 0.33 s | 0.19 to 0.21 s | 67 to 76% | 14 to 21% |
| 1 MB | 6.1 to 6.3 s | 1.6 to 2.1 s | 51 to 52% | 11 to 14% |
| 3 MB | 12.6 to 12.7 s | 2.1 to 2.8 s | 35% | 5 to 8% |

The costs: one more hop for a relay's first reader, and about 2 s before a reader abandons a mute relay, because the
storing server looks idle to each client and an early hedge would bring all of them back to it.

## After the rewrite

[Relays were deleted](one-read-ahead.md), and the preference for the parity copy was lost with them. It is back: a worker's index
selects among the copies of a stripe with one data block. A random choice would also spread clients outside jobs, but would make it a matter
of chance whether a single reader finds a corrupt data block.

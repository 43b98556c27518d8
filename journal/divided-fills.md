# A fill of one large file

## The problem

One server read the whole file, computed parity and wrote all pieces, at 60% of its own rate: 15% of the link in
`benchmarks.disks fill` (B12). The agent charged each fill at most 4 MiB, so its limit did not hold for large files.

| Option | Link bytes a byte | Verdict |
| --- | --- | --- |
| Each server fetches its data blocks, and parity is computed at the destination | 1 | Not built: the site reads the file once more from its disks, and a slow server delays the seal. |
| Several coordinators, each with some runs | 1 | Each byte crosses the site twice, and merging the parts writes it twice. **Used when the sites' stripe widths differ,** where a piece's blocks are scattered over the source's runs. Its rate was not measured. |
| **Each server fetches its own piece, parity included** | 1.25 | No encoding, one hop, and whole runs at both ends. |

With all ten pieces at once, a file would become readable at 80% of the link's rate at best. So the pieces that suffice go first,
and the others start when one has finished. Sustained fills still get at most 80% of a link.

A fetch reconstructs nothing: that would pull the whole file through one server. What a source does not deliver is left
to the local repair, or to the coordinator if the replica is unreadable without it.

## Figures

| Case | One coordinator | Own pieces |
| --- | --- | --- |
| 300 MB into ten servers of 20 MB/s, three alternating runs; the limit is 1.9 s | 32.4, 32.2, 32.2 s | 2.4, 2.5, 2.4 s |
| `benchmarks.disks fill`, of the link's 625 MB/s | 15% (8d81a88, 32 cores) | 63, 66% (8 cores) |

In the second case the disks read and write 480 to 630 MB/s, and about 1 s of the 4.9 passes before the first write.

## Rebuilds

A rebuild needs eight blocks for each one, so it stays with one coordinator for each file. With eight files and eight readers on
8 cores, `benchmarks.disks rebuild` gave 78 MB/s for files of 1 GB and 70 MB/s for 750 MB, with waits of 3.4 and 1.6%. The disks'
counters show why: of 5.6 s, the first 3 pass before any write, because the benchmark starts its clock at the fault plus
`server_lost_timeout`, and the broker only once its probes fail. The disks then write 143 to 242 MB/s and are 29% busy.
Earlier deadlines for the rebuild's loads changed nothing (66 MB/s), and were not kept. The full size was not run.

# Moving outputs to tape

## The problem

Outputs never left the disks. Skims of 1% would fill the first user's output space in about 50 days. By hand, a user had to download
a file, write it to tape and have it imported, and the next read recalled bytes that were still on disk.

## Decisions

Only the chosen options were built, unless a figure is given.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Copy or move | Move. The catalog entry keeps the output's file id and content id, so its replicas stay where they are. | A copy frees no space. New ids would need every piece tagged again. An alias would make every lookup of an output a possible recall. |
| When names appear | All files of a request in one delta. | File by file, a job on either directory would take a part for the whole. |
| A change of the source | Refused until the request ends or is cancelled. | A hidden version that outlives its name needs its own quota and repair. |
| A corrupt or partial write | Upload under a name for each mover, compare the checksum, rename. | Deleting the final name after a mismatch: a paused mover could resume and delete what another has since written and published. |
| A file that is already on tape | The request's own only if its name was free at the committed check. | Accepting an equal size and Adler-32: `121` and `202` have both. |
| The mover's source | Stream from the block servers. | Spooling first would keep a slow link from holding the drive, but takes space that the read plan counts on. |
| Sharing a drive | Turns of six positioning times. | Recalls first starves writes at the loads of the main benchmark. Alternating by file costs two mounts a file. |

Because no mover can harm another's file, orders are not committed, and a silent mover's files move after 3 s.

## Figures

Single runs on three shared cores, which ran the whole testbed.

| Case | Result |
| --- | --- |
| 4 x 268 MB, a drive of 400 MB/s | 406 and 390 MB/s by the tape log; 4.7 and 5.1 s from request to catalog |
| 10,000 files of a few bytes | 108 and 169 s |
| The slowest other request meanwhile, when the publishing delta also released the replicas and logged each name | 3.0 s; agents' reports timed out |
| The same, with 100 files released a tick | 1.5 s; accepting the request takes 0.7 s |
| A contended drive in the scheduler's model, with 110 s of positioning | Reads and writes each get over 39% of the time, with files of 10 s or 2,000 s |
| One testbed drive with 629 MB to recall and 629 MB to write, and 1.1 s of positioning | Alternating turns of 5.3 to 6.4 s of writes and 6.3 to 7.3 s of reads; 75 s for 63 s of streaming |
| No writes: 20 simulated runs before and after the change | Equal digests |
| 430 simulated runs with faults, corrupt writes and cancellations | No violation |

## What a mock had hidden

The first upload used aiohttp's `expect100`, and passed against our mock. Against stock XRootD's HTTP server, on which EOS builds, no upload worked.

| XRootD | Result | Fix |
| --- | --- | --- |
| Sends `100 Continue` with `Connection: Close` | aiohttp refuses the final response | `http.client`, with the first response read by hand |
| Closes the connection of an empty `PUT` with `Expect` | Empty files were retried for ever | No `Expect` without a body |
| Does not decode `Destination`, and replaced a file despite `Overwrite: F` | `a b` landed on `a%20b` | Names that need encoding are refused; the mover looks again just before a rename |

That server has no `archiveinfo`. Its localities, and the redirect before the body, come from the sources of dCache and EOS.

## What remains

- Each publication adds a catalog segment, and nothing merges those.
- Recall estimates ignore the time that writes take, other than through the measured slowdown.
- A site that forbids renames in its tape namespace cannot use `rest` for writes.

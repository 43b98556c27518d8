# Where a scan's waiting went

## The problem

54% of the main benchmark's jobs were on rate, and mounted scans waited 10 to 14%. We timed each read of the benchmark's worker on one
8-core virtual machine with ten modelled disks and files of 500 MB. The hypervisor took between none and 2.5 of those cores, which alone
doubled a mounted worker's wait. Variants were therefore run as concurrent jobs where possible. Other figures are single runs.

| Three mounted workers, 25% of each file, four passes a task | First request | Starts of later passes | Median request | The rest | Total |
| --- | --- | --- | --- | --- | --- |
| Before (397da1c) | 3.0% | 5.4% | 3.2% | 0.7% | 12.5% |
| After (bc85b08), two runs | 1.0, 0.3% | 0.4, 0.5% | 1.4, 1.5% | 0.1, 0.2% | 3.1, 2.6% |

Hits in the page cache take 1.3 to 1.8%, as for a local file. Disks were rarely the cause. A scan's start cost 0.2 s each time, and from
the second pass over a share no file had a successor, because each path could be claimed only once.

## What each change gained

| Change | Case | Without | With |
| --- | --- | --- | --- |
| The supervisor has a task's first blocks loaded while its program starts | API, 20%, tasks of 4 s: first request | 190 to 335 ms | 31 to 40 ms |
| The mount puts them into the page cache | Sequential: first request | 165 to 237 ms | 7 to 22 ms |
| | Sparse, 16% | 103 to 389 ms | 29 to 188 ms |
| Read-ahead continues into the next pass | Mount, 15%, two files: starts of files | 7.5% | 2.5% |
| The start of a repeated file enters the page cache when the pass ends | Mount, 25%: starts of passes | 1.2% | 0.5% |
| Blocks leave the buffer once they are stored, for a lead of 384 instead of 160 MiB | Mount, three concurrent pairs | 7.3, 5.6, 4.6% | 4.3, 4.8, 3.9% |
| The window advances at the scan's rate between holes | Mount, 25%: requests a second inside a file | 6 to 10 | 3 to 4 |
| A missed hole or a single evicted page no longer resets the window | Mount, 10 to 12% | 7.0% | 3.3 to 4.4% |
| Two large reads start a scan only if they adjoin | Random reads leave a congested link | 11.1 s | 2.2 s |

The first pass of a sparse scan is only guessed to repeat, so it loads 0.3 s of the first file: 4% of a 2 GB file at 25%. A mount learns the
number of passes from its previous task. A process that uses the API does not, and wastes that much in each task with one pass.

The program is not held back until its first blocks have arrived. That would move the wait out of the measurement, and make the job slower.

## What failed

- Answering the page requester in parallel threads raised the wait from 7.7% to 24 and 30%. One thread that serves readers first was level with
  the old order in the total, and lowered the long waits inside a file from 1.0% to 0.7%.
- Batches of 24 instead of 8 MiB, with a poll that keeps the GIL, gained nothing in four pairs. The mount fills the page cache at 550 to 650 MB/s,
  so a scan of less than 10% at 50 MB/s outruns it.
- Replacing a load that is 0.1 s behind its row by parity (f1f4cfb, 1c7eb18) lowered a vector scan's wait from 14.1, 11.2 and 7.1% to 8.4, 8.8
  and 3.3% beside a slow disk that moved every 2.5 s. It cost unpaced readers 19% more disk bytes. Even when limited to sites without a backlog, it
  made six vector scans on servers with 150 MB read 4.2 instead of 3.4 disk bytes a byte, and wait 13 and 17% instead of 7%. It is deleted.
- In that case the guessed second pass costs 0.4 disk bytes a byte and about 1% of waiting, with files of 500 MB. Loads that grow four times as fast
  cost 1 to 2%.
- The supervisor's loads stayed held although it never reads them. A worker's first load now ends them.
- First blocks with a sequential reader's deadlines were postponed by the servers, although a sparse reader takes 30 MB at once.
- A reader with `O_DIRECT` jumped over pages that it could not see, and looked like a scan.
- A few pages of a long window vanish before their read although memory is free. We did not find the cause. Blocks now stay in the buffer
  while the budget allows, which turned a remote sequential reader's stalls of 40 ms into 4 ms.

## What remains

- Six vector scans on ten disks with 150 MB each wait 18 to 35% when a disk slows or a host fails. With the host down they read 4.0 disk bytes a byte
  instead of 2.9. We suspect that servers evict blocks which a reconstruction still needs as operands, and did not confirm it.
- A random read of 1 MB takes a seek and a transfer, about 17 of the 20 ms that 50 MB/s allows. Any queueing, and each reconstruction, is a wait.
- uproot first reads a header of every basket, across the whole file of 267 MB, so the mount fetches all of it before the analysis starts.
- A vector reader that reconstructs around a slow disk transfers 1.8 times its bytes, also over a link. Five remote ones then waited 32%,
  against 4%. Decoding at the source site would avoid that.
- A mounted sparse reader transfers its whole span, also over a link.

# Failure domains and the second parity block

## The problem

Format 1 had one XOR parity block, ignored hosts, and changed row at every stripe. So a large file touched every pair of
disks: one stopped host of three (B1), or any two of 40 disks (B2), made all of them unreadable, and no disk read more than
1 MiB of a file before the next row.

## The format

Pieces, tags and data blocks are unchanged. A layout gains `stripes_per_row`, whose default of 1 is format 1, and may have a
second parity block, numbered 2^32 below the first. So there is one geometry and no conversion code: old data is an ordinary
layout that survives less than its site allows, and the restripe that drains already used moves it. The same rule handles a
site that grows and a host that is lost for good. `tests/cluster/test_upgrade.py` runs 8d81a88 to write its data.

The second parity block weights block n by 2^(n mod 255), not by its column. Decoding then needs no layout, and operands may
come from any site.

ISA-L is called through ctypes in pyeclib's wheel. That relies on the wheel's file names, which the pinned version fixes.
cffi takes read-only buffers more simply, but took 70 ms to import. Encoding costs 0.023 CPU-s/GB for 8+1 and 0.029 for 8+2;
decoding and verifying two blocks of each stripe costs 0.046.

## How often a file changes row

`python -m benchmarks.layouts`, five hosts of eight disks, one run on a busy machine. Fill is the used fraction of all disks
when the first is full.

| Stripes a row | Fill of 1 GB disks | 64 GB | 2 TB | Disks under a 2 GiB file | Such files damaged by 3 lost disks |
| --- | --- | --- | --- | --- | --- |
| 1 | 98.3% | 99.9% | 100% | 40 | 92.2% |
| 8 | 92.4% | 99.5% | 99.9% | 40 | 31.9% |
| 16 | 84.9% | 99.0% | 99.9% | 40 | 18.4% |
| 64 | 64.1% | 96.3% | 99.6% | 34 | 5.3% |
| 256 | 54.2% | 89.2% | 98.8% | 10 | 1.2% |

Two lost disks damage none. 64 was the first choice, for its lower damage. The effect on readers reversed that. These are the slowest worker's
waits in `benchmarks.disks.site_model --stripes-per-row N --seed-count 3`, which **simulates** 20 disks, without the clients' choice among them:

| Stripes a row | 20 mixed workers, 1 GB of buffers | The same, 140 MB | 5 scans at 12% coverage, 75 MB |
| --- | --- | --- | --- |
| **16** | 2.0% | 2.1% | 2.5% |
| 64 | 4.2% | 4.6% | 11.8% |
| 256 | 26.5% | 25.1% | 25.9% |

Readers that meet on a disk stay there for as long as their rows last. That happens in every job, whereas three lost disks are rare and
cost only recalls. So a file now changes row after every run. Layouts with 64 stay valid, and are not restriped.

## What parity costs

The same command models an LRU cache of 2 PB before 9 PB of tape, in datasets of 2 TB.

| Code | Data | Jobs that recall, at Zipf 0.6 | 1.0 | 1.4 |
| --- | --- | --- | --- | --- |
| none | 2.00 PB | 59.7% | 23.6% | 3.6% |
| 8+1 | 1.78 PB | 62.6% | 25.4% | 4.0% |
| 8+2 | 1.60 PB | 65.1% | 27.0% | 4.3% |
| 4+2 | 1.33 PB | 69.0% | 29.7% | 4.9% |
| 2+2 | 1.00 PB | 74.4% | 33.8% | 6.1% |

8+2 recalls 4 to 8% more than 8+1. Against that, one host outage under 8+1 cost a site's whole cache: 356 TB, or 31 hours of
eight drives (computed). Layouts without parity were used only for a job that does not fit its site with parity. The first
user's largest job is 1% of a site, so they gain nothing there.

## Drains

Outputs left a site (B4) because a replica that was unreadable without the draining servers counted as leaving, although a
restripe reads from those servers. And a drain requested space for 256 restripes at once, which in a small cache is all of it;
it now evicts only until restripes hold 1% of the site.

## A lost host

With as many hosts as a stripe needs, no cell can move, and the rows keep the host's name: it is used as it is when it returns.
Restriping the cache at once would evict up to a quarter of it for what is usually a reboot, so only outputs move at once.

## Rebuilds

`python -m benchmarks.disks rebuild --file-size 500MB --file-count 10`, 20 modelled disks, single runs on a busy machine. With
ten readers, three coordinators reached 200 MB and were killed by the memory limit: a window of 16 missing blocks held 128
operands. Reading the stripes as an ordinary scan bounds that to 118 MB. With two readers, it raised the rate from 46 to
73 MB/s, detection included, at 2.9 MB a seek and with disks 26% busy. That misses the target of 150 MB/s. With exactly five
hosts, a rebuild reads from all disks but can write only to the lost disk's own host.

## The rules at commit 6b7a550a

A file is cut into blocks, and each stripe of k data blocks gets m parity blocks: the XOR, and a second one as in RAID 6.
Any k blocks give the stripe, so a reader can skip m slow or dead servers. Small files have smaller blocks, so with k = 8
each parity block adds at most a quarter to any file of 1 MiB or more.

A layout lists rows of servers, with at most m of one `host` in a row. Stripe `s` lies on row
`(content_id + s div stripes_per_row) mod rows`, so placement is computed and never looked up. `stripes_per_row` is 16,
or less on disks under 0.54 GB, which would fill unevenly. Those stripes are a **run**.

| Site | k+m | Survives |
| --- | --- | --- |
| 10 or more disks on 5 or more equal hosts | 8+2 | any 2 disks, or any host |
| The same on 4, 3 or 2 hosts | 6+2, 4+2, 2+2 | any 2 disks, or any host |
| 10 or more disks on one host | 8+2 | any 2 disks |
| 2 to 9 disks | what leaves the most space | any disk, or any one of several hosts |

`admin check` prints each site's code and usable space. Unequal hosts leave some space unused; if three quarters or more
would be, the site is protected against disks only. Replicas in a layout that survives less than the site now allows are
restriped in the background, outputs first. That evicts other cached files only as far as the new stripes need more space.

The mover computes tags in the same pass as the archive checksum, and commits no piece until that checksum matches. A tag is
seeded with the file's content id and the offset, so a swapped or stale block fails verification like a flipped bit.

| Replica state | Meaning |
| --- | --- |
| `FILLING` | Space is reserved, and a recall, fill or upload is writing pieces. |
| `SEALED` | Every block is stored or can be reconstructed. |
| `DAMAGED` | It lacks more blocks of a stripe than parity replaces. The others are still served, and used for repairs. |
| `UNRECOVERABLE` | Damaged, and all sites together lack a block of the file. Only then may a file with several damaged replicas be recalled. |
| `DELETING` | The tombstone. Space is credited when the servers confirm the deletion. |

When a server is lost, the broker gives its cells to other servers in each row that parity can rebuild and that then still survives a host, and the agent
rebuilds the blocks. Other rows keep the server's name, so their blocks are found again if it returns.

A draining server's cells move in the same way. Where a row has no spare server, a `Restripe` record has the agent copy
the replica into the site's new layout under a new generation, which replaces the old one once it has every block.

# The block size of small files

Problem: a parity block is as long as the first data block of its stripe. With 1 MiB blocks, the main benchmark's files of
about 2 MB paid 52% for parity, on disk and on the mover's link, while its drives waited for cache space. They also spread
so unevenly that 10% of the disks stayed empty.

Tags travel with the data between sites whose layouts have 2 to 8 data columns. So a block size may depend on the file,
but not on the layout.

## Options

Computed for the files of one seed. The benchmark's compute sites have 5 to 8 data columns, most often 7.

| Block size | Blocks a file | Parity with 5, 6, 7 and 8 columns |
| --- | --- | --- |
| 1 MiB | 2.3 | 52% each |
| A quarter of the file | 4.0 | 25% each |
| A sixth | 5.9 | 33, 17, 17, 17% |
| An eighth | 7.8 | 25, 25, 24, 13% |
| Chosen: 256 KiB up to 2 MiB, then 512 KiB | 5.8 | 27, 23, 20, 19% |
| 256 KiB up to 4 MiB | 7.9 | 25, 22, 20, 18% |

Sixths save 3 points more. Their boundaries are arbitrary, though, so an aligned read often needs two servers, and
read-ahead units no longer divide a block. Powers of two needed only a substitution in the read path. Splitting the last
stripe of a large file was not built: it would save under 1% from 100 MB on.

In the cluster model (`benchmarks.scheduling`, tape-bound, seeds 101 to 116, `cache_fraction` 0.5, one scheduler):

| 256 KiB up to | Of the bound | Jobs that read remotely | Mounts a cartridge |
| --- | --- | --- | --- |
| Always 1 MiB | 63.9% | 41% | 1.73 |
| 1 MiB | 69.2% | 22% | 1.54 |
| 2 MiB (chosen) | 71.1% | 18% | 1.51 |
| 4 MiB | 70.8% | 18% | 1.52 |

The benchmark's cache had been enlarged to 0.6 to pay for parity, and is now back at 0.5, so its figure shows only a part
of this gain.

## Evenness

How often a job of 90% of a 900 MB cache on nine servers overflows one of them, in 300 draws without parity:

| | 12 files | 60 files | 400 files |
| --- | --- | --- | --- |
| 1 MiB blocks | 0% | 31% | 93% |
| 512 KiB up to 4 MiB | 0% | 30% | 33% |
| 512 KiB up to 16 MiB (chosen) | 0% | 10% | 25% |
| And nine columns in layouts without parity (chosen) | 0% | 0% | 27% |

The imbalance grows with the square root of the file count, so it matters only on servers that hold a few hundred blocks.
The main benchmark's compute sites now peak at 94 to 95% of their disks, of the 98% that the cache may use. Choosing each
replica's first row by free space would recover the rest. It was not built, because admission computes a job's space on
each server before its replicas exist.

The same computation for larger servers, with log-normal file sizes:

| Mean file size | 100 MB servers | 200 MB | 400 MB | 1 GB | 100 MB, best of four layouts |
| --- | --- | --- | --- | --- | --- |
| 0.5 MB | 65% | 32% | 11% | 1.7% | 29% |
| 2 MB | 26% | 6.7% | 0.3% | 0% | 0% |
| 14 and 50 MB | 0% | 0% | 0% | 0% | 0% |

A choice among four layouts was not built: it would enlarge the control state for servers far smaller than any real disk.

## Costs

- A 2 MB file has 6.8 pieces instead of 3.3, each with two fsyncs. After the cuts in `staging-rate.md`, the servers take
  10.8 to 12.4 CPU-s/GB to store recalled files (before both: 10.2 to 13.4), and 18.6 to 22.1 to fill them (17.5 to 18.8).
- A random read around a slow server reads about six blocks' pages instead of two.
- A write grant counts blocks, not bytes, so a user can store up to four times the declared size of a small output.

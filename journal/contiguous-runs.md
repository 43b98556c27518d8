# A run is allocated before its first block

## Problem

Three quarters of the staged pieces had an extent break after their third block. The first three blocks, and any that find no run buffer,
go through the page cache. ext4 allocates such delayed blocks apart from the hole behind them, even within one `fallocate`.

## Measurements

One modelled disk took 44 pieces of 16 to 48 blocks from two writers, with deletions, and the remaining runs were read in random order.
The rates are those of the disk's busy time, in single runs.

| Version | Seeks a run | Read, MB/s | Write with run buffers, MB/s | Write through the page cache, MB/s |
| --- | --- | --- | --- | --- |
| Before | 1.86 | 174 | 146 | 161 |
| Allocate before each cached block | **1.00** | **186** | 152 | 158 |
| Also write the header when the file is created | 1.45 | 177 | 148 | 158 |
| **Write the header after the first allocation** | **1.00** | **186** | **156** | **167** |

The early header saves the commit a seek. Written before the allocation, its one delayed page broke the extent again.

A short piece holds the rest of its run until its commit. So the allocation is skipped unless the disk has two runs free for each open write.

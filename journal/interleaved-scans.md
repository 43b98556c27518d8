# Several scans in one file

## The problem

A handle followed one scan, and each of its reads discarded the candidate for another. A program that alternates between two
contiguous HDF5 datasets so got read-ahead for one of them, and paid a round trip for each read of the other. And each handle of a
mount had its own window, so two readers of one file fetched it twice into the same pages.

## Design

The detector keeps up to eight scans and eight candidates, and a stream has a window for each scan. The handles that fill one page
cache share a stream. Other handles do not: the 300 clients of a gateway would exceed any limit on scans.

| Question | Options | Choice |
| --- | --- | --- |
| When is an interleaved candidate a scan? | The thresholds of a single one. By arithmetic, random 4 MB reads of a 75 MB file continue one of eight candidates with probability 0.38, so 2% of them would start a scan. | From its twelfth read: 2 in 100,000. A candidate of consecutive reads keeps the old thresholds. |
| Whose candidates? | The stream's. Forty random readers would have 320 of them. | Each worker's own. Only established scans are shared. |
| When does a scan end? | After eight reads outside all scans. This failed in the test with 40 reads a turn: the 16 reads that establish the second scan ended the first, forever. | After eight reads that continue no candidate either. |
| | After 64 MiB of other scans. Two mounted scans whose holes are 128 MiB apart would end each other. | After 3 s in which only others moved. |
| At which rate does each run? | The reserved rate. The start would fetch n times too much. | An equal part of it, for scans that have continued after another. A reader that has jumped keeps the whole rate. |

## Results

Two regions of one file in reads of 128 KiB, 30 ms from the data, with 20 MB/s reserved, one run each: before, the job's rate was
reduced to 6.5 MB/s; after, it reads 82.6.
`benchmarks.reading.formats --size 400MB` did not change in two alternating pairs: TTree through the mount took 1.15 to 1.17 times a
local file before and 1.12 to 1.14 after, RNTuple 1.44 to 1.63 and 1.45 to 1.68, and HDF5 1.03 in both.

## What remains

A reader that trails another by more than its buffer finds the pages in the page cache, except for the unread parts of holes. Each
read there waits for a block server.

## A file that is opened for each read

`benchmarks.reading.formats --size 400MB` gave its worst figure for an RNTuple through the mount, 30 ms away: 2.34 and 2.38 times a local file. uproot opens
such a file for each page. One run each:

| Cause | Change | After |
| --- | --- | --- |
| Each open made a stream, and closed it on joining the shared one. The shared stream's own close then looked like a repeated one, and forgot its candidate, so the scan went unrecognized. | The unused stream is dropped. | |
| The first read from each server took three round trips. | A remote file above 8 MiB gets its row's connections at its open. | 1.84, with the row above |
| The window of 48 MiB was two clusters of a reader that takes a third. | It counts the reader's own bytes. | 1.74 |
| A close cancelled the window's move, which follows a request by 15 ms. | It only stops the extrapolation. | 1.63 |

Beside the data it fell from 1.33 and 1.43 to 1.09 and 1.25. A TTree went from 1.45 to 1.24 and 1.22 far, and from 1.13 to 1.04 and 1.09 near. What remains far away is 35 dependent reads of metadata, half of them
the second part of a buffered read. Padding each unpredicted read by 32 KiB would save those; we did not build it.

# Small files on the rewritten read path

## The problem

After the read path's rewrite, the small-file benchmark gave 29 to 38% of the bound, where the release had given 61% on another
machine. On seed 1, 22 of the 25 jobs that missed their rate read remotely, and most lost their time in the first read. We traced every
part that took over 0.4 s, and reproduced each cause with one job.

## One job

46 workers at 0.4 MB/s in two processes read files of 2 MB from nine servers of 12 MB/s, over a link of 24 MB/s and 35 ms. Cells are
the slowest worker's total wait in seconds, for three runs. About 0.5 s is allowed. The floor is 0.39 s: three round trips, and 46
first requests at the link's rate. Each row adds to the previous one, except where it says "instead".

| Change | Sequential | Random | Sparse |
| --- | --- | --- | --- |
| Before | 3.07, 2.06, 2.54 | 0.67, 0.65, 0.64 | 0.81, 0.66, 0.66 |
| First fetches are paced at the process's share of the link | 0.79, 0.79, 0.77 | 0.39, 0.37, 0.35 | 0.40, 0.37, 0.38 |
| Only the first block is read without buffering (not kept) | 1.11, 1.22, 1.22 | | |
| Instead, slow workers buffer parts of blocks | 0.59, 0.60, 0.59 | | |
| A block past the current read is due after that read is processed | 0.40, 0.42, 0.48 | | |

- The initial windows of new connections overflowed the link's buffer, and each lost tail cost a retransmission timeout. Kernel pacing
  was not tried, because Linux does not pace a connection's first ten segments.
- Whole blocks need a lead of 0.9 s on a link that is 82% booked, so skipping only the first one moved the wait to the second.
- The second part was due at once, so every worker requested two. Shifting the pacer's order did not help; the deadline itself was wrong.
- At full rate the pacer changes nothing measurable: with three workers, `disks remote` waits 3.0, 4.7, 8.7 and 46% with it, and 2.6, 6.1, 8.9
  and 41% without (one run each). Tasks are not paced, since they do not start together.

## A slow server behind a link

Reconstructing pages takes k times their bytes. With one server at 20%, sparse workers waited 2.9 to 4.9 s, and 1.2 to 2.9 s with the pacer.
Using the slow server whenever its reported backlog allowed gave 0.8 to 1.2 s. In the whole benchmark that rule was wrong: such reads
took up to 1.4 s with no backlog, because staging fills the queue *towards* a slow server. The rule now also needs a quick ping, and
the single job waits 2.0 to 2.4 s, so **its gain is not shown**. That job is overbooked: with its page padding it needs 104% of the link.

Agents also learn the other sites' slow servers from the broker, which replaces the launch probes. That was not measured alone.

## What did not help

- A cheaper `open` halved the creation of a session, from 0.6 to 0.3 ms. A process's start still takes 0.10 to 0.16 CPU-s, with a flat profile.
- Heads, the page store, relays and substitutes were not restored.

## The whole benchmark

The regression was mostly one of machines. The benchmark fills these 8 cores, and under that load a job's start takes two or three times as long.

| Of the bound; makespan | Seed 1 | 401 | 402 | 403 |
| --- | --- | --- | --- | --- |
| Release | 33%; 181 s | 43%; 153 s | 57%; 133 s | 51%; 160 s |
| Before these changes | 29%; 195 s | | | |
| During them | 32, 23, 11 and 20%; 176 to 222 s | | | |
| After them (2b01692) | | 48%; 164 s | 46%; 139 s | 45%; 190 s |

The hypervisor took up to a fifth of the CPU time in the later runs of seed 1, the release's included, and at most 2% on the other seeds.
The scheduler and the write path changed meanwhile, so the read path's own part of the gain is unknown. The target of 55% is missed.
About as many jobs are now on rate as with the release (148 and 145 of 180); the remaining difference is the makespan. On seed 403,
66 s pass after the last tape read, against the release's 34.

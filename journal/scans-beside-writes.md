# Scans beside writes

## The problem

In a full run of the main benchmark, the local scans that missed their rate waited 0.5 to 1.3 s a task while their site's disks were 70 to 90% busy
and wrote 400 to 600 MB/s. First requests were under one point of it. On 20 disks, one of them paused and one slow, seven vector scans with 2.3 GB/s of span
waited 0.2 to 0.9 s in each second of staging, and not at all afterwards. Writes have the lower priority, so they should have cost nothing.

## What each change gained

These figures are **simulated**: a scratch program ran the real read-ahead, planner and disk schedulers of 20 disks on a virtual clock, with tasks, repeated
passes and staging. Each is the mean wait of the vector scans over five seeds. A has 127 buffers a disk, 2.6 GB/s of span, a failed and a slow disk. B has 64 buffers and 2 GB/s.

| Change | A | B | B with a host down |
| --- | --- | --- | --- |
| None | 8.9% | 2.1% | 5.2% |
| 1. A mount fetches local runs whole, and a run with a waiting reader starts while eight buffers are free | 8.0% | 1.4% | 4.3% |
| 1, and no staging at all | 1.0% | 0.3% | 2.2% |
| 1 and 2. Writes borrow no buffer that an announced load needs | 3.3% | 1.0% | 4.5% |
| 1, 2 and 3. Other work waits while it would make the announced runs late | 3.2% | 0.7% | 3.3% |
| Five other seeds: none; the final form of all three | 9.2%; 3.2% | 2.2%; 0.5% | 4.8%; 3.7% |

The real case above fell from 6.7 to 4.2%, in one run each on five cores that were 75 to 79% busy.

- **The buffers were the cause.** A write waits for its turn longest on the busiest disk, and held a quarter of that disk's buffers meanwhile.
  We first blamed the 0.1 s for which a write has the disk. Change 3 without change 2 gained nothing, since it made writes hold the buffers longer.
- **The cost.** At these loads 80 to 90% of the written blocks pass through the page cache, at [0.7 CPU-s/GB](block-cpu.md). On saturated disks, writes got 5 to 13% less done.
- **Change 1 stops at 300 MB/s of span.** At 500 MB/s beside slow disks, three of six real runs with it waited 8 to 19%, because the page cache's fill fell behind during a
  first pass. Without it, one of five waited 5.6%. Without a slow disk, four runs each gave 2.6 to 4.4% and 2.6 to 3.2%.

## What failed

| Idea | Finding |
| --- | --- |
| No turn for overdue writes | A fell to 1.1%, but writes got 21 to 31% less done. A drive would wait instead. |
| Report the backlog of all announced runs, so that whole-block readers move to parity; the same for vector scans | A: 8.9%; 7.4%, from 8.0%. Within the noise. |
| In an overload, let slow scans go first; more lead for each free buffer; 5 s instead of 2 s before a write gets its turn | At 3.4 GB/s of span, every job still waited 8 to 21%. The last took 10 to 18% from the writes. Only admission helps there. |
| Announce a mount's run as due at once, and start only such runs early | 3.9% in A, against 3.2% with true deadlines and no such distinction. |

## Spare buffers hid a scan's cost

A block stays readable until its buffer is reused. Three scans of 14% with repeated passes so read 2.7 disk bytes a byte instead of 7.1, and the broker, which books measured
disk time, could admit more. In the full run, disks read a quarter to a half less than the spans below 1.7 GB/s, and all of them above 2.3 GB/s: the added jobs take the buffers, and every cost
rises at once. The cluster simulator has no such cache, and so showed no overbooking. A job is now charged for each block that it finds in a buffer which no other scan holds.
Readers that pass a file together still share one charge.

## A disk that is slow from its start

Such a disk was noticed after 0.5 s, because only a measured disk could be overdue. Now a reserved run of five blocks or more is overdue at 3.3 times the reference's time.
The usual 1.25 times would call flash slow whenever its server waits for a core. The first loads of a scan have three blocks, which take 0.14 s at a fifth of the speed.

## Connections

The first block on a new connection to another site took 109 ms at a round trip of 30 ms, because the handshake offered a window of 64 KiB. With the buffer
enlarged before it, that is 70 ms. A remote task's first request fell from 92 to 132 ms to 82 to 98 through the API, and from 152 to 85 and 129 on the mount.

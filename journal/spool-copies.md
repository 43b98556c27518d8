# Delivered files stay in the spool

## Problem

A last replica that a queued job needs cannot be evicted within its recall window without deferring that job. A spool was often empty meanwhile.
A model of the scheduler gained 11% of the makespan by keeping delivered files there.

## The design

An eviction turns such a file back into a recall that is already read and has no destination. The planner knew that state, so it needed one tier and one allowance.

| Option | Judgement |
| --- | --- |
| The mover keeps files by LRU, and reports them | Its deletions race with evictions, once for each file that it reads. Each lost race defers a job by a window. |
| A record in the control state for each kept file | One more commit for each file. A new leader learns the same from one report. |
| **Each reply lists the kept files, and the mover deletes only what a reply omits** | Chosen. The broker trusts only the files of the mover's latest report that it has listed since. |

The broker releases kept files in the reply whose orders need their space, so they never stop a drive. It keeps first what the latest jobs need.
The eviction and its `Recall` are one commit. A report that is replayed to a new leader can still name a deleted file; the mover then returns
the order unread, and the recall is deferred like that of any retained file. A damaged or lost spool file permits a recall with `copies_lost`.

A second delivery restarts the recall window, because the broker cannot tell whether the mover read a damaged part again.

## A fair spool

The benchmark's movers had the default of 100 GB, and only the prefetcher held itself to 30 s. Kept files would have used all of it. The spools now
have the peer's 12 GB, also on separate machines, where they had 18 GB. The simulation runs the real `DriveScheduler`, so it has that limit too.
The prefetcher's buffer was half of one spool for all drives; it is now each mover's spool less its largest file.

## Simulated results

Means, with faults and a large `output_quota`. One seed moves by 10 to 25% between any two variants, so the standard error of a difference is about 2% on one
machine and 6% on separate machines.

| Variant | `one-machine`, seeds 1 to 18: makespan; mounts; GB of replicas | `separate-machines`, seeds 1 to 6 |
| --- | --- | --- |
| Before: unlimited spools and a simpler mover | 357 s; 15.8; 86 | 1,363 s; 36.0; 651 |
| Spools of 12 GB | 364 s; 16.2; 86 | 1,411 s; 37.5; 694 |
| **With kept files** | **352 s**; 15.8; 89 | **1,312 s**; 32.7; 672 |
| The prefetcher may also evict them | 354 s; 15.9; 91 | |

So kept files gain 3.5% and 7%, and neither figure is clearly above the noise. Only 8 replicas a run are evicted to a spool.
My explanation for the missing 11%: the model delivers each file as early as it can, while the real prefetcher already leaves it in the spool until 20 s
before its use. When cache space is short, the spool is thus full of undelivered files, and has no room for kept ones. The read plan does not model kept files.

This work did not reduce the copies of each byte, and changed the mounts by no more than the noise.

## Tests

The cluster simulator checks that a spool has each file whose replica was evicted because of it, and that none is kept at the end.
Its 250 random seeds reach only 7 such evictions, so `test_spool_copies.py` builds the situation and then injects faults. Of 300 seeds of that test,
252 had an eviction to a spool, and none repeated a read without a fault.

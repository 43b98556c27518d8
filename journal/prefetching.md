# Random and sparse readers beside a straggler

## The problem

With 400 workers at 85% load and one of 40 servers at 20%, the slowest random reader waited 18% of its time and the
slowest sparse reader 22%; the target is 2%. Even without a straggler it was 10 to 19%.

`python -m benchmarks.reading.queue_model` separates the causes. It has ideal steering, no CPU cost, 1 MiB blocks, and
workers that read each byte once. The cells are the slowest wait in 60 s, for three seeds.

| Modelled case | Wait | What it adds |
| --- | --- | --- |
| No straggler, 2 GB files | 1.6 to 2.6% | Queueing, and the common start |
| No straggler, 10 MB files | 3.9 to 5.6% | Imbalance: 400 small files load some servers beyond their rate |
| Straggler, 2 GB files | 10.4 to 12.5% | Reconstruction reads eight servers, so 85% load becomes 98% |
| Straggler, 10 MB files | 14.0 to 15.9% | Both |

The fourth cause is CPU time. A sparse request touches about nine servers, which makes 11,000 requests a second. A trace
on 8 cores showed at most 7,700, with the servers' interfaces half idle and a median reply time of 0.17 s at each.

## Options

| Design | Modelled wait | Verdict |
| --- | --- | --- |
| Give the straggler exactly the load that it can carry | 14.0 to 15.9% | The model already does, and a trace showed the real one at 70 to 85% of its rate. At most 1% of the site is left to gain. |
| Copies of the straggler's blocks, free and present from the start | 5.7 to 7.0% | Not built. Making a copy costs the same eight reads, so it pays only for data that is read again, and a straggler can move. |
| Keep the operands of each reconstruction | 6.9 to 8.3% | |
| Prefetch the rest of the file and the next file | 11.3 to 13.0% | |
| **Both** | 2.3 to 4.1% | Built: `client/prefetch.py` |

This helps only a worker that reads most of a file which fits half of its memory budget. Larger files keep the cost of
the third row above, and their remedy is still a second copy (`parity-or-copies.md`).

## From the model to the planner

We tuned the real client code against modelled servers under a virtual clock; that harness is not kept. It gave 20% and
9% for the old code, where real runs had given 18% and 7.6%. The figures are the slowest worker's total wait in 15 or
20 s, for 400 random workers that read each byte once, with one seed. Each row includes those above it.

| Version | Wait |
| --- | --- |
| First: keep pages, and prefetch three blocks with a deadline of 4 s | 6.6 s |
| Replace a queued prefetch once a read has fetched some of its pages | 3.6 s |
| For comparison: keep pages, and prefetch nothing | 1.3 s |
| Prefetches count neither as pending bytes nor as delay, and a slow server's block waits for its stripe | 1.1 s |

We had assumed that a late deadline makes a prefetch harmless. It does at the server, but the planner took its own
postponed prefetches for slow servers, and reconstructed 2.5 times as much around healthy ones.

Prefetching adds little to keeping pages here. It stays for its other effects. On a modelled site of the main benchmark
with a straggler, both together cut the requests from 17,700 to 7,000 (sparse) and from 6,400 to 3,600 (random), and the
bytes from 1.84 and 1.55 to 1.14 times the requested ones.

On real servers the first version did nothing for sparse readers on 8 cores. CPU saturation looked like a network queue,
which paused prefetching, which kept the request rate at its highest. Inside a site, 4 MiB of prefetches are now always
allowed. The sparse rows were then measured on 16 cores, so this change's own gain on 8 is unknown.

Three pending blocks were too few for 21 MB/s workers: one busy server held them all while others idled. With half a
second of the rate, the slowest of 40 random workers at 85% load waited 1.5 to 1.8 s instead of 2.3 s, under the virtual clock.
Prefetching at 2.5 times the requested bytes saved 12 to 18% of the main benchmark's requests and no waiting; it would exceed
a job's allowance, so it was not kept.

## What remains: the first three seconds

Under the virtual clock, later waits are almost zero. The 400 first requests alone take 0.22 s of all servers, and 0.44 s of the busiest. Then
reconstructions fetch up to 4 s ahead, so the site is 98% busy until their operands are used. None of these shortened the
slowest total wait of 1.29 s (sequential), 1.07 s (random, each byte once) or 0.87 s (random) by enough to keep:

| Change, under the virtual clock | Result |
| --- | --- |
| A request that is overdue keeps its original deadline when it is hedged | 1.31 s sequential; 0.99 s random |
| Operands that are queued as read-ahead get the deadline of their reconstruction | 1.29 s sequential |
| A worker's deadlines move forward by the time that it has waited (adopted later: `read-deadlines.md`) | 1.18 s sequential; 0.78 s each byte once, but no gain for 10 s jobs |
| Sequential readers avoid any busy server through parity | 1.22 s; the median rises from 0.44 to 0.53 s |
| Hedges without a budget, or free when they need only the parity | 1.29 s sequential |
| More read-ahead in flight at the start | 1.49 s sequential |
| Sequential read-ahead is also left out of the delay estimates | 1.94 s, and 6% extra bytes |

A server now notices its own slowdown in 0.15 s instead of 0.25 s, and then keeps 0.2 MB in the kernel instead of 0.5 MB,
behind which its report used to wait. Under the virtual clock, the earlier detection alone cut the slowest first read of
140 workers at a new straggler from 0.54 to 0.45 s.

## Real runs

`python -m benchmarks.reading.straggler --duration 30`, one run each on 8 cores of an idle 32-core virtual machine, with
a fixed and a moving straggler. The benchmark's random readers draw their requests independently, so a third of their bytes
are repeats, which kept pages serve for free. `--each-byte-once` removes that advantage.

| Slowest wait (bytes sent for each requested) | Before, af35f1a | After |
| --- | --- | --- |
| 400 random workers, 85% load | 22.2%, 20.4% (1.18) | 4.0%, 4.5% (1.01) |
| 400 sparse workers, 85% load | 34.4%, 29.8% (1.53) | On 16 cores: 4.5%, 4.5% (1.01) |
| 40 random workers, 85% load, fixed | 36.0% (1.17), and revoked | 11.9% (1.03) |

# A pilot's start

## The problem

100 Slurm workers started in 3.3 to 5.8 times a plain array's time, against a target of 1.5. `python -m benchmarks.pilots.slurm_start` now repeats
that measurement, and adds a job with mounts, which took 17 to 22 times. All figures are from four cores of a machine with a load of 45 to 140 on 32.

## Where the time went

The 100 workers share the cores, so the start lasts as long as their CPU time. For each worker, until the last one ran:

| CPU time | Before | After |
| --- | --- | --- |
| A pilot | 220 ms | 144 ms |
| A pilot with a mount | 397 ms | 234 ms |
| Its mount | 306 ms | 257 ms |
| A pilot's main thread at rest, each second | 3.8 ms | 0.4 ms |

The guess was imports. They are 99 ms of a pilot: 52 for the interpreter, `ssl` and `msgspec`, and no module of costage above 2. The rest grew with
the time that the others took, and so fed itself:

- The pilot asked every 5 ms whether its mount was ready. It now waits for a change of the mount table.
- Each pilot sent a request to every other pilot's mount, to find stale ones. The mount's name now has its pilot's process id.
- The main thread polled 20 times a second. Whatever is urgent now wakes it.
- The garbage collector took 7 ms of the imports.

The four changes were measured only together.

| Seconds for 100 workers | Plain array | Tasks | With a mount |
| --- | --- | --- | --- |
| Before | 1.7, 1.3, 1.0 | 6.8, 7.0, 7.7 | 28.3, 23.3, 21.7 |
| After | 1.3 | 6.1 | 15.8 |
| After, at a load of 140 | 2.3 | 9.6 | 32.6 |

The gain without a mount is within the noise. An alternating comparison did not finish: at that load, one run of the old code exceeded 140 s.
With a core for each of two workers, a job took 0.90 s, with mounts 1.05 s, and a plain array 0.74 s. Four workers at a load of 110 took 1.2, 1.8 and 0.4 s.

## What stands in the way

A plain array's element costs about 55 ms. An interpreter that only imports `ssl` and `msgspec` adds 52, so one Python for each worker cannot
get below 1.9 times on shared cores.

| Next step | Estimate | Why not yet |
| --- | --- | --- |
| One pilot for each node of an allocation, as the local backend has | One interpreter for 25 or more workers | An array's elements have separate allocations, so it helps only shares. |
| Fork the mount from the pilot | 100 of its 250 ms | The pilot has threads by then, and the mount's `malloc` settings come from its environment. |

In the main benchmark a launch takes 0.7 to 0.9 s at the median, about 1% of the slots' time. The one launch of 28 s there is still unexplained.

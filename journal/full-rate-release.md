# The release at full rate, and each stage's roofline

`figures-before-0.4.md` has the results. The release ran with the newer testbed and benchmarks, alternately with XCache:

```sh
git checkout 8d81a88
git checkout 9d5246a -- src/costage/testbed src/costage/cli/testbed
git checkout 4895d6f -- 'src/costage/testbed/hard_disk*.py'
git checkout 7cb7a7d -- benchmarks
```

Seven of the eight runs hit their timeout, so their makespans are lower limits.

## Rooflines

One machine, seeds 101, 102 and 103; separate machines, seed 101. Figures are the release's.

| Stage | Limit | One machine | Separate machines |
| --- | --- | --- | --- |
| Drive: time streaming | 83% (one mount a cartridge); 96% | 37, 32, 38% | 32% |
| Mounts a cartridge | 1 | 3.2, 2.8, 2.5 | 3.0 |
| Mover: CPU s a GB | 2.5, for one core to follow a drive | 4.0, 4.4, 3.9 | 5.6 |
| Busiest link: mean; peak over 10 s | 1,000 MB/s | 93 to 105; 429 to 559 | a mover's host: 154; 444 of about 400 |
| Disk at east, while busy | 200 MB/s | 57, 75, 61 | 82 |
| Disks at east: time busy | | 35, 20, 29% | 20% |
| Block servers: CPU s a GB that workers read | about 0.3 | 7, 16, 8 | 15 |
| Median wait, sequential API | 5% | 0.4, 1.5, 22% | 16% |
| Median wait, sequential mount | 5% | 15, 18, 13% | 28% |
| Median wait, scan API | 5% | 49, 38, 42% | 13% |
| Median wait, scan mount | 5% | 82, 96, 85% | 91% |
| Slots at east: time processing | 71 to 84%; 80% | 18, 9, 14% | 7% |
| Launch | | 0.5 to 0.7 s | 2.8 s |
| Saving: a job's outputs over the time after its last read | 800 MB/s (a link, with parity) | 150 to 230 MB/s | 230 MB/s |

**The scan through the mount is furthest from its limit:** it delivers 4 to 18% of the reserved rate. Next are saving, which
costs only 1.2 s a job, and the disks, which spend two thirds of their busy time seeking. At 60 MB/s a disk, east's disk time would
be twice the tape time, so no schedule reaches the target until disks read in long runs. After that comes tape: mounts and seeks
take 114 to 135 s, where the bound allows 30.

## Wrong guesses

- We expected XCache to lose on scans. It does wait (16 to 59%), but less than the release, and it revokes nothing.
- Without faults (seed 1, with a kernel read-ahead of 128 KiB), 25 of 26 jobs ended by 385 s. The last, a mounted scan with remote
  files, ran at 2 to 4 MB/s until the timeout of 600 s, with notices that reported 26 to 38% waiting (A26).

## Flaws of the run on separate machines

XCache ran without the congested link, which we applied too late; that favours it. One of its jobs failed because `srun`, started once
a worker, ran out of ports in a range of 1,000; counting it as completed would give 34 jobs an hour instead of 31.

## The release in the simulation

At 2bafa52, add `benchmarks/simulation/release.py` of 74cb5cd, give `RemoveOutput` a request id there, and read `use_times` from
`scheduler.resources.index`. Seeds 101, 102 and 103:

| | Real | Simulated | With `--disk-efficiency 0.3`, as measured |
| --- | --- | --- | --- |
| One machine: jobs on-rate | 19, 12, 4% | 69, 100, 88% | 58, 42, 58% |
| Jobs revoked | 12, 7, 19 | 6, 0, 2 | 5, 9, 6 |
| Mounts | 19, 17, 15 | 17, 18, 16 | 18, 17, 12 |
| Of the bound | 8.1, 4.5, 1.8% | 31, 39, 43% | 25, 14, 27% |

So the simulation flatters the release, also in [its week](figures-before-0.4.md#the-simulated-week).

## First runs after the rewrite

One run each, seed 101, with half of the jobs using tasks. XCache has not run with tasks, so only the run without them gives a ratio: 1.04x.

| | Of the bound | On-rate | Completed, revoked, unfinished | Makespan | Jobs an hour |
| --- | --- | --- | --- | --- | --- |
| One machine, 448eca7 | 33.9% | 16 of 26 | 25, 1, 0 | 322 s | 280 |
| One machine, 75b3c40 | 25.0% | 14 of 26 | 23, 3, 0 | 362 s | 229 |
| The same without tasks | 20.7% | 13 of 26 | 25, 0, 1 | the timeout, 420 s | 214 |
| One machine, dbfb20a, seeds 1 to 3; block servers may have run out of memory | 19.2, 14.3, 19.8% | 10, 8, 12 | 13, 12 and 20 completed | the timeout, 380 s | 123, 114, 189 |
| Separate machines, 24f0933 | 3.9% | 2 of 20 | 4, 5, 10; one refused | the timeout, 1,380 s | 10 |

75b3c40 adds a plan for mounts, which gained in simulation. Here it made 16 mounts instead of 15, and the run was worse.
Single runs cannot separate a regression from noise.

`cold-job` at 448eca7 took 1.21 times its tape time (145 s).

At 448eca7, east's disks move 125 MB/s while busy. The median mounted scan still waits 13%, and the other kinds under 3%.
The drive spends 75 s on 15 mounts, 28 s on seeks and 62 s idle.

On separate machines the drives were idle for 77% of the run. At 524 s, two staged jobs of 56 workers pinned 116 of east's 122 GB
while later tasks held 6 of its 60 slots; cb656bb addresses that, and cf97843 the refusal, so seed 101 has influenced the scheduler.
At the end, 99 GB there was kept for queued jobs or not recallable, and none could start. The link was congested two minutes late.

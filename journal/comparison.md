# Jobs an hour against XCache and stage-then-run

The targets are 2x XCache and 1.3x stage-then-run. Both are missed: the medians are 1.15x and 1.04x.

## The peer

`python -m benchmarks.comparison` runs the main workload, with its faults, on XRootD 5.9.2. Each block server of a compute
site becomes an XCache with the same disk and rate, and the tape and links are the same. The benchmark supplies what surrounds
XRootD: a tape queue that merges requests and reads cartridges in order, LRU purging, and cache affinity without a lookup. The
peer has no authentication, TLS, checksums, parity or recall window, and does not replicate outputs.

Makespans on seed 1, one run each, before the queue in front of each testbed server was shortened:

| Variant | Makespan |
| --- | --- |
| XCache, recalling each file when a worker opens it | 367 s |
| XCache, requesting all of a job's files when it starts | 259 s |
| The same, with half of all disks at the origin (**the XCache peer**) | 242 s |
| Stage-then-run on XCache (**the stage-then-run peer**) | 192 and 196 s |
| The same, with half of all disks at the origin | 248 s |
| Stage-then-run imposed on costage's storage | 266 s |
| costage | 192 s |

Against the first and the sixth row the ratios would be 1.9x and 1.4x. The fastest variants are the fair peers.

## Results

Makespans in seconds, with costage's ratio of completed jobs an hour. Each row ran its three systems one after another on one
8-core virtual machine, once. Peers varied by up to 10% from their runs before the queue change.

| Workload | costage | XCache | Stage-then-run |
| --- | --- | --- | --- |
| Seed 1 | 188, 1 job revoked | 219 (1.15x) | 211 (1.11x) |
| Seed 2 | 170 | 180 (1.06x) | 177 (1.04x) |
| Seed 3 | 202 | 235 (1.16x) | 194 (0.96x) |
| Seed 1, Zipf exponent 0.6 | 190, 3 jobs revoked | 262 (1.31x) | 228 (1.14x) |
| Seed 1, Zipf exponent 1.4 | 189 | 230 (1.22x) | 193 (1.02x) |
| Six datasets that fit every cache (XCache with its own disks) | 148 | 170 (1.15x) | 157 (1.06x) |

On seeds 1 to 3, 50 to 67% of jobs are on-rate with costage, 0 to 3% with XCache, and 42 to 68% with stage-then-run.
Stage-then-run on costage's storage took 234 s on seed 3, but had 92% of its jobs on-rate, and so a higher goodput than
costage's own scheduler: 38.7 against 23.8 MB/s.

## Why

The guess was that XCache would lose by its slots: its workers wait for data 60% of the time. But tape is this workload's
scarcest resource, and a peer with a good tape queue wastes little of it. On seeds 1 to 3 no system that stages a job before
it starts can finish in under 111, 107 and 120 s, which would be 1.97x, 1.69x and 1.96x.

A mean drive's seconds, as ranges over those seeds:

| | Streaming | Mounts and seeks | Idle | After the last read | Tape amplification |
| --- | --- | --- | --- | --- | --- |
| costage | 82 to 98 | 24 to 39 | 26 to 34 | 32 to 44 | 1.00 to 1.04 |
| XCache | 93 to 111 | 34 to 41 | 43 to 75 | 8 to 15 | 1.13 to 1.21 |
| Stage-then-run | 100 to 131 | 35 to 40 | 13 to 19 | 12 to 28 | 1.22 to 1.52 |

costage reads the least, and gives the gain back. Its drives wait for cache space, since retention holds files and parity takes a
third of the disks at 2 MB a file. Then its last jobs queue for slots after the tape has finished. It also keeps the machine 65
to 85% busy where the peers take 25 to 45%, and its cluster model, which has no CPU limit, reaches 64% of the bound where these runs
reach about 54%.

Two changes were tried in that model, on 8 seeds. Half as much cache again, which is what dropping parity would free, gave 69%.
Dispatching cartridges by pending bytes and age, instead of by age, gave 62% and was dropped.

## With the tape plan

After `tape-plan.md`, with the cache at half of the archive, on 8 cores each of a 32-core virtual machine. A star marks a
run during which the host was contended; ratios are given only between like runs. The other exponents were not repeated.

| Seed | costage | XCache | Stage-then-run |
| --- | --- | --- | --- |
| 201 | 143, 167* | 195 (1.37x) | output lost |
| 202 | 136, 165* | 224 (1.65x) | 188 (1.38x) |
| 203 | 147, 169* | 240* (1.42x) | 210* (1.24x) |
| 204 | 144, 153 | 230* | 206* |

## With mixed plans

After `fills-and-space.md`, on seed 301, side by side on 8 cores each of an idle 32-core virtual machine, once:

| Zipf exponent | costage | XCache | Stage-then-run |
| --- | --- | --- | --- |
| 0.6 | 163 | 238 (1.46x) | not run |
| 1.4 | 132 | 207 (1.56x) | 182 (1.38x) |

costage reached 65 and 50% of the bound in these runs.

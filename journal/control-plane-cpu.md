# CPU time of the control plane in a small cluster

Problem: the main benchmark nearly saturates 8 cores. Of its 820 CPU-s, five etcd members took 77, five agents 48 and three
brokers 37.

Five sites 30 ms apart, 20 commits a second for 6 s, one run each on a loaded 8-core virtual machine. The figures are
percent of one core, summed over the five members.

| etcd setting | Idle | 20 commits a second |
| --- | --- | --- |
| Defaults | 18 | 49 |
| `GOMAXPROCS=2` | 20 | 45 |
| `GOMAXPROCS=1` | 16 | 38 |
| A backend commit every 2 s instead of 0.1 s | 44 | 62 |
| `GOMAXPROCS=1`, that interval and `GOGC=400` | 20 | 33 |
| `GOMAXPROCS=2`, that interval and Raft heartbeats of 200 ms | 17 | 39 |

The fourth row's idle figure is unexplained, so only its difference counts: 18 points for the commits against 31. The median
request took 69 to 78 ms in every row.

Chosen: one thread, unless the environment sets `GOMAXPROCS`, and a backend commit each second. In 30 s of the main benchmark
etcd then took 30% of a core, against 44% over an earlier whole run; the scheduler had changed in between. Rejected: a
larger `GOGC`, because a member's heap holds 6,000 entries that can be large; slower heartbeats, which would shorten the
stall that a leader survives, for a gain within the noise.

What remains has no peak. The benchmark commits 10 deltas a second, three quarters of them for finished recalls, and each
costs about 25 ms over all members and followers at the old settings. Delaying commits would save at most 2% of the machine, and
delay every job's start. An agent takes 6% of a core, a standby 2.5%, and the active broker 18%, of which its ticks are 30%.

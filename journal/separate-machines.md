# Runs on separate machines

Five sites 30 ms apart, 128 one-core server machines, 64 two-core worker machines, five for the control plane. Their
traffic is tunnelled in software. iperf3 between two of them gave 20 to 200 MB/s, and the limit was for each pair: one
machine received 240 to 360 MB/s from three. More machines would therefore have looked better than linear, so we capped each
server at 100 MB/s for the scaling runs. Servers deliver about 76 MB/s of verified data at every size. On the one that we
sampled, the core was saturated: the tunnel and the hypervisor took most of it, and the block server 13%.

## 185 workers at 50 MB/s

| Attempt | On rate | Median wait | Reservations revoked or missing |
| --- | --- | --- | --- |
| 192 workers, 128 capped servers, 20 s (three runs) | 24 to 33 | 9 to 10% | 0 to 1 of 64 |
| 188 workers, 160 uncapped servers, 180 s | 142 | 3.1% | 10 |
| Read-ahead paced inside a site too, 120 s (two runs) | 130, 127 | 3.5% | 10, 9 |
| No connections or shifts to other sites at the start, 120 s | 173 | 2.3% | 0 |
| The same, with starts spread over 15 s | 169 | 2.0% | 1 |
| 192 workers on 96 three-core machines, 152 two-core servers, 120 s (two runs, commit 8ef9883) | 192, 192 | 0.27%, 0.12% | 0 |

The first attempt asked for 9.6 GB/s from servers that give 9.7. In the next two, every revocation that we examined came
in the first 6 s. We guessed that read-ahead flooded the network, but pacing it changed nothing. The sockets showed the
cause: half of each worker's connections led to other sites. Every site had the data and looked slow at the start, so every
worker opened TLS connections to the others and made them slower. Without that, the revocations ended.

Spreading the starts did not help. Worker machines were 70 to 80% busy, mostly in the tunnel, so we gave each worker 1.5
cores instead of 0.67, and each server two instead of one. That met the target. The median worker machine was then 40% busy
and the median server 26%. Both sizes and the code changed together, so their gains are not separated. The worst worker
supports the diagnosis: it waited 4.4%, on a machine that lost 46% of its CPU time to the hypervisor. A third run read
nothing, because its start time had passed when the command reached the hosts.

## 1,000 block servers

In the first attempt the lost site held no output and fed no reader, so it tested little. The second (commit ba99b8b) had
five sites of 25 one-core machines with 8 servers each, a sixth site without cache, and `server_lost_timeout` at 60 s.

| Fault | Outputs with a replica there | Rebuilt, after the fault | Workers on rate | Longest wait |
| --- | --- | --- | --- | --- |
| A machine restarts every 1.2 s; then `north`, with the active broker, is cut off and loses power | 1,104 | by 89 s | 96 of 96 | 0.35 s |
| The machines of `archive`, with the next active broker, are destroyed | 3,062 | by 97 s | 96 of 96 | 1.05 s |

We expected the site without cache to read from `north`, its nearest. Its sockets showed 94% of the bytes coming from
`archive`: the planner does not rank sources by round trip. Hence the second loss. After each loss, every listed output was
read at each of its two sites with the other sites' servers cut off: 2,537, then 3,442. They include all 3,218 that the
surviving writers saw acknowledged. The two writers at `north` left 224 more, but we destroyed their logs of
acknowledgements before collecting them, so a missing name among theirs would have gone unnoticed.

The socket counters showed two costs of the rolling restart, neither of which made a worker wait:

- 20 s after its end, workers with a local replica still read 17 to 35% of their bytes from another site. The probable
  cause is a location that was looked up during the restart, which a client keeps for 60 s.
- Each worker received 35 to 73 MB of lookup replies, against 5 MB in a minute without faults.

The testbed confirmed that cause. After a restart of three of five local servers, a reader still took 75 to 85% of its bytes from another site
for the 20 s that we watched. A location whose best replica is unusable now expires after 5 s, and the share was 0% from 4 s on. Lookups
name the digests of the layouts that the client has, and replies list only those layouts' servers: 9 kB instead of 70 kB for two
replicas on 40 servers each. The run with 1,000 servers was not repeated.

## The main benchmark on 100 machines

Options: `server_counts=[26,24,23,22]`, `archive_server_count=0`, `worker_rate=1e6`, `request_size=262144`,
`median_file_size=5e6`, `cartridge_size=600e6`, `server_rate=15e6`, `archive_link_rate=80e6`, `link_rate=60e6`, `drive_rate=20e6`.

80 to 90% of the jobs were on-rate, against about 60% on 8 shared cores at 0.4 of the rates. Besides the processors, the
machines also have no rate caps, so the two effects are not separated. Seed 3, at an earlier commit and without the congested
link, gave 56.5% of the bound. Two earlier runs were lost because our script stopped the cluster after 160 s. The machine that
we destroyed at 43 s was meant to die at peak load, but fell into a gap between two waves of jobs.

We repeated it at commit fab372f on 90 machines, since 102 could not be started: `server_counts=[23,21,20,20]`, four cores
for each site's control processes and workers, and caps on all links and on the straggler. A server machine at `east` was
destroyed as soon as the running jobs had 340 workers. That count includes jobs that are launching or saving outputs, so
seed 1 missed the peak again. The caps and sizes differ, so the figures do not compare with those above.

| Seed | Of the bound | On-rate | Revoked | Workers reading at the loss; peak | Their worst wait | Worst wait of the run |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 45.6% | 51 of 60 | 1 | 197; 368 | 0.30 s | 5.8 s |
| 2 | 61.5% | 52 of 60 | 1 | 358; 389 | 0.39 s | 9.6 s |

The loss hardly delayed the running workers. But five sparse jobs that started later at `east` missed their rate, all reading
locally, and two were revoked as starved.

We suspected the CPU cost of reconstruction, new clients that wait for the silent server, and a lack of prefetching. All
three were wrong: on the testbed, 60 sparse workers waited at most 0.14 to 0.36 s beside a mute server, before and after it
was declared lost, and 0.22 s without it. The records showed the cause. Each of those jobs overlapped with the moving
straggler at `east`, and their median workers waited under 0.2 s. A stripe that contains both servers cannot avoid the
straggler, whose ingress queue staging had overflowed. `staging-pacing.md` has the reproduction and the remedy; the run on
separate machines was not repeated.

## Bugs found

- A client without `COSTAGE_SITE` waited for ever: block servers refused its empty site name. No test ran outside a site.

## The link forwarder

Batching frames at a tenth of the delay adds latency under load. To cancel it we sent frames up to one interval early, and the
shaping test then measured 99.4 ms on a 100 ms link. Frames now leave at their due time, and only receiving is batched.

One process for each link did not carry the full-rate benchmark's 1 GB/s, although the broker books up to 900 MB/s of it. A link
now has up to four, which the kernel feeds by flow. Plain TCP streams over 30 ms, in MB/s, one run each on 8 cores:

| Streams | 1 | 10 | 40 | 200 |
| --- | --- | --- | --- | --- |
| One forwarder | 85 | 716 | 720 | 521, with 7,247 frames dropped |
| Four | 86 | 844 | 1,001 | 1,019 |

The release's full-rate runs had one. Their busiest link averaged 93 to 105 MB/s, with peaks of 429 to 559.

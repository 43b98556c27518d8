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

The first attempt asked for 9.6 GB/s from servers that give 9.7. In the next two, every revocation that we examined came
in the first 6 s. We guessed that read-ahead flooded the network, but pacing it changed nothing. The sockets showed the
cause: half of each worker's connections led to other sites. Every site had the data and looked slow at the start, so every
worker opened TLS connections to the others and made them slower. Without that, the revocations ended.

The target is still missed. Spreading the starts did not help, so the remainder is probably not start-up. Worker machines were
70 to 80% busy, mostly in the tunnel, and we suspect the slowest of them. That is not confirmed: the next run should use
larger worker machines.

## The main benchmark on 100 machines

Options: `server_counts=[26,24,23,22]`, `archive_server_count=0`, `worker_rate=1e6`, `request_size=262144`,
`median_file_size=5e6`, `cartridge_size=600e6`, `server_rate=15e6`, `archive_link_rate=80e6`, `link_rate=60e6`, `drive_rate=20e6`.

80 to 90% of the jobs were on-rate, against about 60% on 8 shared cores at 0.4 of the rates. Besides the processors, the
machines also have no rate caps, so the two effects are not separated. Seed 3, at an earlier commit and without the congested
link, gave 56.5% of the bound. Two earlier runs were lost because our script stopped the cluster after 160 s. The machine that
we destroyed at 43 s was meant to die at peak load, but fell into a gap between two waves of jobs.

## Bugs found

- A client without `COSTAGE_SITE` waited for ever: block servers refused its empty site name. No test ran outside a site.

## The link forwarder

Batching frames at a tenth of the delay adds latency under load. To cancel it we sent frames up to one interval early, and the
shaping test then measured 99.4 ms on a 100 ms link. Frames now leave at their due time, and only receiving is batched.

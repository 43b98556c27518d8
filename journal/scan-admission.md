# Booking the span of scans

**Problem.** Admission booked disk time up to 72% of a site, whatever its buffers. With 40 buffers a disk it admitted 12 scans that waited 65 to 70%.
The block servers' model sustains 80, 100 and 120 MB/s of span a disk with 46, 71 and 133 buffers, beside a slow disk or a lost host.

The simulator does not model a scan's waits, so each row counts exposures instead: scans that spent over a tenth of their time at a site more than
five points above that limit, and mounted scans that read anything remotely. `benchmarks.simulation --scale one-machine`, seeds 1 to 12, 156 scans.
A mean makespan has a standard error of 10 to 25 s. Rows 1 to 3 used an earlier, similar limit (buffers over 0.8 s), both to book and to count.

| Policy | Mean makespan | Above the limit | Remote on the mount |
| --- | --- | --- | --- |
| Lower the capacity of disk time for all jobs | 351 s | 10 | 13 |
| The same, and no possible scan reads remotely while other jobs run | 383 s | 9 | 8 |
| The same, and a job with tasks starts as if it read 10% | 397 s | 6 | 9 |
| **A second resource, `scan_rate`, for jobs that may be sparse** | **354 s** | **2** | 16 |
| The same, and no mounted job reads remotely while others run | 393 s | 1 | 9 |

- The second resource leaves sequential jobs their whole disk time, which limits the first user's small sites.
- **"Always run scans beside their data" was a wrong guess as a default.** An unmeasured job may be a scan, so half of the jobs that then wait are sequential.
  It cost 9 to 11% of the makespan and saved 2 to 3% of the bytes. Most remaining remote scans have datasets of 9 to 11 GB for a cache of 12 GB.
  So the wait for local space stays bounded, except for a job that is known to exceed a remote mount's 250 MB/s of span.
- A slow start for unmeasured task jobs gained nothing that the noise does not cover.

`benchmarks.disks waiting --file-count 12 --file-size 750MB --patterns sparse --interfaces api` now declares 35%, and is admitted with 7 workers instead of 12. The slowest
waited 4.1% without a fault and 3.4% beside a slow disk (one run each, on 3 cores of a busy machine). Part of that gain is the servers' earlier runs. **A job without
tasks that declares nothing and exceeds its site is still admitted:** it runs alone, misses its rate, and gets a notice.

## After the loss of a disk

In three real runs at bc1a7829, 7 of the 20 jobs that missed their rate were scans at a site with a failed disk and a peak of 84 to 93% disk time.
With five hosts and 8+2 stripes, a lost disk's cells can move only to its three neighbors, which then carry a third more than the rest. In a traced rebuild, they were
the disks that vector scans waited for. `scan_rate` now follows the busiest disk of those layouts until their files are gone: 10.5 instead of 13.3 disks' rate.
It limits only which scans run together, not one job's rate or sources.

The simulated makespan of seeds 1 to 10 went from 331 to 334 s, which is within the noise. **The simulator has no waits, and no real run has shown the gain.**
Seed 1 on 14 cores of a busy machine kept 18 jobs on rate, as before. Its job 23 needs 1.9 GB/s by itself, which exceeds the new capacity, and still waited 23%.
Only evening out those files helps such a job, for instance by restriping them.

The real read-ahead and disk schedulers on a virtual clock do show it. These are the slowest worker's waits on 20 disks, beside a slow disk and staging, as means of four seeds:

| Span of the scans | Even layout | After a disk's loss |
| --- | --- | --- |
| 2.3 GB/s, which the even layout admits | 3.0% | 6.4% |
| 1.8 GB/s, which the uneven one admits | 2.6% | 2.5% |

## The rules at commit 6b7a550a

A scan costs the disks its span: its rate divided by the fraction that it reads. Jobs that cost over 1.5 times a sequential reader, or
are not yet measured, also book the site's `scan_rate`. That is 35% of the streaming rate of all its disks, plus 0.3% for each MiB of a
server's `run_memory`, up to 70%. At that load scans stay on rate beside a slow disk or a lost host. While older files have a lost disk's blocks
on its neighbors, the capacity falls in proportion to their extra load.

| With `--read-fraction` | Result |
| --- | --- |
| Until the job is measured | It is booked at its span, on the mount also on links, instead of at the figures of similar jobs. |
| Its span exceeds the site's `scan_rate`, and it has no tasks | It also reads from other sites, or is refused. The default `--workers` fits. |
| A mounted worker's span exceeds 500 MB/s | A notice at its start lowers the rate to what the mount delivers. |

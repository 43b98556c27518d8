# One pool of disks

**Problem.** At the first user's sizes the two sites with 20 disks queued jobs for hours at 400 jobs a day, while the disks of the large
sites and of the archive idled. A plan already named a source for each file, but chose it by cache space and link rate only.

**The difficulty is that a job's pattern is unknown until it has read for 3 s.** A sequential reader holds its rate over a link, a mounted scan
moves its whole span, and a random reader pays a round trip for each read. So the jobs that move are those that already run and are measured, and
they leave the local disks to the new ones. `pool.py` divides a job's readers, and `shifter.py` decides whose move.

## Who may read remotely

Simulated `steady` at 720 jobs an hour with `--disk-efficiency 0.7`, seeds 1 to 4. The simulation has no model of a remote scan's waits, so
the last column counts the exposure. Before pooling, three of these seeds pass 480 jobs an hour, and two pass 600.

| Policy | p95 turnaround, s | Scans with remote reads, of 30 |
| --- | --- | --- |
| Measured sequential readers | 84, 67, 76, 63 | 0 |
| Also unmeasured jobs, at once | 64, 57, 62, 65 | 4 to 8 |
| Also measured scans through the API | 71, 58, 63, 58 | 7 to 14 |
| Sequential readers, and the others after half of their time limit | 74, 62, 70, 62 | 0 or 1 |

The first three rows had a bug that overbooked local task jobs (below). In real runs of the main benchmark, 11 of 16 jobs that missed their rate read
remotely, and the figure allows 5% of misses. So the faster policies were rejected. The last was chosen, but without measured scans that are not
declared: their costs do not tell them from random readers. The timeout matters in the week, where fills into a busy small site took up to 7 hours: on one day
with 600 jobs and files of 6 GB, it took the p95 from 12,219 to 9,511 s (seed 1; measured scans could still move).

`benchmarks.disks shifting` moves real readers 30 ms away in the middle of a file. Single runs on four busy cores:

| Slowest worker's wait | Alone | Moved |
| --- | --- | --- |
| Sequential, API; one of three workers for 10 s | 0.2% | 0.2% |
| Sequential, mount; the same | 2.0% | 1.6% |
| Declared scan of 35%, API; half of its bytes | 0.2% | 1.2% |
| The same on the mount, allowed for this run only | 2.9% | 3.5%, with 1.5 link bytes for each byte that the job read |

## Tasks

An agent starts ready tasks in the order of their indexes, and the broker does not know which run. Tasks therefore move in the order of their index
times the golden ratio, so that any consecutive ones have the same mix of sources, and a link is booked for the most tasks among `--workers`
consecutive ones. Booking each link for the whole job would let a link of the week carry only two jobs.

## What went wrong

- **A wrong diagnosis.** The first week runs booked 30 disks and read with 12. We blamed the simulation's clock, on which measuring a job takes 300 s, and
  built an option to shorten that. The cause was ours: a local task job was booked for all of its ready tasks, and the rule that caps a demand at the
  site's capacity hid it. With that fixed, the option changed the p95 of half a day from 7,507 to 7,924 s, and it was deleted.
- **That cap hid two more faults.** A job that exceeds its site "fits" an idle one, so readers returned to disks that could not carry them, and a task
  job ran at full width beyond the disks. Both now compare the uncapped cost.
- **A move also moves the running tasks.** Moving a task job to another copy and narrowing it there left 47 running tasks on disks that had room for few,
  and the newest job got half of its rate. In a similar run, 4 of 300 jobs were revoked. A move is now checked at the width that the job holds.
- Each waiting job tried each running one, 22% of the time at 600 jobs a day. A shortage that no move relieves is now remembered for the round.

## `--site any`

Of 400 simulated jobs, 31 missed their rate, all of them scans of 4 GB/s of span with waits of 11 to 18%. They were sized for a site with 40 disks, and
ran on one with 20, where the same cap let them start at once. A site whose disks the job is expected to exceed now ranks half a time limit later.
That leaves 16 misses, 4% (with `--step-factor 2`): scans that cost more than the estimate from earlier jobs. Ranking sites at the worst case was not tried.

## The main benchmark

Simulated `one-machine`, as the change of the mean makespan. Each row compares a later stage of this work with the scheduler before it.

| Seeds | Before | After |
| --- | --- | --- |
| 1 to 8 | 335 s | 351 s |
| 9 to 16 | 332 s | 334 s |
| 17 to 24 | 355 s | 341 s; 342 s without moves, and 343 s without the steps on links and the limit on width |

The first row looked like a loss of 5%, but the standard error of each row is 6 to 10 s, and the mean of all is +1.5 s. `separate-machines` took
1,270 and 1,248 s against 1,416 and 1,231 s.

## What limited the week

These runs had a [wrong model of writes](week-at-600.md). Seed 101 with `--step-factor 3`, one run each. The first and the last row are the beginnings of weeks that were stopped; the last has an earlier stage of this work.

| Scheduler | Jobs a day | Days | Turnarounds over 3 h | p95 |
| --- | --- | --- | --- | --- |
| Before | 400 | 2 | 52 of 776 | Over 3 h |
| Pooled | 500 | 2 | | 2.0 h |
| Pooled | 550 | 2 | | 2.9 h |
| Pooled | 600 | 1 | 57 of 567 | Over 3 h |

Two and six jobs of the pooled runs were revoked, where 1 of 776 missed its rate before. Their causes were not traced; the overloads that were traced began with an unmeasured
or undermeasured scan. In this simulation a worker starves within one step, and the broker needs ten to measure a job; a real worker has 10 s, and the broker needs 3.

At 600 jobs a day, every site's bookable disk time is taken: 88 disks read, and recalls, outputs and fills write with much of the rest. The reserve for a
host and the headroom take 24% of the disks. Two things would give more. A dataset that is read once is still copied to its job's site, which
costs 3.25 times the disk time of a remote read. And eviction takes second replicas before any last one, however old, so it removes what pooling needs.

The simulation's own profile is flat: rounds 33%, the tape plan 20%, reports 12%, eviction's scan 9%, movers 5%. `--step-factor` takes fewer steps, but
delays every decision as much, and the cost for each file stays.

## Not refused, and still refused

Of 1,500 random jobs on 60 random clusters, no job with a process for each worker was refused that whole shares could place. The 93 others were
reservations or processes with many threads. The broker cannot tell which of their threads reads a file, so all may read one source at once. Their
client would have to choose among the copies.

## The rules at commit 6b7a550a

### Plans

A plan names the site from which each file is read. Files are copied to the job's site while it has space, and are
otherwise read over reserved link bandwidth. With `--site any` the broker picks the site with the earliest start.
A site whose disks the job is expected to exceed counts as starting half a time limit later.

Some jobs would miss their rate over a link. If their data fits the site's cache, they wait for its space, for up to half
of their time limit:

| Job | Needs locally |
| --- | --- |
| One that reads sparsely, or uses the mount on hard disks and is not yet measured | Every file |
| One that runs for less than 600 round trips, with up to ten files a worker | Each worker's first file |

A declared or measured scan waits for as long as other jobs run, if it has tasks or its span on the mount exceeds 250 MB/s a worker.

Any other job does not wait for fills that take over a quarter of its run time, if a link can be booked instead. A running job
gets other sources when one fails or is overbooked, and a job with tasks narrows to what its links carry. Forecasts come from observed transfers, with the configured rates
as ceilings. For 60 s after a backlog, a link is booked at no more than twice what it has carried since.
After a job starves on a link, its observed rate counts for `server_lost_timeout`, doubled with each repetition.

A link shows congestion only under load. So a job's tasks, and readers that move, take a quarter of a link or twice
its present load, and twice as much every 2 s.

### Disks are one pool

A job takes disk time at its own site first, and then at any site that has its files, the archive included, within the links' rates.
Whole shares or tasks move, in the middle of a file if necessary, but only those of a job that has not missed its rate:

| Job | Its readers may move |
| --- | --- |
| Sequential: its measured or declared (`--read-fraction 1`) disk time is under 1.8 times that of a stream | At once |
| A scan through the Python API with `--read-fraction` | At once |
| One that is not yet measured | After it has waited for disk time or fills for half of its time limit, unless its command has starved before |
| One that seeks without `--read-fraction`, or whose link traffic is over 1.8 times its reads, like a mounted scan | Never: it returns to its site as soon as it fits |

After such a wait, a job also reads remotely what its fills have not delivered.

| Event | Result |
| --- | --- |
| A job lacks disk time at a site | Other jobs' readers leave that site, the latest first. So scans and unmeasured jobs run beside their data. |
| It still lacks disk time | It starts or widens with as many readers at each site as fit there. |
| Disks slow down or fail, or a job costs more than it booked | Readers leave the overbooked site. |
| A link congests | Its readers move to other sites, or else to their own, where they use the reserve for a host. |
| The disks at a job's site have the time again | Its readers return, 10 s after their last move at the earliest. |

No move delays the guaranteed start of another job, or goes to a site where a job waits for cache space. `costage status` shows the bytes from each source.

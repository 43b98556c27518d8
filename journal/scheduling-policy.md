# The scheduling policy

`tape-plan.md` replaces the search and the prefetching of this entry.

Problem: in the cluster model, the baseline reached 55% of the bound on seed 1. Its drives were idle for 47 of 150 s,
because admitted jobs pinned second replicas long before they started, and it made 40 mounts of 26 cartridges.

Unless a section says otherwise, figures are the mean fraction of the bound in `python -m benchmarks.scheduling`, with
faults. With 16 seeds, differences below about 1.5 points are noise. Policies were chosen on seeds 1 to 16.

## The final policy, on seeds 101 to 116

Each cell has the fraction of the bound, then the mean p95 and maximum turnaround in seconds. Each variant changes one
thing. The model has no start-up waits, so it overrates remote reads.

| Variant | Tape-bound | Slot-bound | Link-bound | Cache-bound |
| --- | --- | --- | --- | --- |
| The baseline scheduler | 62.1%, 116, 134 | 57.3%, 152, 175 | 33.7%, 247, 296 | 45.9%, 155, 188 |
| **Default** | 66.0%, 110, 126 | 56.6%, 154, 172 | 35.3%, 245, 284 | 52.0%, 141, 166 |
| Greedy backfill, no search | 65.0%, 113, 124 | 56.4%, 153, 175 | 34.6%, 250, 283 | 50.1%, 144, 167 |
| Fill, then run, wherever space allows | 67.1%, 109, 126 | 55.6%, 158, 177 | 34.4%, 255, 290 | 51.4%, 144, 169 |
| Stream remotely wherever links allow | 66.0%, 110, 129 | 57.6%, 152, 168 | 35.8%, 241, 276 | 50.2%, 146, 169 |
| LRU eviction | 64.6%, 114, 129 | 56.3%, 157, 175 | 34.9%, 253, 286 | 50.5%, 146, 171 |
| Headroom 2% instead of 10% | 66.6%, 110, 127 | 57.9%, 151, 171 | 35.4%, 247, 282 | 51.3%, 142, 168 |
| Headroom 25% | 65.8%, 114, 127 | 57.1%, 157, 170 | 34.9%, 248, 288 | 49.9%, 151, 173 |
| No shared mounts | 66.7%, 112, 126 | 56.9%, 152, 173 | 35.2%, 253, 285 | 52.5%, 140, 162 |
| No prefetch on idle drives | 62.6%, 113, 134 | 56.3%, 154, 175 | 34.1%, 247, 294 | 45.3%, 158, 191 |
| No replanning of admitted jobs | 64.0%, 115, 129 | 56.8%, 155, 173 | 35.8%, 246, 279 | 50.4%, 147, 171 |

The gain over the baseline is 4 and 6 points where tape or cache is scarce, and within the noise elsewhere. Most of it
comes from prefetch on idle drives, and the next most from replanning. The search adds 0 to 2 points. It is not free:
the median turnaround is 4 to 8 s longer, and 2 to 6% of the bytes are recalled again after their window, against 0 to 3%.

- Look-ahead eviction shows mainly on tape: with LRU, 8 to 32% of the bytes are recalled again.
- Shared mounts gain nothing here, because they take cache space early. They are kept for drives whose mounts dominate:
  with 2 drives of 60 MB/s they give 52.7% against 48.8% (4 seeds).
- Filling and streaming finish equally early. Filling is preferred because of the start-up waits below.
- Headroom stays at 10%: the model has no bursts, and still gains nothing clear from less.

## What was tried on the way

The first rows are from before the benchmark was rescaled (see `benchmark-scale.md`), so compare only within a row.

| Change | Tape-bound | Decision |
| --- | --- | --- |
| Replan admitted jobs in each round (8 seeds) | 64.2 to 67.9% | Kept. |
| Share every mount up to 10 mount times of reading (8 seeds) | 67.0 to 67.9%; 69.3% with a limit of 3 | A shared mount delays the next job's data. The search now decides for each job and cartridge, starting from 3. |
| Ten times more search, or annealing, from the state at 32 s (8 seeds, no faults, ample cache) | 76.2 to 76.5% predicted | Not kept: plain descent is close to what the search's model allows. |
| No protection for first jobs, and very late deadlines | 61.3 to 61.6% | The protections stay, since they cost nothing measurable. |
| No claims on cache space | 68.9 to 68.7%; link-bound 31.2 to 29.9% | Claims stay. |
| Wait for released space before evicting a queued job's data | 69.0 to 68.9%; slot-bound amplification 1.09 to 1.04 | Kept, for the tape. |
| Short jobs wait up to 0, 1 or 3 run times for local space | 64.2, 62.3, 56.0%, with 56, 33, 27% of jobs reading remotely | 0.4 was chosen: on real processes, remote jobs miss their rate more often. |
| A cost for the time that shared data stays needed, with weights 0, 1.5 and 5 | 60.7, 61.7, 59.8% | Kept at 0.3; the gain is within the noise. |
| Keep space for the fills of a site's next jobs | 61.4 to 61.7%; cache-bound 45.4 to 46.5%, worst seed 37 to 43% | Kept. |
| Prefetch in chunks of about 4 s | 61.3 to 62.2%; cache-bound 45.0 to 47.3% | Kept. On real processes it raised the mounts of seed 2 from about 50 to 65, at the same makespan. |
| Let prefetch ignore claims | cache-bound 47.3 to 39.9% | Dropped: partial datasets fill the cache. |
| Stop sharing mounts when under 20% of the cache is available | 62.2 to 61.0% | Dropped. |
| Prefetch only to sites with a fast link to the job | link-bound, one seed: 327 to 292 s | Kept. |

## Why 80% is out of reach on this workload

The first guess was that a better order would close the gap. It does not: with six times the cache and unlimited links,
the same scheduler reached only 75%.

1. The bound leaves out what no schedule avoids: the failed drive, the job that runs after the last tape read, and jobs
   too large to share a site. With these, the best possible is 87% on average.
2. Seeks, launch overhead, and mounts for jobs that had not arrived yet lead to the 75%.
3. The cache is then the scarcest resource, although the bound does not count it. In mid-run, 50% of the disks hold
   files that the recall window retains, 13% are reserved for recalls under way, 12 to 20% hold older files that waiting
   jobs need, and 10% stay empty because small files spread unevenly. Drives then wait for space, and a mount that
   cannot be extended is repeated later.

Two designs might go further, and neither was built. A job could start before its last file is staged, but a worker may
read any part of its dataset, so that risks starvation. Smaller stripe units for small files would give back most of
the third of the disks that parity takes here, and nothing at real file sizes.

When links are the limit, the bound assumes that all links into a site are full at once. That would take relaying
recalls through other sites, and the search does not model links at all.

## On real processes

Seed 101 with faults, once with each version on each of three idle 8-core virtual machines. The baseline ran the present
workload and server queue size.

| | `baseline` (376f726) | d9fed82 |
| --- | --- | --- |
| Fraction of the bound | 7.0, 5.7, 4.4% | 39.8, 36.5, 32.7% |
| Jobs on-rate, of 60 | 6, 5, 4 | 38, 38, 34 |
| Jobs revoked | 5, 1, 1 | 0, 2, 0 |
| Makespan; the bound's is 101 s | 162, 174, 174 s | 162, 166, 172 s |
| p95 and maximum turnaround | 135 to 141 s, 157 to 170 s | 136 to 149 s, 152 to 166 s |
| A drive's idle time before the last read | 38 to 47 s | 17 to 30 s |
| Its mount time | 21 to 24 s | 25 to 27 s |
| Time after the last read | 12 to 14 s | 20 to 29 s |

The sixfold gain is almost all in jobs staying on rate, and so belongs to the read path. The model's shorter makespan is
not confirmed: the drives finish about 15 s earlier, but a longer tail of jobs takes most of that back.

Of the jobs that read only locally, 80% were on-rate, and of those with remote reads 29%. For two thirds of the jobs
that missed their rate, most of the wait was the first read.

Without faults, the same seed gave 52.9, 46.3 and 39.7%, with 48, 40 and 35 jobs on-rate. Seed 102 with faults and the
exponent 1.4 gave 42.4, 39.0 and 38.4%.

## The rules at commit 6b7a550a

### Order

The queue is sorted by operator priority, then by fair share and age. A user's past use has a half-life of 4 h. A job
without cached data ranks as if it had arrived one time limit later.

While jobs wait for tape and those of a site need more than its cache, the first 24 of each site follow the order of the
read plan instead, within each priority. So jobs that share files run together, and release their space sooner.
Jobs without tasks that need no further recall go first, and the plan favours the jobs that fair share ranks first. A later job may go first within these bounds:

| Job | Protection |
| --- | --- |
| Each site's first that waits to start | It is admitted once all of its files are on order. When they are on disk, no later job starts if its time limit could delay it. |
| The first that finds a site's cache full | It claims the space that is released there. Eight cached jobs may still pin theirs, and any whose files it could not evict. |
| Each site's first by fair share | After 90 mount times as the first, it also precedes the order of the read plan. |
| The first that waits for tape | After 90 mount times without a recall, it requests all of its files. |
| A user's earlier jobs that need tape | Later jobs of that user leave them the recall quota that they need. |
| Every admitted job | No job starts if that would break its start deadline. |

### Tasks

A job with `--files-per-task` pins a window of tasks: two for each worker, or up to 5% of the largest cache. So its
dataset may exceed all caches. Rounds plan only its next 10,000 files: cached ones first, then those of one cartridge for each drive. Its width follows the ready tasks and the free resources. It stays in the queue while it
runs, and gives up slots at the ends of tasks to a job that ranks before it. Its time limit runs in proportion to its width.
If its site's `slots` no longer hold one worker, it queues again once its running tasks have ended.

Any other job starts when all of its files are readable, and releases each slot when that share ends.

### Cache and tape

- Space is reserved before a file is sent to a cache. Transfers that no job needs any more are cancelled.
- A file's last replica is retained until its recall window ends. If it is evicted earlier, its next recall waits for that end.
- Eviction takes, in this order: replicas that no waiting job needs, of which a surplus one counts as four times as old; retained files whose window
  ends within 30 mount times; surplus replicas of waiting jobs; other retained files, if no site has space; last replicas that a
  spool can deliver again; and last
  replicas of later jobs, if they can be recalled sooner than other space is free. Within a kind, the least recently used dataset goes first.
- A job requests all of its recalls at once while the waiting recalls take under a tenth of all caches, and always
  from a library that orders its own reads.
- Otherwise a search chooses the read plan of the first 96 jobs: the mounts, and the order in which the files are used. It simulates
  the drives and each site's cache, link, slots and disks, so that the caches do not fill with parts of datasets.
  Up to 30 s of each drive's reading, within `spool_capacity` less the largest file, may then wait in its spool until 20 s before its use.
- A job that claims a site's space copies its files there as space becomes free. It moves the last replicas of later jobs to other
  sites, if it then fits. If those are full, the sites exchange files.
- A waiting job keeps its retained files, and may run before a job that waits for their space. Parts of datasets get space
  only while an order remains in which all of their jobs fit.
- Another job evicts those files only if their recall window ends within the time that it has waited, or if no job can start
  in an idle cluster. While an agent or a server is unreachable, it first waits for `server_lost_timeout`. An output evicts a waiting job's files only
  after 10 s in which no other site could take a copy.
- Files that are cancelled before their tape read do not count against the recall quota.
- Outputs outrank cached files. A job releases its inputs when its workers have exited, and a site where an output waits
  for pinned space takes no further pins. The readers of some files there move to copies at other sites.

### Limits

The queue holds 20,000 jobs, and 5,000 for one user. A planning round covers the first 24 waiting jobs of each site and 32
others, so far down a long queue the reasons and estimates are old. With over 200 jobs, a new job that can start does not wait for its turn in
the round: it is planned as soon as the first waiting job of its site has a guaranteed start. In a burst of many users' submissions, it does wait.

A job without tasks that must start with remote reads does not probe its link, and can be revoked if the link congested while it was idle.

Each process of a job reads within the rate of one source, and all workers of `reserve()` count as one process. So such a job is refused
if one process needs more than any single site or link gives.

To size a cluster or compare policies, see sizing.

# The steady workload

**Problem.** The main benchmark is bound by tape and cache space. The first user is bound by disk time at the two small sites, and a
change that raises that capacity by 60% in a model gains at most 2% in the main benchmark.

`--scale steady` adds a generator beside the frozen one. A test holds a digest of each scale's workload; those of the earlier
scales are the same at 0f0e256. It was frozen before the scheduler changed, after these choices:

| Choice | Reason |
| --- | --- |
| Cold data is evicted as the run goes | Caches that hold all data would need 170 GB of memory at 1,000 jobs an hour. The warm pool takes half of each cache, and the recall window is 30 s, so that retained files take a small part, as for the first user. |
| A cold dataset lies on two cartridges | On one, the largest cold job needs 65 s of the limit of 81 s on an idle cluster. The first user's cold job takes half of the limit. |
| A scan gets fewer workers instead of repeating | One pass of 5 workers at 10% would take 3 s, and "three run times" would have no single meaning. A task of one file would take 1 s, of which 5% is less than one run of a disk. |
| Sites, patterns and cold jobs come in shuffled rounds | A run has only 40 to 90 jobs. With independent draws, the smaller site's demand would vary by 13% between seeds. |
| All rates of a seed share their jobs | The search then compares rates, and not samples. |
| Three drives with spools of 10 s | Two drives would be 72% busy at 1,080 jobs an hour. Three spools of 30 s do not fit the memory. |

The p95 of 60 jobs is the fourth-slowest job, so one run near the limit can go either way. Report three seeds.

On 32 idle cores, 0f0e256 passes 480 jobs an hour on seed 101: 38 of 40 jobs on rate, and a p95 of 68 s. An XCache run at 360 printed nothing within 640 s and was
stopped; a reduced one completed. Give such a run a `--timeout`, since the default is 2,400 s.

The only run with pooled disks, at 660 jobs an hour, failed: 19 of 55 jobs were on rate, and 10 were unfinished after 420 s. It is inconclusive, because the hypervisor took
5,577 CPU seconds from it, against 97 from the baseline. If a repetition fails too, start with its 28 jobs that read remotely, and the 121 s for which the drives waited for cache space.

XRootD's client followed only one redirect for a missing file, so the peer's third drive writes to the first origin.

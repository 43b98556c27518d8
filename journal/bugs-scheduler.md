# Bugs in the scheduler

| Bug | Found by | Fix |
| --- | --- | --- |
| A job past its time limit kept its pins forever, while another job queued for that cache space. | Reading promise 3 against the code, then a model test. | Overruns are revoked for space too, the fewest that suffice. |
| An overrun was expected to hold its slots for the stop time. A job with a shorter staging time was therefore never admitted, so nothing ever revoked the overrun. | The same. | An overrun is expected to end on demand. |
| A job whose site was cut off just before its launch stayed `running` until its time limit, an hour by default, although it never started. | The same. | It is revoked at its start deadline unless the agent has confirmed the launch. |
| A worker on a link that delivered 75% of its rate was revoked as starved. The link carried 37 MB in the time in which the worker got 22 MB: read-ahead competed with the awaited block. | `test_rate_replacement.py`, on its first run. | In the read path: the awaited part goes first. |
| Unfinished replicas at a destroyed site protected the other copy of each file forever, as the source of a fill. Jobs queued with "0 B pinned, 0 B retained". | The seeded simulator. | Only sites with a server that is not lost count. |
| An abandoned replica kept a site from counting as settled, so a job that could never fit beside outputs was never refused. | The seeded simulator. | Only replicas that have a source count as transfers. |
| Prefetch recalled a job's files to places where they blocked that job; they were evicted after the window and prefetched again, forever. 3 of 200 seeds. | The seeded simulator, before the change landed. | No prefetch for a job above 60% of a cache, or after such an eviction. |
| With a searched order, small jobs were planned before the job that had claimed the cache, and starved it. | A model test, before the change landed. | A claim lasts until its job is admitted. |
| The first queued job waited for an admitted job's deadline, and that job waited because it would delay the first one. The slots stayed idle. | The demo's log, before the change landed. | A job that must wait for admitted jobs is not protected from them. |
| A link that was observed at 0 B/s for one interval gave an admitted job an estimate 8 years ahead, and a later deadline. | The estimate error of the main benchmark. | Fills are expected to get at least the headroom of the configured rate. |
| Without any fault, 1 or 2 of 60 jobs starve and are revoked, with a notice. All read remotely, while another job did too. | The main benchmark, seed 101, in 3 of 3 runs. | Traces showed unbooked mover sends filling a booked link, with requests of 1.4 s; the traced run itself had no revocation. Staging is now paced (`start-up.md`). |
| Files in a mover's spool counted as drive work, so a congested link made idle drives look busy. | Reading the code. | The estimate leaves them out. |
| Drives left cartridges in mid-read and mounted them again: 67 mounts of 30 cartridges. Recalls that waited for evictions were invisible to the dispatcher. | The tape log of the main benchmark. The model deleted instantly. | Each planned mount is bound to a drive, and the model has the latency. |
| A started job displaced a waiting one in the planned order, and the next search crashed the broker. It lasted from 37a7acc to 9f6c9ac. | The cluster model, and 2 of 600 simulator seeds. | Only waiting jobs are permuted. A test now runs the main workload on the model. |
| After a failover, or when a silent site returned, the first round protected no job, so a long job could backfill ahead of the first. | Reading the code, then a model test. | A round that lacks the previous reasons protects the first job that it finds waiting at each site. |
| A user's small jobs kept using the recall quota, so that user's large job waited forever. | Reading promise 3 against the code, then a model test. | Each user's first job that needs tape claims its part of the quota. |
| A brief shortage of cache space gave several jobs all of their recalls at once, which queued 50 s of work on one drive. | A trace of the cluster model, seed 3. | Drives wait while any of them finds space. |
| With working sets of twice the cache, the tape amplification was 1.00 only for the order that the search happened to find; another weight gave 1.10. | The thrash workload in the cluster model, before that change landed. | No job is prefetched into space that earlier jobs need, if its files would outlast their window. |
| A job whose start deadline passed during an outage of the broker was launched afterwards, without a notice. | The history checker on 15 machines. | Every launch checks the deadline, and the job is revoked. |

One test was wrong. It cut a site off in the first second of a worker's life and expected the notice 7 s later, but
starvation is defined over 10 s. It now cuts the site off after 5 s, with the same limit.

# A backlog evicted unread files of waiting jobs

**Found by.** A model that tested the control core.

**Symptom.** Queued jobs waited 24 h for files that nothing had read.

**Cause.** In all 6 failing runs of 12 in the cluster model, `redirect_recalls` placed a cancelled job's spooled files
with an allowance that evicts any unpinned file.

**Fix.** Such files evict only what no job needs, and otherwise stay in the spool, unless they are overdue and no job is
admitted.

**Test.** tests/unit/scheduler/test_stalled_jobs.py.

**Cost.** The spools hold such files for longer.

**Notes.** After that fix, two of six runs on real processes still evicted such files. A trace showed the first two
paths below, and reading the others. An allowance now limits the deferral of waiting jobs' files separately.

- A stall of the broker counted as idleness.
- A pinned replica that had been pending for `server_lost_timeout` evicted any unpinned file.
- Two narrow allowances of one site merged into the widest.
- A pinned file without a destination, and an admitted job's repeated request, evicted any unpinned file.
- A claimant evicted any later job's files if no booking used its site.
- After eight overtakes, the jobs that held the claimed space could not run, so the cluster became idle.

With datasets of up to nearly all caches, 6 of 24 random backlogs in the cluster model still lost such files, without any fault.
tests/unit/scheduler/test_retained_files.py has a case for each cause:

| Cause | Fix |
| --- | --- |
| Claims kept runnable jobs waiting, so the cluster was idle, and the claimant evicted their files. | In an idle cluster, jobs that hold retained files ignore claims. The claimant evicts only after every job has been planned in vain. |
| The caches filled with parts of datasets. | The banker's algorithm decides whether a part gets space. |
| Eviction knew only the first 500 jobs, as of the latest round. | A column counts the waiting jobs' datasets, and each eviction checks it. |
| The job's site was unreachable for a few seconds. | The claimant waits for `server_lost_timeout`. |
| An output needed the space. | The files are first copied to another site. |

So a stream of jobs on retained files can keep a claimant waiting for up to half of their recall window.

**What no fix can cover.** If outputs or lost disks leave less space than the retained files take, or overlapping datasets fit
in no order, some file must go, and a second recall within its window is forbidden. The same holds for a retained file that
no job needs yet (K52): keeping it would only make the present reader wait instead of a possible later one.

Never evicting does not help the waiting job where datasets fit in no order. Without an eviction no job starts before the window ends, and with one
only its victim waits that long.

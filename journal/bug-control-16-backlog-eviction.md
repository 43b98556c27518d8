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

Outputs, a running job that has lost replicas, and the first job of an idle cluster can still evict a waiting job's last
copy. In the last case every job would otherwise wait for the end of the window.

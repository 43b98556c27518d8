# A backlog evicted unread files of waiting jobs

**Found by.** A model that tested the control core.

**Symptom.** Queued jobs waited 24 h for files that nothing had read.

**Cause.** In all 6 failing runs of 12 in the cluster model, `redirect_recalls` placed a cancelled job's spooled files
with an allowance that evicts any unpinned file.

**Fix.** Such files evict only what no job needs, and otherwise stay in the spool, unless they are overdue and no job is
admitted.

**Test.** tests/unit/scheduler/test_stalled_jobs.py.

**Cost.** The spools hold such files for longer.

**Notes.** Outputs, and the first job of an idle cluster, can still evict a waiting job's last copy.

The fix is partial. All 12 model runs now pass, but the original case on real processes still evicted such files in its
one rerun. That path is not traced.

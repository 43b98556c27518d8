# Known faults and misses after the rewrites

## Wrong results and failed reads

- Two tasks that replace one name under `/outputs` by removing it first, or through HTTPS, still complete. The last one wins.
- Detection of workers that overwrite a file of the submit directory is an inference; see [worker results](worker-results.md).
- A running agent that is cut off serves an archive file that was corrected meanwhile.
- A snapshot rollback of a running etcd member, without a reboot, can lose commits while every holder is unreachable.
- An open reader of a replaced output gets `ConflictError`. A fix needs leases for readers.
- A gateway's crash fails a job's requests without deciding the job's state.
- A mount that is short of CPU time under-counts waiting, so its notice can be late or missing.
- Concurrent appends of two tasks through one mount fail their job.
- A job with tasks stays `running` long after its site is destroyed.
- A SIGKILL during a push into the page cache can hang a mount.

## Speed

- The small-file benchmark fell from 61% of the bound to 29 to 38%, on another machine, and one cached reader from 65 to 77% of a
  raw socket to 40 to 54%. The mechanisms of the old read path were deleted on the figures of single jobs, not of both
  benchmarks; the direct reader at least is needed by a target.
- Planning slices have a p99 of 197 ms, and simulated mean turnaround rose from 1,973 to 3,630 s.
- The control plane was not run at the design target after the scheduler's rewrite, and the new write path has had no real
  power loss.
- Each task with `--output` copies the submit directory, which dominates short tasks if that is large.

## What integration taught

- A rebase silently dropped the call that skips occupied job ids. Only the whole cluster suite noticed.
- A test assumed that tasks start in index order. A worker's next task is queued behind its current one, so they do not.

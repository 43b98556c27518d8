# Jobs without a dataset, `costage reserve` and `CostageCluster`

## The problem

Event generation and fits could not be submitted. A reservation for Snakemake needed a Python script, and Dask workers with
a reservation needed an undocumented call that could not scale.

## `--tasks N`

The planner describes a task by its files: a task is ready, in the window or finished if they are.

| Option | Result |
| --- | --- |
| A virtual empty file for each task, sealed everywhere | No change in the decisions, but eviction, reachability and every comparison with `Job.file_ids` would need an exception. Not built. |
| N shares with a joint start | No new code, but 500 tasks would need 500 slots at once. |
| **A decision of its own, on the count of remaining tasks** | Ten lines. Grants, widths, fair share, retries and the agent are those of `files_per_task`. |

The choice has no `--secondary`: a window of only secondary files would count as one reader. Such tasks read at best effort.
Empty `file_ids` used to mean "waits for its dependencies", so `Job.is_resolved` now says that.

## `CostageCluster`

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Scaling | A job for each worker, under `SpecCluster`, as in dask-jobqueue | One job whose width changes needs a new request and a new state in the broker. The jobs share their pins and their tuple of file ids. |
| Removing a worker | Retire it, and let its job complete | A cancellation decides the job's state, and would hide a failed read that coffea has skipped. |
| Errors | `close()` raises, like the end of a reservation's block | A log line lets a script save a partial histogram. |
| Access | A temporary TLS key, in the job's encrypted environment | Dask's default port lets any user of the network run code with the job's token. |

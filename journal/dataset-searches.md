# Searching for a dataset without stopping the broker

**Problem.** A glob over 290,000 archive names held the broker's loop for 2 s.

| Option | Verdict |
| --- | --- |
| The agent resolves the dataset, and sends file ids | Not built. It moves the stall to the loop that answers workers' lookups, and a job with `--after` has no agent at hand when it becomes due. |
| A thread in the broker | Not built. The search is Python, so each of the loop's system calls would wait 5 ms for the GIL. |
| Slices of 250 names on the loop | Chosen. The archive's names change only with the catalog, so a search can pause, and the request is handled again with its result. |

| `control.large_glob` (now part of `control.names save`), one run each on 3 cores of a busy machine | Median save alone | Beside repeated globs | A glob |
| --- | --- | --- | --- |
| Whole searches | 0.224 s | 7.07 s | 1.7 s |
| Slices | 0.221 s | 0.271 s | 3.9 s |

Still on the loop: the patterns of `retry --exclude`, and the work for each match, of
which a glob has at most 300,000. Batches of 1,024 rows instead of 4,096 would shorten the longest slice, but take over 100 queries for a recursive glob.

## A million files

Real datasets have 219,000 files, and the limit was 100,000. `python -m benchmarks.control.large_job` submits one cold job with ten files a
task, while another request is repeated. One run each, on four cores of a loaded machine:

| Files | Code | Submission | 20 tasks | Slowest other request | Broker; agent |
| --- | --- | --- | --- | --- | --- |
| 100,000 | Before | 0.57 s | 4.2 s | 1.1 s | 198; 164 MB |
| 250,000 | The limit raised | 0.99 s | 7.5 s | 2.1 s | 258; 225 MB |
| 1,000,000 | And the agent queries paths in slices | 2.3 s | 17.7 s | 2.4 s | 477; 653 MB |
| 1,000,000 | And it builds the launch record in a thread, with `{files}` | 2.5 s | 16.3 s | 1.8 s | 395; 644 MB |

The wrong guess was that the broker's search made the long stall. Half of it was the agent's launch, at 4 µs a file. The check of `{files}` also
loaded every path, 0.8 s for 250,000, because its quick bound took the whole dataset for one task.

Only a job with tasks may be this large, since its window bounds what is staged and planned at once. Still growing with the files: the broker's
step at submission, and the launch record, which has every path. The next step is to keep file ids there, and to look up a task's paths when it is assigned.
Not measured: the end of such a job, a failover during it, and `retry --exclude`.

## Planning a million files

The window bounded what was staged, but not what was planned: each round made about 100 passes over all files. In the cluster model, with a dataset of ten times the caches:

| Rounds plan | Broker time in 10 s | Longest tick |
| --- | --- | --- |
| All files | 12.1 s | 323 ms |
| The next 10,000 | 1.3 s | 67 ms |

Such a job also filled the look-ahead of the read plan and of eviction, which hid all later jobs. With the whole testbed on one core, `large_job` failed before the change because
the broker answered nothing for 30 s. After it, the submission took 3.8 s and the slowest other request 2.6 s, with 350 MB in the broker and 738 MB in the agent.

Two first versions stalled a job whose dataset was ten times the cache. One kept protecting the files of finished tasks. In the other, a new leader selected tasks without those whose recalls were under way.
The agent's launch record still has every path.

## Outputs

A search of `/outputs` now runs in slices too. A change of any output below the patterns' common literal prefix outdates it, so its result is that of one moment.
An outdated search starts again twice, and then runs without a pause. Patching the result with the changes would need a second implementation of globs and searched directories.

For a glob with 50,000 matches among 100,000 outputs in the control state, 0.52 s of CPU time moved into slices of at most 4 ms. The checks of the matches took 0.54 s, and remain one step.
They depend on the identity and on the jobs' states, so they cannot be kept.

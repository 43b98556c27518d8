# Searching for a dataset without stopping the broker

**Problem.** A glob over 290,000 archive names held the broker's loop for 2 s.

| Option | Verdict |
| --- | --- |
| The agent resolves the dataset, and sends file ids | Not built. It moves the stall to the loop that answers workers' lookups, and a job with `--after` has no agent at hand when it becomes due. |
| A thread in the broker | Not built. The search is Python, so each of the loop's system calls would wait 5 ms for the GIL. |
| Slices of 250 names on the loop | Chosen. The archive's names change only with the catalog, so a search can pause, and the request is handled again with its result. |

| `python -m benchmarks.control.large_glob`, one run each on 3 cores of a busy machine | Median save alone | Beside repeated globs | A glob |
| --- | --- | --- | --- |
| Whole searches | 0.224 s | 7.07 s | 1.7 s |
| Slices | 0.221 s | 0.271 s | 3.9 s |

Still on the loop: searches of `/outputs`, whose names can change between two slices; the patterns of `retry --exclude`; and the work for each match, of
which there are at most 100,000. Batches of 1,024 rows instead of 4,096 would shorten the longest slice, but take over 100 queries for a recursive glob.

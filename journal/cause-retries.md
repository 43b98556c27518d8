# Bugs from running a task again

A retry is right only if the task's earlier effects are gone or harmless. Release 0.3 tracked whose data each shared output held, and moved, refused or trusted it.
Rule 12 of [the task contract](task-contract.md) replaced most of that: a known side effect is never repeated without `--resumable`.

## Shared outputs and checkpoints

A task that resumes and one that starts again send the same appends. The rule was that only the first has read its earlier outputs.

| Wrong guess | Counter-example |
| --- | --- |
| Any open of an earlier output is the use of a checkpoint | `flock rows.lock` opens one, and the row was doubled (R8-8). |
| Only a read is | Scripts test for marker files, or resume from `stat -c %s`. That makes the requests of `test -s rows \|\| echo header > rows` (R8-9). |
| A single task's file is always a checkpoint | Not if the task had finished, or its inputs have changed (R4-5). |
| Only the removal of bytes loses a result | An emptied shared output, and a removed empty one (R4-3). An append of no bytes (T13-1). |
| A replacement by the user lacks the unfinished tasks' data | The user had edited it for another job (R4-4), or removed one line (T8-5). |
| Moving a shared file aside undoes its tasks | Their checkpoints stayed, and the job completed with 0 of 3 rows. Moving those too broke jobs with local checkpoints (T13-4). |
| A record in the job's status is enough | It began at the second writer, and a restore lost it (R2-4 to R2-6). |

Keeping the version from before the job was rejected: it doubles the quota, and fails once another writer appends.

## Exclusions and changed inputs

- Shares are balanced by size, so a replaced input moved files between them while the excluded indexes stayed. A good file was never read.
- After `retry --exclude`, a task resumed after as many files as its checkpoint had rows (T16-2), and outputs for the excluded file stayed in the result (T13-3, R16-1).
  The agent now refuses a lookup of an output from before the exclusion (R18-5). Refusing the `retry` instead needs a scan of all outputs.
- **R21-2 is open**, and caused by that: `uproot.recreate`, h5py and `touch` look a file up before they truncate it. The error names the file, and a wrong result is worse.
- A renamed secondary input keeps its id, so tasks mixed two calibrations (T8-6, T16-1). One missing path skipped the comparison of a repeated `--name` (T16-4),
  and the first fix stalled the broker for 8 s on 100,000 paths.

## Removed results

A retry after the user had removed finished tasks' outputs completed with one of four results (T8-1). That was first dismissed as the user's intent. But a needless
rerun only costs time, so a removal now reopens its tasks. A running job is not failed for one (T10-9): fetching and removing results is the only way to run a job
that exceeds the quota. An output that a waiting `--after` job selects cannot be removed; the first fix missed indirect dependencies.

## Partial results in a selection

A glob must not skip an unfinished job, and a mount never sees the pattern. Release 0.3 listed aliases such as `result.unfinished.root` that refuse to open.
`rm result.*.root` then removed the true file (clients 10), `*/?/count*.txt` and `[12]/0/x` matched no alias (clients 11), and watching which process had listed what
took Python's imports for globs (L8). Inventing true names makes `test -e` lie, and refusing the listing of `/outputs/USER` lets one checkpoint break every search.
The mount now refuses the open itself. A job without any file (K14), without tasks yet (T10-6), or whose file another writer had extended (T13-2) was also taken for finished.

Records of earlier releases lack these fields, and count as any task's (T15-1, T15-4). Taking the task from the directory's name passed its test, but would move a result
that a user had saved by hand (R18-8).

## Launches and logs

An agent with an old disk launched an attempt twice (control 9), and a retry after a restore got the number of an attempt that had already run. Tokens and records now
name the retry's request. Agents forgot their own `scancel`, their orphaned workers, and results past the first 32 MiB. `logs` printed a superseded run, or nothing with
exit status 0; comparing the sites' highest attempts was rejected, because it shows a superseded run once the right one is removed.

# Outputs without guesses

## Problem

Release 0.3 inferred intent on the storage side: from exit codes whether a closed file was whole, from the order of a shell's lookups whether
a glob had skipped a job, and from a task's reads whether it resumed a checkpoint. 24 rows of [open faults](open-faults.md) came from those
inferences, and several were caused by the fix of another. Each inference needed two programs that act alike to be told apart.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How is a repeated append prevented? | The broker marks the tasks of a file that a run has changed and did not create alone, and refuses their rerun. An output also keeps which runs have data in it, and the broker refuses a rerun's append to its own earlier data. | The mark alone: a task that *creates* `rows` with `>>` has no side effect yet, and doubles its rows in the next run. The mark is also lost with a restore, while the runs are in the output's label. |
| Who is marked when task B appends to task A's file? | Both. | Only B: A's rerun would fail late, after its work, and whether a retry is accepted would depend on which task came first. |
| A shared file in the job's directory, with `--resumable` | It stays. | Moving it and running all of its writers again loses the rows of tasks that resume from checkpoints (T13-4). Staying is right for every program that truly resumes. `retry --exclude` is refused while it has an excluded file's rows. |
| Which tasks have started under `--shared-directory`? | All unfinished ones of a launched attempt. | The agent's list is lost with its site, which is when it matters. The cost is a needless `--resumable` if no unfinished task had started. |
| When are bytes equal? | Size and a 64-bit XXH3 of the block hashes, which an upload computes anyway. | The stored Adler-32: `131` and `212` collide, and small counts are just what tasks save. `put` had that bug, and now compares SHA-256. |
| Is an exclusive creation with equal bytes accepted? | On the mount, between tasks of one job, because `cp` uses `O_EXCL`. | Also for Python's `xb`, where the error of `close` is how programs claim work. |
| A killed writer whose shell makes the last close | Complete, as on any file system. A killed *opener* still leaves the file incomplete. | Any killed writer: a pool that terminates a worker which has printed looks the same (T11-6). Telling them apart by the signal's number is a new guess. |
| `flock FILE` on an incomplete lock file | Any empty output opens, and its read is refused. | The program's name. |
| `tail -f` | A reader that has read to the end sees this mount's appends. | The program's name; or appends for all readers, which then no longer keep their version. |
| A signal handler's text write during `close` | `closed` raises `RuntimeError` in the saving thread. Each wrapper of the io module asks it before it buffers. | A scan of the heap for wrappers, which missed frozen objects and `BufferedWriter` (R19-4). |
| An unclosed Python output | Copied to a named file when the warning is issued. | A named spool from the start, which every killed process and gateway would leak. |
| An unsaved append while another client saves (T17-7) | A lookup moves the appended bytes to the end of the latest version, in the same spool. A descriptor that could have read the old version can then only append. | A second spool reversed one thread's rows. A checkpoint at the lookup would let `stat` make another client's version unreadable. |
| Temporary files of a killed download (T17-9) | The next download of that target removes them, unless it sees their process. A download that loses its file starts again. | `O_TMPFILE` and locks, which NFS lacks; one fixed name, which lets a process rename another's partial file into place. |
| A comment in a dump that names columns | Refused if its order differs, whatever its other words. `--columns` names them instead. | A list of labels. |
| A job's record after 400 days | An unfinished job with files returns to the state when its segment expires. | A mark on each output, which needs a change of all of them when the job completes. |

Three things still look at a name, and none decides a result. `ls`, `du` and `tree` get their `stat` from the listing that they have open, since a round trip
for each file would take a minute for 1,000 outputs, and for other programs the cached entry could be stale. The `finally` clause of `ak.to_parquet` counts as its `with`
block. The copy of a file with the sticky bit is recognized by its size, and stays incomplete. Removing the last two would only let more partial files pass.

`cp` still fails with `EEXIST` if another task saves the name between its `stat` and its `open`, as on any file system: the kernel answers that itself.

If a recovery has lost a job's record, its files can be read by name, as before: no task is known to be unfinished.

## What became of the open faults

| Outcome | Rows |
| --- | --- |
| Gone with their cause | R19-4, T17-7, T17-9, header label, T13-4, R20-2, R18-8, R1-3, R12-4, R14-3, T11-6, R6-10, clients 10, R18-7 |
| A stated error | R2-4, T15-1 and R8-9 need `--resumable`; R14-1 raises `RuntimeError` |
| Outside the contract | clients 5, T17-4, R10-2: the last close completes a file. R8-7: outputs outside a job's directory are visible at once. clients 11: a shell's pattern skips a job that has no match. R18-5: a failed run's local files now stay aside, and what a task concludes from the existence or size of an output is its own. |

Two limits of stored data remain. An append to a job's file by another writer under release 0.1 or 0.2 left no record of the job, and a user's update under
those releases is attributed to a task only inside that task's directory.

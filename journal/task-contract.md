# A task's local files as a transaction

## Problem

Release 0.3 traced every write of a task with seccomp, and guessed from names and delays which files were results. Of 37 ordinary job
scripts, 12 failed. One completed with 17,200 to 30,700 events instead of 7,500, because tasks shared `$TMPDIR`. Sixteen rows of
`open-faults.md` came from that mechanism, and half of them from fixes of the others.

Now each task runs in a private copy, and its changes are a difference. `docs/tasks.md` has the rules.

## Returning files exactly once

There are two commits: the renames in the submit directory, and the broker's record. A job must not complete before its files are
back, or an `--after` job would miss them. So the renames come first, and a crash can leave returned files of a task that runs again.

| Option | Verdict |
| --- | --- |
| The rerun finds the local commit, skips the command and reports success | Rejected. Its standard output and direct outputs belong to the earlier attempt and have moved aside, and the broker also reruns tasks on purpose. |
| Return everything at the job's end | Rejected. No process is certain to run last, and a failed job would return nothing. |
| A lease from the agent, as in 0.3 | Rejected. It needs the agent's directory and clocks in step, and stops work in an outage. |
| **The rerun withdraws what its task has returned** | Chosen. It needs only the submit directory's file system. |

The ledger is an undo log under `flock`. Undo beats redo here, because a rename that can never succeed (a read-only subdirectory) would block
every later task. Each move records its inode, so undoing needs no guess about which renames were made. A `Start` record with the attempt
fences the runs of a cut-off site.

The ledger stays after a job that returned files, at about 200 bytes a file. No supervisor can know that the broker has recorded the last
task, and without the ledger a rerun would take its own rows for an older file and append to them.

A retry takes a new copy, so that a corrected script counts, but undoes the job's own changes in it. Otherwise task 1 would start from task
0's `rows`, and `costage-JOB/*/rows` would hold them twice. An automatic requeue keeps the first copy.

A replaced file always moves to `costage-JOB.before/`, also with one writer: a second writer or a withdrawal may yet need it.

## Smaller decisions

- **Bytecode.** `PYTHONPYCACHEPREFIX` was the plan, but it also hides the bytecode of installed packages. Importing numpy, uproot and costage took
  2.2 to 2.9 CPU s with an empty prefix, against 1.4 to 1.9 s without it or with `PYTHONDONTWRITEBYTECODE`, which we set instead (three runs each).
- **Arguments with `--output`.** Pointing every path at the copy would drop the results of `--out $PWD/results`. Only copied files with data, and matches, are
  translated. A program that appends to a non-empty file by its absolute path now gets the notice about dropped files.
- **Neighbors.** 0.3 mirrored the parent only if some text contained `../`, which misses `Path(__file__).parent.parent`. Three levels are now always mirrored.
- **Linked files.** A change of size or time fails a task, also if the task made it, since nothing tells who wrote. So a job that overwrites large
  results of an earlier job in place fails with that reason. A file that the job's own return has replaced is exempt, or a rerun of any analysis that
  unlinks first, as ROOT does, would fail. A missing original is no change: the site may not share the directory, and a reader gets `ENOENT`.
  The first version failed every task, so one growing log or database in the directory failed jobs that never opened it: two of our own tests did. Each link now
  starts with the access time 0, which the kernel sets when anything follows or reads it, and an unused link is exempt. A probe link tells whether the file system
  does that; otherwise every link counts as used. A read through a read-only bind mount of the copy sets no access time, and is missed.
- **`{file}` runs with `--output`** still fail on an overwrite, because an output has one name. Without `--output`, each run's changed files are copied, since the next run
  may truncate them. `printf 1 > h; printf 12 > h` looks like an append, so the last 64 small files get a private mapping, which a truncation discards.
- **Snapshots** are encrypted with a key derived from their content, and the key is kept in the encrypted environment. A random key would store
  the same directory once for each of a thousand submissions.

## Cost

`python -m benchmarks.task_directories`, on four cores of a loaded machine with ext4.

| Case | Result |
| --- | --- |
| `tar x` of 20,000 files in a task, against its plain 0.69 to 0.77 s | 0.83 to 1.01 times, in five runs |
| That whole job, with its launch, `syncfs` and 20,000 renames | 2.2 to 2.5 s |
| 400 tasks on four workers, each with one small file: `--shared-directory`; returned; `--output` | 2.0 s; 5.3 to 5.9 s; 11.6 to 12.3 s |

A return costs about 9 ms of the job's ledger lock, for its `fsync` calls, so a job returns at most about 100 tasks a second. Group commit would lift that.

Always mirroring the neighbors first cost 42 ms a task instead of 8 ms, with 2,000 of them. A mirror now gets the time 0, and is scanned only if that has changed: 10 ms.
A content check for coarse timestamps at first also ran between `{file}` runs, where the watch on copied matches took it for the task's read.

## The faults of 0.3

| Outcome | Faults |
| --- | --- |
| Gone | local 1, local 3, local 4, local 5, R12-1, R12-3, R13-3 to R13-6, R17-3, R17-4, R17-6, R17-8; K9 inside the copy |
| A stated error | local 2: `touch -m` on a copied match cannot be told from a write of equal bytes, so both fail the task |
| Outside the contract | K9 through a link or a daemon; K10, a path that the program computes; R8-6, a copied file that the task renames to an output and changes |
| Still open | R17-5 and R17-7, the sender of a signal |

## The rules at commit 6b7a550a

### The working directory

Each task runs in a private copy of the submit directory, with an empty `$TMPDIR` of its own.

| Option | The copy is taken | A successful task's changes |
| --- | --- | --- |
| None | At the launch, and again at a `retry`. The site must share the directory. | Return to the submit directory, exactly once. |
| `--output GLOB` | At submission. It is stored encrypted, and above 24 kB counts against your quota. | The matches are saved under `/outputs/USER/JOB/INDEX/`. A notice names the other files, which are dropped. |
| `--optional-output GLOB` | Likewise | Likewise, but the pattern may match nothing. |
| `--shared-directory` | Never: tasks run in the submit directory, as under Slurm, and can share a log, a lock or a database. | Stay as they are written. A task that has started runs again only with `--resumable`. |

| In the submit directory | In the copy |
| --- | --- |
| Up to 1,000 files and 50 MB: first those that the command names, then code, then other files of up to 5 MB | Copied |
| Files past these limits | A link. **If the original changes, tasks that use the link fail** as `input_changed`; on NFS or with `noatime`, all do. Remove large results before a job that overwrites them. |
| The largest directories, if all have over 1,000 entries together; hidden ones, virtual environments, mount points, links that lead outside, and neighbors up to `../../../` | A link |
| A path that `--output` gives without wildcards, or a file past the limits that matches `--output` | Omitted |

Paths into the submit directory in the command's arguments, `PATH`, `PYTHONPATH`, `LD_LIBRARY_PATH` and `ROOT_INCLUDE_PATH` point at the
copy. With `--output`, an argument does so only for a copied file with data, or a match. `$COSTAGE_SUBMIT_DIRECTORY` is the original.
**costage neither tracks nor undoes what a task writes through a link or by any other path.** Python writes no bytecode unless you set `PYTHONPYCACHEPREFIX`.

### Background processes

Processes that outlast a successful command get 30 s, and are then killed with a notice. A file that they had open for writing
returns with the suffix `.incomplete`, and fails the task if it matches `--output`. The task also fails if one of them still uses the job's
mount or has read through the library, if the kernel hides its open files (setuid, `ssh-agent`), or if a signal kills one. Exempt are SIGPIPE, the command's own `kill`, and SIGTERM, SIGINT or SIGHUP
in the first second. Their exit statuses are not checked: use `wait $!`.

### Side effects

costage never repeats a side effect that it knows of. These need `--resumable`, at `submit` or `retry`:

| A task has | Without `--resumable` |
| --- | --- |
| Started under `--shared-directory` | It does not run again: `retry` is refused, and a requeue fails the job as `not_resumable`. |
| Appended to or updated an output that another task or run, or you, had created; or another task has done so to its own | The same. |
| Created an output outside its job's directory | Its next run may read or replace that output, and fails if it appends to it or updates it. |

A replacement is no update, even if it is made from the old content: a rerun repeats the edit of `sed -i`.

`--resumable` says that a task continues where its earlier run stopped, or that you have undone that run. A file that several tasks have written then stays,
also in the job's directory. Keep the data of a task beside its checkpoint, because its other files in the job's directory still move.
A task that has lost a file to `retry --exclude` can neither read nor extend its earlier outputs: remove or replace them.

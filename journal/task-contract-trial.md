# An independent trial of the task contract

A model that had written none of it ran about 60 job scripts on one testbed, and read the code that returns files.

## Wrong answers that it fixed

Each has a test that failed before its fix.

| Trigger | Effect | Fix |
| --- | --- | --- |
| Two jobs run in one directory, and their tasks write `h` | `costage-5/0/h` had job 6's result, and `costage-6/0/h` was missing. A ledger took whatever had the name for its own file. | A version is identified by its inode and time, and is fetched from another job's `.before` directory. One lock serializes the moves of a user's jobs. |
| Each task replaces a linked file: `cat big rows > new; mv new big` | Later tasks started from an earlier task's version, so its rows were doubled. The job's own changes were exempt from rule 2. | Copies reach the file through a link of the job, which follows the original to `.before`. The exemption is gone. |
| A file vanishes while the snapshot is taken | It became an unchecked link, through which all tasks wrote one file. Eight concurrent jobs lost 2 of 480 versions. | It is omitted. |
| The submit directory or a sibling, such as an earlier `costage-JOB`, has about 1,000 entries | Even a small `results/` became a link, and tasks overwrote each other in it. | The smallest directories are copied first, and the top level does not count. |
| `retry --exclude` removes the only unfinished task, whose supervisor died in its commit (local 6) | Its files stayed. | The agent reports such an attempt like one with unseen workers, so the exclusion reruns the other tasks, which withdraw them. |
| `retry --exclude` under `--shared-directory`, after an agent has lost its records | The finished tasks ran again, and repeated their appends. | They do not: that rerun only serves the ledger. |
| The user removes or overwrites a returned file, and another task then writes its path | The notice claimed every version, or the user's file became one. | A notice names the missing version. The task does not run again, which stays open. |

A subdirectory with one large file was already a real directory with one link.

Rejected options:

- **A hard link to each returned file**, kept until the job ends, would survive removals. It holds the space of a failed job's deleted results, and `gzip` refuses such a file.
- **A hard link as the target of a linked file** changes its real path, which breaks `$ORIGIN` and `readlink -f`.
- **Failing every task after a linked file's replacement** would fail each rerun of a ROOT analysis whose old result exceeds 5 MB.
- **A link for each entry of an oversized directory** costs a walk of all entries in each task, and fails a job that overwrites thousands of its earlier results in place.
- **Copying hidden directories.** `git describe --dirty` rewrites `.git/index`, which rule 5 would then move out of the repository.
- **Treating every lost supervisor as unseen** would rerun a thousand finished tasks at an exclusion, because one machine failed earlier.

## The remaining heuristics

All four stay, although the first three break the contract's rule against names and guesses.

| Heuristic | Worst error | Without it |
| --- | --- | --- |
| `ls`, `du` and `tree` get `stat` from their open listing | A program of that name sees the metadata of the listing's start | A round trip for each file |
| The `finally` clause of `ak.to_parquet` discards | None: an exception is leaving the `with` block | A partial file is saved as complete |
| A file with the size of its writer's sticky input is an incomplete copy | A complete file is refused, with an error | A partial file passes for whole |
| An unused link, by its access time, is exempt from rule 2 | A wrong answer through a read-only bind mount | Any growing file above 5 MB fails every job in its directory |

The original's access time would catch some of those reads, but none if the container mounts it read-only too, and `tail -f` of a log would fail tasks.

## Faults under load

Streams of jobs summed eight files, with returned files, a linked file that each task replaces, two jobs in one directory, `{file}`, `--output`, and appends on the mount.
A driver retried each job, and compared its files and standard output with totals computed from the inputs. Every 2 to 7 s, it killed or paused a
supervisor, restarted the agent or all brokers, or cut the site off for up to 45 s.

| Run | Faults drawn | Jobs | With a second attempt | Wrong |
| --- | --- | --- | --- | --- |
| After the first four fixes, 12 minutes | 73 | 313 | 44 | 0 |
| After all fixes, 7 minutes, also with `--resumable` | 56 | 260 | 31 | 0 |

In the second run, 4 jobs that had appended to a shared output were refused a rerun, as rule 12 requires, and had no doubled row.
Four jobs whose program ignores read errors were starved for 26 s, under each `--on-revoke` policy. All had the right checksums once.

# Reported finds that are still open

Models that tested the unchanged programs reported these, and each control passed. [Open faults](open-faults.md) names their tests.
A find with a partial fix, or with rejected options, is in the `cause-*.md` entry for its cause.

## R1-3 and R1-4: regressions of the mount's fixes

Each showed in 2 of 2 runs at 883336d, without a fault, and not at f949805. The causes are from reading the code.

| Id | Steps and result | Cause | Possible fix |
| --- | --- | --- | --- |
| R1-3 | `{ cat a; if cmp -s a b; then echo equal; fi; } > out` leaves `out` incomplete. | `classify_close` counts each failed process that inherited the descriptor, and the shell closes it before its own exit. | Count only signals, which reopens clients 4. |
| R1-4 | A writer's `chmod` of `st_mode` plus group bits leaves its output incomplete. | `stat` shows the sticky bit during the write, and `mark_incomplete` stores it. | Hide the bit from the file's writers. |

## R2-4: a retry repeats the first append to a shared file

- **Promise.** A completed job has each task's output once.
- **Steps.** Two tasks append a row to a new file outside the job's directory. Cancel after the first append, and retry.
- **Result.** The job completes with the first row twice, in 2 of 2 runs. A cancellation after the second append gives each row once.
- **Cause.** `record_shared_file` records a file only at its second writer. Until then it looks like a checkpoint, which must stay.
- **Fix.** None was tried. The job could fail when a second task appends to a file that has data of a superseded run.

## R2-5: an append to an older file prevents the undoing of all others

- **Promise.** A shared file that holds only the job's data moves aside before one of its tasks runs again.
- **Steps.** Two tasks append to a new result and to an existing log, both outside the job's directory. The second then fails. Retry.
- **Result.** The job completes with the second row twice, and without a warning, in 2 of 2 runs. With a new log, each row is there once.
- **Cause.** `_add_appends` drops the job's whole `appended_paths` for one such file, and a retry does not check `may_repeat_appends`.
- **Fix.** None was tried.

## R2-6: a retry after a restore doubles shared appends

- **Promise.** A completed job has each task's output once, also after a restore.
- **Steps.** Back up while a job runs. Its tasks append to a file outside its directory, and it completes. Restore, and retry.
- **Result.** The job completes with each row twice, in 2 of 2 runs. A file in the job's directory has each row once.
- **Cause.** The restore loses `appended_paths`, and `_couple_restored_tasks` scans only the job's directory.
- **Fix.** None was tried. A restore could take the records of shared files from the present state.

## T5-8: a retried task overwrites a finished task's file

- **Promise.** A job fails if workers on one machine replace the same file of the submit directory.
- **Steps.** Without `--output`, two tasks write `result.txt`. The second fails before its write, and the job is retried.
- **Result.** The job completes, and the file has 2 of 4 inputs, in 2 of 2 runs. With both writes in one attempt, it fails as it should.
- **Cause.** `CollisionWatcher` lives for one attempt, and `_fail_colliding_shares` needs two results of one attempt.
- **Fix.** None was tried.

## T6-4: a corrupt attempt store stops its agent

- **Promise.** Corrupt local state is detected and rebuilt.
- **Steps.** Kill an agent, zero the first 4 KiB of `attempts-v1.sqlite` and of its `-wal` file, and start it.
- **Result.** It exits with `sqlite3.DatabaseError` at each start, in 2 of 2 runs. The message does not name the file. With the files
  removed, it starts.
- **Cause.** `AttemptStore` handles no corruption, although `is_new` already makes an empty database safe.
- **Fix.** None was tried.

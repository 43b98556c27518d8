# Reported finds that are still open

Models that tested the unchanged programs reported these, and each control passed. [Open faults](open-faults.md) names their tests.
A find with a partial fix, or with rejected options, has its own `bug-*.md` entry.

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

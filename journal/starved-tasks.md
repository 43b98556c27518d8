# The task is the unit of starvation

**Problem.** At full size, 7 of 20 jobs were revoked whole. Four had run for minutes, mostly from local files, when one task read over a
link at 25% of its rate.

| Option | Verdict |
| --- | --- |
| Queue every starved job again, as `--on-revoke requeue` does | It kills the 20 to 60 healthy tasks that run beside the starved one. |
| Run the task again in the same attempt | Outputs, logs and tokens tell runs apart by attempt, so each would need a run number. |
| Stop the task, and treat it as lost | Chosen. The path for tasks of a lost machine already runs them in the next attempt. The cost is a tail of one launch and one task. |

- The meter signals the task's processes itself. A reaper that gets SIGTERM refuses all later commands.
- The worker's meter restarts with its next task. Otherwise that task would inherit a window that is already starved.
- Narrowing is in the broker. In the agent it would report fewer held workers and then widen within the same grant, onto slots that the broker had given away.
- The limit for giving up counts starved against finished tasks, and not consecutive starvations, because a restarted agent receives all notices at once.
- A stopped task counts as exited, so its files left the window and were the first to be evicted. In a full cache the next attempt then waited for the
  recall window. They now rank as files of a waiting job. Tasks that are lost with their machine still lack this protection.
- The main benchmark reads only the logs of the runs that count, so a stopped task's waiting is missing from its job's figure. It shows in the makespan.

## A measured rate is no new contract

A worker's `rate_reduced` notice used to lower the booking for good: 24 s of small opens cut 50 MB/s to 1 kB/s, and another job got the
link. Restoring the rate on demand would need that bandwidth back from a job that was admitted meanwhile. So the booking now stays whole. The
cost is reserved bandwidth that a random reader never uses; servers lend it to unreserved readers. The broker's own `disk_time` notice, for a job that exceeds its
site, had the same flaw. It now lowers only the rate against which starvation is judged, and that does not rise again within the attempt.

`--on-revoke continue` committed a plan with the rate 0 and its old `source_rates`, and an agent divided by that rate. Both now change in one record.

The notice at the end of a short job needs 10 s of reading and a fault as the cause. Below that, any `cat` of a small file would get one.

## The rules at commit 6b7a550a

In a job of several tasks or shares, a starved one gets a `task_revoked` notice. Its reads raise `ReservationRevokedError`, and it gets
SIGTERM 2 s later, or at once on the mount. The others continue. A job with `--files-per-task` has one worker fewer for each such
task, until none has starved for 60 s. When the others have ended, the job queues again as `tasks_lost`, for the starved tasks.
A job without tasks keeps its pinned dataset for that attempt.

`--on-revoke` applies to the whole job, which is revoked only in these cases:

- No task of the attempt has finished when it ends, or all of them have starved.
- With `--files-per-task`, the starved tasks outnumber the finished ones by `--workers` plus 2.
- The task outlives its grace period, as on a hung mount, or it starved at a gateway.

With `--on-revoke continue` no task is stopped, and the job continues at best effort.

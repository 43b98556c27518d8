# Attempts, tasks and partial results

## The problem

Directed scenarios on 8d81a88 gave wrong results with exit status 0 (A2, A15, A16, A22, A23, A32, C9). They had two causes.
Nothing tied a request or a file to one run of one task, and nothing recorded that a task had finished except the
agent's list of failures, which a revocation discarded. On that release, `tests/cluster/test_attempts.py` shows 10 of 10
ways to select a running job's outputs succeeding, 5 of 5 ways to read an incomplete file, and 5 of 5 general requests
with a reservation's token after the user's 3 s token had expired.

## Publishing a task's outputs

| Option | Result |
| --- | --- |
| Keep the uploads open, and send all commits in one request | Rejected on paper. A small output's generation expires after 60 s, and an open upload is not repaired. |
| Save under a hidden directory, and rename | Needs no change to uploads. But each file leaves a tombstone, unfinished files show in listings, and a restore would recover published files under their hidden names. |
| **A staged upload: sealed and repaired like an output, without a name** | Chosen. `FinishTask` names the files and sets the task's bit in one delta. The end of the attempt aborts what remains. It costs one more round trip to the broker a task. |

A task without `--output` sends nothing: its agent reads the result file and reports a bitmap. So a supervisor still
imports no client, and needs no broker to exit. Such a bit is provisional until the attempt's final report, because the
agent may then find that the workers overwrote one file.

## Tokens

A list of revoked tokens would need storage and expiry. The state already says which attempt runs, so the broker and the
agents compare the token with it. A first design let a cancelled job save during its grace period. That lets an ended
attempt overwrite what the user saved after `cancel` returned, so the token now ends at the commit of the final state.

Limiting a reservation's token to its dataset from the start would break Dask workers that write results with
`storage_options`. Limiting its lifetime would end long reservations with the user's token. So it has two expiry times.

## Partial results

Refusing to open each file of an unfinished job is the only rule that no glob can evade. It contradicts the promise that
a saved file is readable from its acknowledgement. The claim that a result is whole is made by a listing, so the listing
is refused. The first fsspec design refused in `ls` only; since `glob` walks directories that cannot match, one failed job
would have refused every glob below `/outputs/USER`. It now collects the marks and checks the matches.

## Overruns

Completing a job whose tasks had all exited fixed A23 only if the save ended within the grace period. So the clock also
stops while the site is silent or a save waits. These credits are in the broker's memory; a new leader instead allows
60 s, or the time limit if that is shorter, since it cannot know how long the outage delayed a save.

## A wrong guess

The uploader first took the task index from `COSTAGE_WORKER_INDEX`. A job's mount serves all workers and has the first
one's index, so files of a failed task stayed in place. The directory now decides, and the mount identifies its caller.

# Bugs in which a job waited for ever, or got no notice

## Retained files (control 16, K52)

A file may be recalled once in its window, so evicting its last copy makes its readers wait for a day. The first fix closed one path, and two of six real runs still lost files.
A stalled broker counted as idleness, narrow allowances merged into the widest, and pinned files without a destination evicted anything. With those closed, 6 of 24 random
backlogs in the model failed without any fault:

| Cause | Fix |
| --- | --- |
| Claims kept runnable jobs waiting, so the claimant evicted their files | In an idle cluster, jobs that hold retained files ignore claims |
| The caches filled with parts of datasets | The banker's algorithm decides whether a part gets space |
| Eviction knew only the first 500 jobs | A column counts all waiting jobs' datasets |
| The job's site was unreachable for seconds | The claimant waits for `server_lost_timeout` |
| An output needed the space | The files are first copied to another site |

**This stays open** if outputs or lost disks leave less space than the retained files take, or if overlapping datasets fit in no order. Without an eviction no job starts before
the window ends, and with one only its victim waits. The opposite mistakes also happened: a cold read waited for a day in an idle cluster (control 12), and one deferred recall
kept the cluster from ever being idle (T7-3).

## States with no way out

A task job kept all slots after a failover (control 6), or ran with no worker at a closed site (operator 18) or after the loss of a supervisor (physicist 1). A cancelled job kept
its booking at a lost site (control 8) and its recall charge (control 13). A wide cold job starved behind small ones (control 17). The first of nine overlapping jobs started after 58% of all
data (K56); a price on the time until any job ends gave 43%, and doubling the weight of the mean changed nothing.

An outage refused acknowledged jobs (control 7). Waiting for every lost server left ten simulations unfinished, and waiting for any silent site one, so only the job's own site counts.
An outage also set a job's rate to zero for good, and a worker at that rate never starves.

## Notices

A launch that no agent confirmed gave none (control 11), a requeue erased them (control 14), and a revoked reservation began a second attempt and ended as completed (history 8).
A sparse job was admitted and then revoked, so its first measurement now lowers its rate with a notice (K38).

A worker that waited 9.1 s and caught up at once got none, because only windows that began at a sample were checked. Exact arrival times would need a log of every read, and a
tolerance in the checker would weaken the promise. Each check now covers all windows between two samples, so a worker can be revoked at up to 51.3% of its rate, or 54% in its first window.

## Checks that hid bugs

Three tests had been loosened (K57, K62, K63): one ignored a copy without any fault, two set failover delays to 20 s, and one accepted any final state. The history checker also
reported a legitimate retry as a changed final state (K18).

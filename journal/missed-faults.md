# What the random checks missed

## Problem

10,000 simulator seeds and 30 minutes of faults on 15 machines found nothing in 8d81a88. Directed scenarios then found 40
ways to lose data or report a wrong result (A1 to A40). More seeds would not have helped. In each case the load could not
reach the fault, the model left it out, or a rule permitted it, because the rules had been written from the system's own
"Limit" rows instead of the promises.

| Faults | Why the simulator missed them | Why the history checker missed them |
| --- | --- | --- |
| Late requests (A1) | Clients called the brokers directly, so no agent held a copy. Removals were only counted, so a refused one excused a later loss. | A failed change could take effect at any later time, also one that was refused. |
| Abandoned writers (A3) | No rule ordered two commits. | Every writer waited for ever, and the same rule applied. |
| Failed disks (A4) | Write errors always ended, and the cluster was judged afterwards. | The same, and there was no read error. |
| A site's rollback (A10) | etcd was one log that could not be wrong. | One process was rolled back at a time. A10 needs three faults in one order. |
| Restores (A8, A9) | Not modelled. | Never run. |
| One cut link (A30) | It was injected, but a copy counted as reachable only directly. | The same. Most cuts were also shorter than the 30 s that a read may wait. |
| Job results (A12, A15, A16) | One worker wrote one fixed name, so a retry hid the earlier attempt. | Outputs had fixed names and did not depend on the inputs. No job was retried. |

## What was added

The simulator's additions ran on a copy of the release's simulator. The history checker ran over the release's source,
without the options that it lacks. Each count is from one run.

| Addition | Simulator on 8d81a88: failed seeds | History on 8d81a88 | Planted defect |
| --- | --- | --- | --- |
| A refused removal or rename is delivered again after a save | 24 of 24 | 4 `missing_output` | Removals skip the request guard |
| A writer gives up, and another saves the name | 21 of 21 | 2 `late_change` | A commit names no subject; the gateway ignores its caller |
| Disks fail for good | 16 of 18 ([redundancy](redundancy.md)) | 25 `not_rebuilt` (ENOSPC) | Write errors are not reported |
| A site is rolled back while the only current one is down | 21 of 22 | 19 `stale_output`, 82 `lost_job` | An old disk counts as confirmed |
| A restore, with late servers | 2 of 13 | 18 `missing_output` | The search skips late servers; no labels |
| One link stays cut | 1 of 15, before the fault got its own reader | 8 `delayed_read` | No forwarder |
| A job's outputs follow from its inputs | 3 of 20 | 5 `wrong_result` | Earlier attempts' files stay |

After incomplete outputs came to be refused, the history passed only because every reader asked for them. Readers with
default settings now try too: the release gave 23 `unrequested_incomplete_output`.

| Choice | Rejected |
| --- | --- |
| Disk errors come from wrappers around a block server's system calls. | Modelled hard disks need root, and exist neither in the release nor on separate hosts. `full-disk` gives EFBIG and no read error. |
| Restores follow the load, so the right answer is exact: every name as before. | Under load, a restore rightly forgets jobs, and nearly every rule would need an exception. |
| Faults that need an order bring their own steps. | Independent draws almost never produce that order. |

## Bugs that the additions found after the fixes

| Bug | Found by | Fix |
| --- | --- | --- |
| **Lost output.** Both replicas moved after the backup, to servers that answered late. The old replicas' tombstones removed the name, and the upload's record then kept the search from adopting the new ones. | Reading the code for the next two | A replica created after the backup proves that the output was alive. |
| An output kept its `recovered-` name when the previous version's tombstone was on a late server. | 3 of 215 seeds | The search gives it the name once that is free. |
| Removed outputs came back, and their reads blocked, when one of their sites had been erased with its tombstones. | A history with 12 disks a site | One tombstone and no data anywhere removes the name. |
| An output that was removed during the search came back from a late server, if repairs had replaced all its replicas. | An intermittent failure of `test_restore.py` | Every removal during a recovery is recorded, whatever the replicas' generations. |
| A job that did not fit beside the saved outputs stayed queued forever once a drained server had been switched off. | 2 of 600 seeds | A lost server no longer counts as a drain in progress, so the job is refused. |
| A corrected checksum in a row without a cartridge dropped the file's tape position, so reads blocked. | Restoring a case that a changed test had dropped | The position is kept. |

## Wrong guesses

- The first history with paused agents did not reproduce A1. A request enters a paused agent only over an open connection, and the
  client's other threads seem to have used those first. That step now has its own process.
- The gateway's planted defect went unnoticed twice: only the first write after the cut was committed late, and no other followed
  it. The cut now starts just before a write that has successors.
- The first rule for cut links reported none of eight reads that blocked for up to 54 s: it ignored copies that were
  completed after any fault had begun.
- The slow-server test in `test_waiting.py` had been changed from 10% to 5% after a failure, which looked like a hidden fault. At 10%
  the servers give 30 MB/s, above the threshold of 25 MB/s for a worker that is left alone, and a slow start of each process
  counts as not waiting. So that test could demand a revocation that is not due. A new test at 10% judges workers by their own
  timing; it and the original passed, once each. The first failure was not reproduced.

## Not covered

- The simulator models forwarding, and runs only the choice of the forwarder and the vote's decision from the source. No agent
  runs during its restore.
- If a broker fails over during the search, an output that awaits its name keeps the `recovered-` one.

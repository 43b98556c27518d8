# Histories after the rewrites

The rewritten write path had never had a real power loss, and no history with several disks a host had been clean. A model
that wrote none of that code ran the [history checker](history-checker.md), and read each change.

## What the load gained

Files and outputs up to `--file-size`, concurrent appends, task jobs on the mount, and a check of each job's standard output.
After a power loss, a repeated recall may cover only the bytes that were not yet fsynced.

## Bugs

| Bug | Found by |
| --- | --- |
| **Lost output.** A writer was killed inside `open` on the mount. Its handle ended without a FLUSH, like a shared mapping's, so an empty, incomplete version replaced the saved one. | `unwritten_output`, seed 206 |
| A restarted mover trusted spooled blocks that its predecessor had not fsynced. A power loss then cost a second recall. | `repeated_recall`, 15 machines, seed 301 |
| A restore copied every cached file of an unknown layout and freed nothing, so the disks filled and it never ended. | `missing_output`, seed 211 |
| A backup or a restore failed when etcd compacted during it. | Seed 204, with low thresholds |
| A retry counted appends to a shared file twice, and a task could rename another's output. | Directed scenarios |
| An `--output` file that linked to a scratch file was saved while the next task changed it. | A directed scenario |
| An output that stayed open during a key rotation became unreadable. Leases and rotations were written at the same time. | A directed scenario |
| A power loss could drop the markers of completed tasks, so their logs counted as missing. | Reading the code |
| Saves waited for ever for space that their own jobs pinned. | The simulator |

[The limits of the guarantees](limit-rows.md) held five more.

## False reports

| Report | Cause | Correction |
| --- | --- | --- |
| An HTTPS read failed | A site's rollback kills its gateway. | That fault counts as the gateway's crash. |
| A read of 1.1 GB was delayed | It needs time to transfer. | 30 s for each 250 MB was too wide. It gets 30 s and its transfer time, at most 5 s. |
| A version was not collected | A reader that turns to another agent leaves its lease at the first, for 300 s. | The audit waits that long. A read that a fault prolonged or killed excuses its version meanwhile. |
| `recovered-` names after a restore | They were uploads of appends that had lost a race. | Their content must be earlier lines and one more. |
| A job failed without a fault | It was told to fail once. | That failure has its own exit status. |

## The planted defects

The partition of `abandoned-writers` had been moved from 3 s to 13 s, with no second reader. Kept: that changes only when the
experiment's fault begins, and no rule. With it the defect is caught, and the same faults without the defect give no violation.

`restores` was missed twice, because it had lost nothing: the reachable servers sufficed. It now skips a further server.

## Runs

| Run | Result |
| --- | --- |
| 15 machines, 10 min, seed 301: 43 power losses, 13 GB saved | One repeated recall, and 11 failed reads of replaced outputs, before leases existed |
| 15 machines, 30 min, seed 302, commit 05011e4: 181 power losses, 88 GB read, 35 GB in 13,763 acknowledged writes, 483 jobs | **Not clean:** the final restore brought back 271 removed names, [whose reads block](open-faults.md). It kept all 2,776 real outputs. The blocked reads stopped the audit after 735 of them. |
| Testbed, 5 min, three disks a host, seeds 211 and 214, commit bdb854e | No violation |
| Simulator, the last 3,600 new seeds | No failure |

The check of seed 302 found no wrong bytes, lost acknowledgement, wrong result, missing notice or repeated recall. Besides the 271 names and the
blocked audit, it reported 699 writes that the user's quota refused, and one `final_state_changed` for a job that was retried; we have
not shown that to be a false report. `check_read_delays` did not finish on a history of this size, and the final disk-failure and archive audits were skipped.

## Two tests that failed under load

| Test | Cause | Change |
| --- | --- | --- |
| Workers near the starvation threshold | Each block of one unpredicted read got an allowance for a round trip, so starvation counted as round trips and only reduced the rate. | Only the first block gets it. With four copies of the test at once, 8 of 8 runs failed before and none after. |
| A restore's copies take no more space | After the previous test's lost server, the added one needed no new layout, so nothing was copied. Reads then caused no recall in 4 of 4 runs. Our first guess, too few files, was wrong. | Its own testbed: 25 of 25 runs pass. Its second reader also found that a server listed late kept its old piece. |

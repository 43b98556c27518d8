# Promise check after the log archive

The [log archive](log-archive.md) replaced labels and the recovery search, small outputs got inline commits and a piece log, and jobs
began to read from several sites. A model that wrote none of this code checked the promises again. It read the save path, the archive and every
changed test, tried each suspicion on the testbed, and recorded histories.

## Bugs

| Trigger and effect | Found by | State |
| --- | --- | --- |
| etcd, the brokers and the agents return with old disks while the block servers are down. The broker continued from the old state and overwrote the archive. Audits deleted 4 of 5 acknowledged outputs within 20 s. | Reading, then a testbed script | Fixed: the broker waits for a copy of the archive. Lookups answered from the old state until [the quorum rule](recovery-quorum.md). |
| `admin salvage` saved a moved output under its name unconditionally, and overwrote a version that the owner had saved meanwhile. | Reading, then `test_salvage.py` | Fixed: the save expects the version that was read. |
| A task ended while the disks of etcd and the brokers were lost. Its inline `FinishTask` got `OutcomeUnknownError`, and the job failed. | Reading, then a testbed script | Fixed: it is repeated like any commit. |

The first attempts at the third bug passed. A client that has no revision yet sends nothing, and a surviving broker rewrites etcd with the uncommitted change.

## Histories

`python -m tests.history`, on five cores of a shared machine. No run was repeated.

| Seed | Commit | Options | Faults | Reads | Acknowledged writes | Jobs | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4101 | 89e82f9e | `--duration 540 --admin-operations control-loss drain --low-thresholds` | 109 | 19,731 | 3,581 | 245 | **10 reports**; no wrong byte and no lost output |
| 4102 | 65c39fcb | `--duration 420 --disks-per-host 3 --admin-operations restore drain` | 73 | 15,112 | 2,501 | 119 | **2 reports**; no wrong byte and no lost output |

Three later histories, at commit 8bc3ed73, were clean. The causes of the earlier reports had not been removed.

| Seed | Duration | Repeats within the window, each with a cause | Jobs | Violations |
| --- | --- | --- | --- | --- |
| 4103 | 540 s | 27 | 187 | 0 |
| 4104, with `control-loss` and `drain` | 420 s | 24 | 180 | 0 |
| 4105, with 3 disks a host, files of 60 MB, `restore` and `drain` | 450 s | 38 | 130 | 0 |

Together they had 271 faults, 57,268 reads and 10,128 acknowledged writes.

Seed 4101 lost all control state five times. Its reports:

| Report | Cause |
| --- | --- |
| 8 reads that took about 72 s | After a loss of all control state, one etcd member was rolled back while the link between the other two was cut. No agent had a state until etcd had a quorum. The checker assumes that an agent always has one. |
| 1 `unexpected_fault_error` | The schedule paused brokers that `control-loss` had just killed: that fault has no targets, so no conflict is detected. |
| 1 `unexpected_write_error` | A worker saved 0.1 s after its job was cancelled, and got `AuthenticationError`. The checker accepts that only for reads. |

Seed 4102:

| Report | Cause |
| --- | --- |
| 1 `unexplained_failure` | A reservation's `release()` reached no broker through its site's agent for `server_lost_timeout`, and then failed the reservation, as it did before these changes. The checker does not expect that. |
| 1 read that took 50 s | Its file was read from tape 0.7 s before etcd lost its quorum for 48 s. Probably the new replica was not recorded in time; that was not traced. |

The checker was not loosened for any of them. It still finds the planted defect `restores`, now a replay that awaits no server (106 missing or stale outputs).

## Power losses

All data directories of a testbed with three sites were on one ext4 image. Eight threads saved, batched and removed outputs of 0 B to 3 MiB.
`EXT4_IOC_SHUTDOWN` without a flush of the journal then dropped every unsynced write at all sites at once. In every second round, the disks of etcd, the
brokers and the agents were erased too, so that only the archive had the names. Each acknowledged save and removal was checked after the restart.

| Commit | Rounds | Outputs checked | Missing, wrong or back after a removal |
| --- | --- | --- | --- |
| 2776b4ae | 2 | 258 | 0. The script failed in its third round, with `EIO` after its remount of the image. It has mounted a copy since. |
| 65c39fcb | 6 | 1,419 | 0 |

## What the history does not check

| Promise | Checked otherwise by |
| --- | --- |
| The piece log and the archive survive a power loss | The rounds above, and `test_piece_log.py`. The history has power losses only on separate hosts. |
| Jobs continue after the loss of etcd's disks alone | One testbed script, and `test_task_outputs.py` |
| A replay keeps the end of a job. The checker still lets a restore undo any end since the backup. | A stricter script on the recorded history: no end that a client had seen was undone |
| A backup without the archive, and the salvage of acknowledged outputs | `test_salvage.py`, without load |
| Old disks of all control state | `test_restore.py`, without load |
| A repeated recall is logged. For one `recall_window` after a recovery, every recall is logged as a repeat. | Nothing |
| Readers that move between sites: only 5 jobs of seed 4101 read remotely | The simulator and the scheduler's unit tests |
| HTCondor | `test_htcondor.py`, without load |

In all five histories, the checker still excused errors of job commands during a restore, with `control-loss` for up to 105 s of a period of 150 s.
[It no longer does](recovery-quorum.md#the-history-checker). Reads and saved outputs were checked throughout.

## Changed tests

No replacement was rejected. These are less strict than what they replace, because the behavior has changed:

| Test | Difference |
| --- | --- |
| `test_late_commit_does_not_resurrect_a_piece` | A deleted key is refused for 10 s, and not across a restart. A later piece takes space until the next audit. |
| `test_outputs_in_a_new_layout_come_back_without_a_server_that_left_the_configuration` | Its predecessor read the outputs while servers of both sites stayed dead. A replay now waits until an operator removes them from the configuration (A2). |
| `test_salvage.py` | Without the archive, outputs from after the backup get other names and count as incomplete, and files cached since are recalled again. The search gave them their names. |
| `test_job_whose_staging_has_stopped_at_its_start_deadline_queues_again` | The job queues again, so its recalls remain. |

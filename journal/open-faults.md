# Open faults

Worst first. The tests are expected failures in `tests/known_bugs`. A fault without one has no test yet, and is known from reading the
code unless its row says otherwise. The `cause-*.md` entries have the partial fixes and the rejected options.
[The output contract](output-contract.md) lists the rows that it has removed.

## Lost data

| Id | Trigger and effect | Test |
| --- | --- | --- |
| K2 | One site fails while a second is reverted with its memory and its block servers, and the third is behind. Their latest commits are lost, which [no fix can prevent](cause-control-state.md). | |
| trial 4 | Tasks write one path through a link: in a hidden directory, one of over 1,000 entries, or an existing `../NAME`. The last write wins, without a notice. The contract leaves that to the program, but the path looks private. Reproduced. | |
| trial 6 | Jobs of two users, or with different submit directories, return one path at the same instant. They share no lock, so one version can be lost. | |

## Wrong answers

| Id | Trigger and effect | Test |
| --- | --- | --- |
| T17-3 | An unclosed, compressed or buffered pyarrow stream is released, other than at the end of an `except` clause or at exit. [Its destructor completes the output](cause-complete-outputs.md). | `test_unclosed_arrow_stream_is_not_saved_when_its_function_returns` |
| L9 | A program skips an HTTPS request that reached no gateway: behind a proxy, in another network namespace, in an outage under 1.5 s, after reads through the library, after rejecting a certificate without a TLS alert, or under `reserve()` unless a gateway that had served it has crashed. Its job completes; [no costage process sees the request](cause-complete-outputs.md). | `test_reservation_whose_client_never_reaches_its_gateway_does_not_complete` |
| K15 | A worker of `reserve()` fails on another host or account than the holder's. It has reached no agent, or only one that has lost its disk or is cut off at another site. It raises its error, but the reservation completes; [nothing else knows of the worker](cause-complete-outputs.md). | `test_reservation_does_not_complete_after_a_worker_has_reached_no_agent` |
| R17-7 | SIGTERM, SIGINT or SIGHUP kills a background writer within 1 s of its command's exit. The task completes with a partial result, since [`kill $!` looks the same](cause-guessed-intent.md). | `test_writer_that_is_terminated_right_after_its_command_fails_it` |
| xrdcp | The program that feeds `xrdcp -` through a pipe fails. Its partial data is saved as a complete output, since [the server sees an ordinary `close`](xroot.md). | |
| trial 1 | A file that is too large to copy changes during a job, and a task reads it only through a read-only bind mount of its directory. The task completes, since [that sets no access time](task-contract-trial.md#the-remaining-heuristics). Reproduced. | |
| trial 2 | The user removes or overwrites a returned file before another task writes its path, as between a failure and its `retry`. The job completes without that version, with a notice, and its task does not run again. Reproduced. | |
| trial 3 | A run of a `{file}` command rewrites a file with bytes that begin with all of its old ones, and that file exceeds 4 KiB or is not among the last 64. It counts as an append, so the earlier version is not kept. Reproduced. | |

## Failures and hangs

| Id | Trigger and effect | Test |
| --- | --- | --- |
| R19-1 | A new `O_APPEND` file is renamed on the mount while it is open, and another client saves that name. Its close [fails with `EIO`](cause-mount-versions.md). The fix of T17-6 caused it. | `test_later_rename_of_an_open_appended_file_replaces_an_earlier_one` |
| control 16, K52 | Retained files exceed all caches, because of new recalls, outputs or lost disks, or overlapping datasets fit in no order. A last copy is evicted, and its readers [must wait](cause-scheduler-waits.md) for the end of the recall window. | `test_job_does_not_wait_for_the_recall_window_of_evicted_files`, `test_waiting_job_keeps_its_last_copies_if_no_order_of_the_jobs_fits` |
| K42 | The estimate assumes 5 ms for each cold file. A job on thousands of small ones was told 18 s, and waited 91 s on a loaded machine. | `test_estimate_follows_the_observed_rate_of_small_recalls` |
| R17-5 | A command does not wait for its helper, whose child then gets SIGKILL from a handler or `PR_SET_PDEATHSIG`. The task [fails, sometimes by chance](cause-guessed-intent.md). The fix of unnoticed background kills caused it. | `test_terminated_helper_may_kill_its_child` |
| K28 | A bad file always fails without data, and with an unknown message. It is deferred until an operator acts; [an outage looks the same](tape-limits.md). So is a staged file whose download the door always refuses. | `test_files_with_one_unknown_error_fail` |
| copies_lost | After a reboot of its host, a mover logs the first reads of its orders as `copies_lost`, since [its disk may be old](cause-tape-errors.md). Nothing is read twice. | `test_reboot_does_not_make_first_reads_count_as_lost_copies` |
| outside 9 | Only one file is requested while a remote recall command calls every file missing. The intact file fails until a retry; [a bad file looks the same](tape-limits.md). | `test_lost_namespace_of_a_recall_command_fails_no_lone_file` |
| K54 | Open, replaced outputs exceed a quarter of a site, their reader reaches no agent for 5 minutes, or both of their sites are lost in turn. Their reads fail. | `test_open_replaced_outputs_may_exceed_a_quarter_of_a_site` |
| reboot, replay 1 | After a reboot of all hosts, or the loss of all control state and the rollback of one site, one silent block server stops all lookups until it answers or leaves the configuration. [It may have the only current copy of the log](recovery-quorum.md#costs-and-limits). Seen in a history. | |
| R6-8 | `flock` on a directory returns at once, also with `-n`, while another mount has it. Only the holder's accesses to outputs on the mount wait; [the kernel sends no request](cause-mount-versions.md). | `test_non_blocking_lock_on_a_directory_fails_while_another_mount_has_it` |
| K19, K20, K24, K25 | Seen once, causes unknown: two remote jobs with `--on-revoke continue` failed; all brokers were on standby, probably on a full disk, which is fixed; a backlog with tasks timed out; block servers were killed for memory in fills. | |
| R21-2 | After `retry --exclude`, a task opens its earlier output without truncation, only to replace it. [It fails](cause-retries.md). The fix of R18-5 caused it. | `test_task_may_touch_and_replace_its_output_after_an_exclusion` |
| T12-6 | Quotas that an operator sets, or all jobs' reservations, exceed the output space, or saves fill all sites but one. Other users [take a job's `--output-size`](cause-stale-knowledge.md), and it fails. | `test_other_users_take_no_reserved_output_space` |
| late start | A job is cancelled, also by a ban, while its site's agent is down. Its workers hear only from that agent, so their commands go on, and assigned tasks and `{file}` runs start. They can write local files, but no output. | `test_no_command_starts_after_a_cancellation_while_the_agent_is_down` |
| trial 7 | A job without `--output` loses a supervisor, or ends while it has none. That supervisor's copies, or the snapshot of up to 50 MB, stay in `.costage-USER/` until the user removes them. | |

## Other promises

None has a test yet.

| Id | Trigger and effect |
| --- | --- |
| A4 | For one `recall_window` after the restore of a backup without the log archive, a cluster with several movers logs every first recall as a repeat with the cause `copies_lost`. |
| K32 to K34 | One token cannot be revoked, and located files stay readable for up to an hour after a ban. Services share their keys, and the tasks of a job trust each other. [No promise covers these](security-limits.md). |
| K35 to K38, K40 | Jobs miss their rate: a forwarded connection has no reservation. See also [speed](#speed). |
| relay | A gateway does not limit the number of connections that it relays for one user's laptop. |
| spare parity | A file that was recalled during a host's outage is recalled again if another disk fails before its repair, and [its spool could not keep it](saves-and-spare-parity.md). Its readers starve until that disk counts as lost. |

## Leads

Models found these by reading, or saw them once. None has been tried.

- A starved worker of `reserve()` got its error 4.2 s after the window, although the broker had its notice after 1 s. Its agent's disk was stalled, its link slow, and the
  cores were saturated (`tests.history --slow-parts --faults slow-disk stalled-disk degrade kill --duration 100 --fault-interval 4 --seed 5`).
- One read of a replaced output never ended, after disks at both of its sites were lost 16 s apart.
- A rename of a file that another mount has open for appending once left the target incomplete, and recreated an empty source.
- After the restore of a backup without the [log archive](log-archive.md), the retry of a job that completed since can repeat an append.
- With four testbeds on two shared cores, [no etcd member answered for two minutes](test-scheduling.md#five-that-were-the-tests). Timeouts that cause new TLS handshakes may sustain such an overload.
- After the loss of all control state during the repair of an output, `admin status` can ask for a salvage although no output is missing.
- On saturated cores, [two histories](promise-check-of-the-release.md#histories) had 16 delayed reads, and 10 notices under `reserve()` that were up to 31 s late. They were not traced.
- The metric `used_slots` once showed 76 of 60 slots, although at most 60 workers ran.
- `costage logs` may wait on the stopped agent of a closed site.

## Checks

[Promise coverage](promise-coverage.md) lists what was checked. The [latest long history](promise-check-of-the-release.md#histories) was not clean: its checker demands two copies at a rename, and one came 2 s after the loss of a site.
Many fixes have a regression test that was never seen to fail, or no second run of the case that showed the bug.

A model reviewed the checks that had been loosened. Each of these can hide a bug:

- The history's checker [dates a copy later, and accepts four more errors](promise-check-of-the-release.md#changes-to-the-checker), each only with a recorded cause.
- K62: `measure_reads` repeats the reads that had a failover, up to 80% of them, and counts none of their bytes.

The disk audit's wait for leases (K58) and the changes to the planted defects (K61) are justified.

Less strict than in an earlier release, because their mechanisms are gone: hot-file spreading covers only one-block files, and random page reads
around a failed server may fetch 15 MiB instead of 8.

## Speed

[Performance](../docs/performance.md) has each missed target. These limits have no row there:

- Admission books a job whose pattern it has not measured as sequential. [At the largest admitted width](release-figures.md), random readers then wait 87%, and remote mounted scans 66 to 69%; two of those were revoked.
- At full size, the release had [10 of 20 jobs on rate, where an earlier commit had 16](full-size-runs.md). One run each cannot separate a regression from the hosts' stolen time.
- On one machine, the release [mounted more tapes and waited longer for cache space](release-figures.md) than 6b7a550a, at an equal goodput. The cause is not traced.
- `admin salvage` saves interrupted uploads one at a time.
- One agent has [no slack for the launch of 1,350 workers](full-size-runs.md). In one of two runs, 52 tasks starved then and ran again.
- A task that starts while a host is silent waits up to 1 s for its first read; see [lost loads](lost-loads.md).
- On a link of 0.6 MB/s, a `get` moves over twice the file's size, and a `put` did not end in 80 s with the testbed's large packets.
- Scans miss their rate on an overbooked site or link, and [no order of disk operations helps](scans-beside-writes.md#what-failed).
- A mounted scan at 500 MB/s of span [sometimes loses its first pass](mounted-scans.md#holes-memory-and-cpu-time-measured-again) beside a slow disk.
- A lost host costs a remote vector scan [1.1 s](source-decoding.md#results).
- One supervisor runs [about 30 empty tasks a second](short-tasks.md), which limits a wide job on the local backend.
- At the [design target](control-plane-scale.md#after-the-schedulers-rewrite) with tasks, a small job behind 5,000 others took 2.3 s. That was measured before pilots.
- Each close of an output on the mount scans all of its writer's descriptors; see [large inputs](large-inputs.md).

## What integration taught

- A rebase silently dropped the call that skips occupied job ids. Only the whole cluster suite noticed.
- A test assumed that tasks start in index order. A worker's next task is queued behind its current one, so they do not.

# The history checker

## Problem

Each component's fault tests check the cases that its author thought of, with the component's own types. The five
promises are about what clients see, in any interleaving. So they need a check that was written without the system's
code, from the promises and the manual alone, and that trusts none of the system's counters.

## Method

`tests/history/` runs a client at each of three sites. Its threads read archive files (whole, in ranges, across the end
of the file), write, replace, rename, fsync, abort and remove outputs, race to create one name exclusively, and submit,
repeat, cancel and crash jobs. Each operation uses one of the five interfaces at random. All clients turn to a new cold
dataset every 6 s. Workers read at their reserved rate and record each read and notice. Every call and return is one
unbuffered append, so a killed process leaves a complete record.

A seeded schedule draws overlapping faults from 54 variants. At most one site loses disks in each 150 s, because that is
what promise 2 covers. After the last fault all operations and jobs must end, and a job that needs every slot must run.
Then one site is destroyed for good, and every output is read again. Caches hold 600 MB a site, `recall_window` is 90 s
and `server_lost_timeout` 30 s, so that eviction, window ends and lost servers occur within minutes.

| Promise | Evidence | Rules |
| --- | --- | --- |
| Integrity | The length and CRC-32 of each reply, against regenerated content | `wrong_data`, `unverified_data`, `unnamed_file`, `unbounded_retries` |
| Durability | Each name as a register with real-time order; the disks at each acknowledgement, after each power loss and at the end | `missing_output`, `stale_output`, `unwritten_output`, `replaced_exclusive_output`, `false_conflict`, `too_few_copies`, `unsynced_copy`, `isolated_acknowledgement`, `not_rebuilt`, `not_collected` |
| Reservations | Workers' read times and notices; every status that a client received | `starved_without_notice`, `shortfall_without_notice`, `lost_job`, `duplicate_job`, `repeated_launch`, `not_refused`, `missing_reason`, `missed_deadline`, `false_completion`, `final_state_changed`, `unexplained_failure`, `oversubscribed_slots`, `leaked_reservation`, `unfinished_job` |
| One recall | The tape log, the disks and the fault log. A logged cause is required, but never believed. | `repeated_recall`, `unlogged_recall` |
| Availability | Reads without a timeout; the disks and the fault log | `failed_read`, `blocked_read`, `delayed_read` (30 s with a reachable copy) |
| The manual | Error classes, exit statuses, process exits | `unexpected_*_error`, `blocked_operation`, `service_crash` |

### Reading the disks without the system's code

| Option | Verdict |
| --- | --- |
| Ask `stat` for the sites | It is the system's own claim. |
| Parse piece files with `costage.blockserver` | It shares the code under test, and needs the content id of each path. |
| Content that identifies itself | Chosen. Block `i` has its file's key in header slot `i` and zeros in the others, so a parity block names its operands. The observer searches each changed file for headers every 0.2 s, and compares each block in full. |

### It can fail

`python -m tests.history.defects` patches one defect into every process of a real testbed, through `sitecustomize`.
Each run takes 28 s.

| Defect | Faults | Reported |
| --- | --- | --- |
| Tags are not verified | Flipped bits on three disks | 87 `wrong_data` |
| The client skips the second site | None | 86 `too_few_copies` |
| The client ignores starvation | Servers, agents and brokers paused for 12 s | 10 `starved_without_notice` |
| A restarted mover empties its spool | Movers cut off from the servers, then killed | 8 `repeated_recall` |
| Reads time out after 5 s | The same pause | 24 `failed_read` |

With `--control`, the same faults without the defects gave no violation.

`tests/history/test_checks.py` doctors small histories, and `tests/cluster/test_fault_commands.py` shows that each fault
command and its undo has its effect.

### Separate machines

15 two-core virtual machines form three sites 30 ms apart. A site has one machine for etcd and the broker (and the movers),
one for the agent, gateway, client and workers, and three for its four block servers. Each machine derives its share of
the process, disk and tape faults from the seed. From outside, whole sites or single machines lose power, which drops
their unsynced writes, and the network is partitioned both ways or one way. The machines observe both through heartbeats,
so the fault log is measured and not transcribed. Clients write all the time, so power fails within a second of an
acknowledgement again and again; the report counts those.

## Runs

Faults count a power loss once for each machine. The testbeds ran three to five at a time on an 8-core virtual machine,
which overloaded it. The schedule gained variants between runs, so an early seed now gives other faults.

| Runs | Minutes | Faults | Verified reads | Acknowledged writes | Jobs | Result |
| --- | --- | --- | --- | --- | --- | --- |
| Testbed, seeds 11 to 23 | 62 | 873 | 107,192 | 7,699 | 773 | Five of the bugs below |
| Testbed, seeds 31 to 41 with low thresholds, and 19 again | 54 | 671 | 105,955 | 10,010 | 778 | The lost etcd quorum |
| Testbed, all servers at 7.5% of their rate, mostly 75 s jobs | 3 | 13 | 6,100 | 634 | 16 | 10 notices of a reduced rate; no violation |
| 15 machines, seed 21 | 4 | 53 | 10,380 | 1,175 | 65 | One false report |
| 15 machines, seed 22, commit 89be49e | 30.5 | 243 | 38,983 | 4,566 | 219 | **Failed:** no broker from minute 17 on |
| 15 machines, seed 22, commit 42adc8f | 30.5 | 307 | 64,950 | 8,127 | 440 | **No violation** |

The last run used all five interfaces and read 33 GB. It had 132 power losses of machines, among them three of the whole
cluster, 31 partitions, and three sites erased under load. 138 writes were acknowledged less than 1 s before a power loss.
Each of 10 starved workers got its notice in time, and each of 62 repeated recalls had a real and logged cause. The longest
read took 58 s. At the end the five machines of the active broker's site were destroyed, and all 1,209 outputs were read
back. The disks were checked twice: 2 minutes after the load, pieces of 19 versions without a name still waited for
the periodic audit, and after 4 minutes none did.

### Closing check

These runs used commit 2c32c94 and all five interfaces. The five defects were also caught again.

| Run | Minutes | Faults | Verified reads | Acknowledged writes | Jobs | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 15 machines, seed 24, with a power loss of the whole cluster; the archive's machines destroyed at the end | 5 | 54 | 10,254 | 1,334 | 80 | No violation |
| Testbed, seed 42 | 4.7 | 66 | 10,958 | 1,045 | 64 | One `missing_reason` |
| Testbed, seed 43, low thresholds | 4.7 | 66 | 9,439 | 975 | 77 | Two `delayed_read` |

- `missing_reason`: a job that was about to start showed as queued with the reason "all of its resources are free", which
  has no number.
- `delayed_read`: two reads of one cold file took 65 s, and returned the right bytes. The recall reached the disks 1 s
  after overlapping faults had stopped etcd and the brokers, which answered again 55 s later. A replica is unknown to
  readers until its seal commits, so promise 5 allows this delay. The rule assumes that a copy is published within 5 s,
  and was left that strict: expect this report again under long chains of faults.

### After the small blocks and the link pacer

These runs use the extended load and the narrower exemptions described below. Those on 15 machines have seed 51, and the
same seeds for power losses and partitions.

| Run | Minutes | Faults | Verified reads | Acknowledged writes | Jobs | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 15 machines, commit 3c5a2ad | 19 | 271 | 47,066 | 6,589 | 297 | **Failed:** 7 `repeated_recall`, 3 `starved_without_notice`. Stopped once both bugs were fixed. |
| 15 machines, commit 4f81185 | 8 | 128 | 19,199 | 2,760 | 138 | Discarded: the load began before the archive was registered, which gave 64 reports. `run` now refuses such a start. |
| 15 machines, commit 0a2a51e | 30.5 | 454 | 73,111 | 10,136 | 465 | **One `repeated_recall`**, a false report; none under the corrected rule |
| Testbed, seed 61, commit fab372f | 4 | 44 | 8,203 | 902 | 60 | No violation. All five defects were caught again. |
| Testbed, seed 62, low thresholds, the same source | 1.3 | 14 | 4,616 | 412 | 27 | No violation |

The full run had 271 power losses of machines and 27 partitions, and 267 writes were acknowledged less than 1 s before a
power loss. The disks were audited 3.5 minutes after the load. Then the active broker's site was destroyed, and all 1,188
outputs were read back.

The disk record explains its one report. A `swap` exchanged two blocks in one piece of the file, and a power loss killed the
injector before the undo. 36 s after the swap, with the blocks still exchanged, the server with the stripe's parity was erased.
The only replica was therefore lost, but the rule assumed that the swap had ended at the restart.

A first correction let such a swap last for ever. A second model rejected it, because it would also excuse a repaired piece.
The swap now lasts until the observer sees the piece change. The recall rules report nothing in the same record with that
correction, and still all seven recalls of the failed run. The full run was not repeated.

### After substitutes and late fills

The manual had gained mechanisms that the load did not reach.

| Mechanism | Coverage |
| --- | --- |
| Substitutes, 1 MiB blocks, and the gateway's direct scans | All need a file above 16 MiB. One was added, with a sparse reader at each site. A planted defect makes substitutes store zeros with valid tags, which shows that clients do read from them. |
| Recalls of many small files in one call, and the mover's batched results | New: `get --recursive`, fsspec's `get` and `cp --recursive` on the mount, of ten cold files |
| `get` and `put` keep an output incomplete | New: the commands copy outputs too |
| Jobs that start without their fills | The report counts the jobs that ran with remote sources. It cannot tell why they did. |
| etcd's vote without a quorum | Power losses of all control machines, and of the whole cluster |
| Partial eviction | Not shown. It matters at sites with thousands of files on each server. |

| Run | Minutes | Faults | Verified reads | Acknowledged writes | Jobs | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 15 machines, seed 81, commit 60a3014 | 9.3 | 120 | 19,788 | 2,636 | 141 | **Failed:** one `repeated_recall`, one `missed_deadline`, and one error of the injector |
| 15 machines, seed 82, commit 5a6df19 | 30.5 | 417 | 69,586 | 8,056 | 445 | **No violation** |
| Testbed, seed 72, commit 5a6df19 | 4 | 44 | 7,992 | 951 | 65 | No violation. All six defects were caught, and their control runs gave no violation. |
| Testbed, seed 73, low thresholds, the same commit | 2.2 | 25 | 4,380 | 505 | 44 | No violation |

No rule changed between these runs. Seed 81 was not repeated, so the two fixes rest on their own regression tests and on seed 82.
The injector had erased a mover that was still starting and had no data directory. That run's disks were checked twice:
85 s after the load, 17 versions without a name still waited for the periodic audit, and after 3.2 minutes none did.

The full run had 257 power losses of machines, among them seven of the whole cluster, 23 partitions and five sites erased
under load. Four times a server's machine was also limited to 3 MB/s, which the fault count omits. 243 writes were
acknowledged less than 1 s before a power loss. Each of 6 starved workers got its notice in time, and each of 59 repeated
recalls had a real and logged cause. 43 jobs ran with remote sources, only 3 of them with a mixed plan. The longest read took
39 s. The disks were audited 4 minutes after the load. Then the five machines of the active broker's site were destroyed,
and all 1,076 outputs were read back.

Changes to existing tests between 7ff10bc and 5a6df19 were compared with their earlier form, and none is weaker. The scale
benchmark's servers got more space after a failure. Kept: its set-up had exceeded the stated 93%, and the
[bug that this exposed](control-plane-scale.md) was fixed first.

The 50 s run in `make test` applies four rules with time limits, which a stalled machine could break. Exempting it from them
was rejected, because they check promises. It passed five times of five with the extended load on a busy machine.

## Bugs

| Bug | Found by | Fix |
| --- | --- | --- |
| **Lost control state.** A broker that restarted while etcd was unreachable loaded an agent's snapshot, and so did not know which pages had changed since etcd's checkpoint. Its next checkpoint omitted them and trimmed their deltas. Removed outputs came back, and a missing job record crashed every broker that loaded the state, for good. | `stale_output` and `blocked_operation` on 15 machines. The first symptom came after 14 minutes, since brokers that never reloaded still had the right state. | Brokers load only from etcd, and a checkpoint refuses a state that is based on a later position. |
| **Lost etcd quorum.** A member that restarted on a full disk took etcd's exit for damage, removed itself and deleted its intact data. Ten seconds later another site was destroyed, which left one of two voters. | `blocked_operation`, seed 38 | The launcher exits instead, unless it can allocate 128 MiB. Seed 38 then kept its quorum. |
| **A read blocked for ever.** A piece was truncated and then reappeared. The server told the agent that it had the block, but served reads from its cached, empty index. With a second block lost, the replica was neither readable nor judged damaged, so no recall started. | `blocked_read`, seed 19 | The server reopens a piece whose index on the disk differs. |
| **A false seal.** After the block servers had lost power, a mover's stale connections all failed while its last stripe waited for the link pacer. With no piece left to commit, the writer ended without an error, which its caller took for a seal. The mover deleted its spool file, and the file was recalled again. Outputs use no pacer. | `repeated_recall`, 15 machines, seed 51 | The writer cannot return unsealed. |
| **A second recall beside an intact copy.** A mover had committed every piece at another site, when its own site was cut off and then erased. Only the mover's report could seal that replica, so the file was read again 23 s later. | `repeated_recall`, 15 machines, seed 81 | The destination's agent inspects and seals such replicas. |
| A job was launched 43 s after its start deadline, which had passed during an outage of etcd. Only a job that still could not start was revoked. | `missed_deadline`, the same run | It is revoked. |
| Workers that waited 9 s, read the rest of their data and then stopped reading got no starvation notice: windows were evaluated only inside reads. | `starved_without_notice`, the same run | A timer evaluates them too. |
| A starved job on the mount got its only notice, SIGTERM, after 2.1 to 2.8 s: the agent first waited 2 s for reads to raise an error, which mounted reads never do. | `starved_without_notice`, seed 16 and 15 machines | The job's supervisor sends the signal itself. |
| After an agent lost its disk, its jobs were reported failed but ran on: 6 workers in 5 slots. | `oversubscribed_slots`, seed 16 and 15 machines | The supervisor stops when its directory disappears. |
| A mover that returned with an empty or old disk read files again and logged no cause. | `unlogged_recall`, seeds 14 and 15 | Orders from before a restart get the cause `copies_lost`. |
| A read of a file that was cached at three sites waited 33 s for etcd. All agents refused its lookup, apparently because it was batched with that of an output. | `delayed_read`, seed 11 | Such lookups have separate queues. This had been changed before the report. |
| `costage get` sometimes died with SIGSEGV at its exit: a timer of the I/O thread fired during finalization. | `failed_read`, the first run with faults | The thread is suspended at exit. |

## Wrong guesses and false reports

I expected violations in the data path and in fsync ordering. No run returned a wrong byte, or found an acknowledged block
missing after a power loss. The worst bug was in a mechanism that runs every 2,000 deltas, which 13 testbed runs of up to
7 minutes did not reveal. `--low-thresholds` now lowers that threshold, and those of archival and of direct reads.

These reports were errors of the checker.

| Report | Why it was wrong | Correction |
| --- | --- | --- |
| A worker's read failed after its agent's disk was erased. | Its token and directory were on that disk, so its own host had failed. | Such a worker's errors are accepted. Its job must still not be `completed`. |
| A block was never collected, and a file was recalled although it had a copy. | The fault `swap` had moved an intact block into another file's piece. | Such a block is not counted. |
| A read waited although a copy was reachable. | The file's last block has one byte, and the observer cannot see it. | The delay rule skips such files. |
| Reads never returned on 15 machines. | A power loss had killed the injector before it repaired a stalled drive. | A restart ends the host's faults. |
| `costage mount` exited at its start. | Its host was cut off for the 30 s after which commands are documented to give up. | The client first waits for an agent. |
| Clients still waited 120 s after the last fault. | Two 75 s jobs were queued one behind the other. | Workers end with the load. |

### A second look at those corrections

A model that had not written them compared each with the promises. Three were wider than their cause.

| Correction | Verdict |
| --- | --- |
| Errors after the loss of the agent's disk | Too wide: it accepted every class. `IntegrityError`, `ProtocolError` and a read's timeout are violations again. |
| Swapped blocks | Too wide: any swap made the whole server count as lost, which could excuse a recall. Now only if the server holds two blocks of that file, whose exchange the observer cannot see. |
| No delay rule for files with an unlabelled last block | Too wide: the rule now applies to them at each site whose servers are all reachable and have lost nothing. |
| A restart ends the host's faults | Kept. It changes the injector, and no rule. |
| The client waits for an agent before it mounts | Kept. No read has started by then. |
| Workers end with the load | Kept. The 120 s limit and the faults are unchanged, and only work after the last fault is removed. |

`test_read_ahead_crosses_into_the_next_file_of_the_share` had also been changed after a failure, to cut the network only
when the first file has been read. Kept: its byte count includes read-ahead, so it did not imply that, and the assertion
is unchanged.

The manual had meanwhile promised more than the load exercised. It now also covers:

- `stat`, listings and exclusive creation through all five interfaces, instead of one or two.
- Copies and renames of incomplete outputs through fsspec, HTTPS and `cp` on the mount.
- Reads straight after an acknowledgement. The 0.1 s clock tolerance had exempted exactly those. It no longer applies
  within a process, or on a testbed, where all sites share a clock.

## Not covered

- One user, the local compute backend, three sites and no clock skew. Other tests cover access control, fair share and
  Slurm, and the simulator covers skew.
- One file has 18 MB and the others at most 7 MiB. Workers read 2 MB/s, so direct reads are exercised only with `--low-thresholds`.
- That a revocation was necessary, or hit the fewest jobs.
- The disks of outputs below 432 bytes, which have no header. Those are only read back, so the checker missed that empty
  outputs were not rebuilt.
- The disks are sampled every 0.2 s, and show the page cache. Only the power losses test fsync.

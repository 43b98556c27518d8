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

A seeded schedule draws overlapping faults from 49 variants. At most one site loses disks in each 150 s, because that is
what promise 2 covers. After the last fault all operations and jobs must end, and a job that needs every slot must run.
Then one site is destroyed for good, and every output is read again. Caches hold 600 MB a site, `recall_window` is 90 s
and `server_lost_timeout` 30 s, so that eviction, window ends and lost servers occur within minutes.

| Promise | Evidence | Rules |
| --- | --- | --- |
| Integrity | The length and CRC-32 of each reply, against regenerated content | `wrong_data`, `unverified_data`, `unnamed_file`, `unbounded_retries` |
| Durability | Each name as a register with real-time order; the disks at each acknowledgement and at the end | `missing_output`, `stale_output`, `unwritten_output`, `replaced_exclusive_output`, `false_conflict`, `too_few_copies`, `isolated_acknowledgement`, `not_rebuilt`, `not_collected` |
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

`tests/history/test_checks.py` doctors small histories, and `tests/cluster/test_fault_commands.py` shows that each fault
command and its undo has its effect.

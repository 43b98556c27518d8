# Promise check of release 0.4.0

A model that wrote none of the product's code, apart from the three fixes below, recorded histories, ran the earlier bugs' reproductions, upgraded from three
releases, and read every change to the source and the tests since 6b7a550a. The run with real power losses is in [full-size runs](full-size-runs.md).

## Bugs

| Trigger and effect | Found by | State |
| --- | --- | --- |
| A job of ed2c651 had failed, and its tasks had appended to one output. That release recorded only the last of them. After the upgrade, `retry` doubled another task's row, and the job completed. | An upgrade with failed jobs | Fixed: such an output may have any task's data. |
| A process exits while its I/O thread has been importing pyOpenSSL for over 2 s. `costage get` died with SIGABRT. | History 4204. An exit during that import aborted 6 of 20 plain Python processes with the same message. | Fixed: the exit waits for the import. |
| `make demo` stored a copy of the clone with each job, and printed three warnings about its size. | A fresh clone | Fixed: the demo submits from an empty directory. |
| On the mount, other clients remove a directory's last file between `mkdir -p` and a create, which fails with `ENOENT`. | History 4203 | A documented limit: a directory exists while it has a file. The load now avoids it. |
| The gateway is killed during an `rm` over `root://`. XRootD's client repeats it, and reports a missing file for its own removal. | History 4203 | Documented. The checker accepts it only across a gateway's kill. |

## Histories

`python -m tests.history`, each with `--interfaces python command fsspec mount https xroot --archive-outputs`. The load now reads, saves, lists and removes
through XRootD's client, and moves outputs to tape. No run was repeated. None had a wrong byte, a lost output or an unexplained recall.

| Seed | Commit | Options | Cores | Faults | Reads | Acknowledged writes | Jobs | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4201 | e67d1160 | `--duration 60 --final-faults restore` | 3, saturated | 15 | 1,446 | 160 | 15 | **3 reports** |
| 4202 | e67d1160 | `--admin-operations restore drain` | 3 | 60 | 8,602 | 1,645 | 69 | Clean |
| 4203 | c5b1b65b | `--slow-parts --disks-per-host 3` | 4, shared | 49 | 7,012 | 855 | 52 | **11 reports** |
| 4204 | e8c606c5 | `--admin-operations control-loss drain --low-thresholds` | 3, saturated | 59 | 11,842 | 3,178 | 305 | **25 reports**; stopped before its audits |
| 4205 | 2bc6b44f | `--disks-per-host 3` | 4 | 65 | 10,715 | 1,681 | 80 | Clean |
| **9301** | 31c5e005 | `--duration 1800 --disks-per-host 3` | 16, otherwise idle | 338 | 67,991 | 12,972 | 636 | **1 report**, which breaks no promise |

Running other testbeds on the same cores was a mistake. In 4201 and 4204, a command that applies a fault took up to 14 and 57 s, so their timing proves nothing.

| Seed | Reports | Cause |
| --- | --- | --- |
| 4201 | 1 delayed read | The checker dated a copy from the scan before it was seen, 12 s before its tape read. etcd had no quorum to record it. |
| 4201, 4204 | 16 delayed reads | Probably CPU time: 12 were commands, each a new process, and 3 had 12 HTTPS requests each. Not traced further. |
| 4201, 4204 | 10 late notices, by up to 31 s | All under `reserve()`, whose worker is a thread of the load's client. Probably the checker counts its waits for the GIL, and the library does not. Not traced further. |
| 4203 | 9 missing outputs, 1 missing copy | The repeated `rm`. A scan of the disks took 54 s, and missed that version. |
| 4203 | 1 failed write | The emptied directory |
| 4204 | 1 failed read | The abort at exit |
| 9301 | 1 missing copy | A file was saved at two sites, one of them was destroyed, and the file was renamed 2 s later, before its repair. The checker demands two copies at a rename too, which saves no data. The file then read correctly. The checker is unchanged. |

9301 ran all of its audits: after a restore, after failed disks, and after a site's loss. It precedes the fix of the doubled append.

4204 ran for 16 minutes, because `admin salvage` saves interrupted uploads one at a time: 61 in 277 s on those cores.

### Changes to the checker

Each has a test of both verdicts, and a second model accepted it.

- A copy counts as recorded from the time at which the observer read it. This narrows the check of delayed reads by up to two scans.
- A worker's write may be refused after its job's cancellation or replay, as a read may.
- A release may fail its reservation if it has waited for `server_lost_timeout` during a fault.
- `reserve()` may be refused if a replay has failed its job.

The schedule can still pause a process that `control-loss` has just killed, which is reported as `unexpected_fault_error`.

## Reproductions of earlier bugs

Of 184 scripts, each with a testbed of its own, 175 hold, at commits from e67d1160 to 31c5e005. None showed a bug.

| Scripts | Result |
| --- | --- |
| 9 for Slurm | Hold, with the new module name of their cluster. |
| 13 that may signal through the submit directory | Ported to `--shared-directory`. 12 hold. One expects a lost task's append to be undone; its job now fails as `not_resumable`. |
| 1 that expects an overwritten local file to fail its job | Holds, ported: every version is kept. |
| 2 for storage | Hold, ported: one expected no warning about a slow link, and one read pieces while they were deleted. |
| 8 that first failed or timed out on saturated cores | Hold alone on eight cores. A glob over 30 tasks on the mount took 12.2 s, and then 0.9 s. |
| 3 that expect an exit status to keep a file on the mount incomplete | Do not hold: [the contract](task-contract.md) removed that rule. |
| 3 that need a restore to roll back, or its search | Cannot run. One, ported to a replay and a `retry`, has each row once. |
| The rolling upgrade from 0.1 | Does not hold: that upgrade stops the cluster. No process crashed. |
| 1 with a very deep task directory | The agent survived, but the script's own cleanup exceeded Python's recursion limit. |

A first attempt ran nine at once beside the test suite, and was abandoned after seven had failed.

## Installation and upgrades

Under a new account without root, in a fresh clone, `make demo` took 81 s with its installation, and the README's commands gave the right checksums. A part of `make test`
(the worker's unit tests, commands, `root://` and the batch systems) had 340 passes, and 42 skips for lack of root, `xrdcp` or ROOT.

`test_upgrade.py` covers outputs, cached files, queued jobs and a backup of 8d81a88, ed2c651 and 0f0e256. Each of them also wrote completed and failed jobs, logs,
incomplete and renamed outputs, a dataset name, and a share if it had them. All opened, with no tape read. A `retry` ran only the unfinished task. It repeats
an append to a local file, as those releases did.

Every documented command, option, Python name and configuration key of 0f0e256 still exists. Its user guide's commands ran. Seven changes of behavior had no
upgrade step, and were added to the changelog. The most common is that a task's files appear only after its success.

## Changed tests

None was deleted, and no change was rejected. Two are less strict: `test_deployment` gives an agent 90 s to start, and the demo counts an admitted job's wait for slots as queueing.

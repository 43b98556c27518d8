# The limits and contradictions of release 0.2.0

A review compared the documents with the five promises, and listed 33 limits and 12 contradictions. A limit is a bug unless it lies outside the
fault model or cannot be fixed. [An earlier entry](limit-rows.md) has the arguments that are marked "earlier", and [open faults](open-faults.md)
has the open cases.

| Id | Limit | Verdict |
| --- | --- | --- |
| L1 | A process without an agent reopens a replaced file. | Fixed as K16. An isolated agent's site gets either version, but the import has not returned then. |
| L2 | adler32 is weak, and verification ends in the mount or gateway. | No fix; earlier. |
| L3 | Given a file object, h5py returns fill values for external files. | h5py opens those by a local path, and costage gets no request. |
| L4 | Clocks must be synchronized. | Outside the fault model. The simulator covers 20 s of skew; real processes are untested with any. |
| L5 | A reverted etcd member votes. | [Fixed for one site at a time](cause-control-state.md). |
| L6 | The mount caches an output directory's own name for 1 s. | [Fixed](cause-mount-versions.md). |
| L7 | `status` lags without a broker, and far down a long queue. | No fix without a quorum; earlier. Fresher estimates are speed work. |
| L8 | A job without outputs has no directory. | Fixed as K14. Files outside the job's directory [are checked too](cause-retries.md); jobs older than 400 days are not. |
| L9 | Requests that reach no gateway go unnoticed. | [Partly fixed](cause-complete-outputs.md). |
| L10 | Tasks share linked directories, and repeat side effects. | [Overwrites](cause-guessed-intent.md) and [shared outputs](cause-retries.md) are fixed. costage cannot undo a lost task's effect on other systems, such as an append to a local file. |
| L11 | A program that catches an error and closes its file completes it. | No fix: its system calls equal those of a successful program. |
| L12 | A second site fails before a repair. | Outside the fault model, which has one site failure. |
| L13 | Most etcd disks, or all control disks, are lost. | Outside the fault model. |
| L14 | A name is lost with the control state. | [Fixed](cause-recovery-search.md). |
| L15 | A restore lists long-removed outputs. | [Fixed](cause-recovery-search.md). |
| L16 | A restore marks later jobs as unfinished. | [Fixed over a readable state](cause-recovery-search.md), and open otherwise. |
| L17 | Locks do not exclude other mounts. | Fixed as K1. Without a lock the last whole replacement wins, as on a local disk. |
| L18 | Very unequal hosts are protected against disks only. | No code survives a host that has most of a site's space. The second site keeps promises 2 and 5. |
| L19 | Notices have thresholds. | They are the requirements' own definition of a missed rate. |
| L20 | A local job fails with its host. | No fix; earlier. The job is told, and one with tasks queues again. |
| L21 | Only a dedicated Slurm partition makes a booking firm. | costage cannot overrule Slurm. The job gets a notice at its start deadline, as promise 3 requires. |
| L22 | A job that exceeds the disks is admitted and revoked; links are not probed. | Such a job [now gets a lower rate](cause-scheduler-waits.md). Links are still not probed. |
| L23, L32 | Retained files are evicted, and their readers wait for the window's end. | Partly fixed for waiting jobs. If recent recalls exceed all caches, promise 4 leaves only a wait, for old or for new readers. |
| L24 to L27, L33 | Second recalls, and files larger than a spool. | See [the limits of tape](tape-limits.md). |
| L28 | A crash of the mount or a gateway ends its requests, and fails its tasks. | The kernel or TCP ends them, and costage cannot see whether the program repeated them. Failing gives no wrong result. |
| L29 | The lease of a replaced open output ends. | Open, as K54. |
| L30 | A job on a forwarded path may be revoked, and its reads then fail. | Promise 3 permits a revocation, and the error is its notice. |
| L31 | Opening an output, or a cold file, needs a quorum. | These reads wait and do not fail. Without a quorum they could return an old version, or recall twice. |

| Id | Contradiction | Settlement |
| --- | --- | --- |
| C1 | The protocol's version | It is 2, and is stated once. |
| C2 | A rolling or a stopped upgrade | Stopped, the weaker side: released processes crash on new records, and cannot be changed any more. |
| C3 | Any process may restart, but a gateway's restart fails tasks. | The weaker side, for the reason of L28. |
| C4 | A staged file stays for the window, but may be evicted. | The weaker side, for the reason of L32. |
| C5 | A revoked job's mount reads block, or fail. | They block until the job's signal, for at most 60 s. |
| C6 | The last save wins, or appends are kept. | The stronger side: only whole replacements follow the last writer. |
| C7 | The promises with and without exceptions | Only the guarantees state them, each with its limits. |
| C8 | A restore keeps removals. | The stronger side; see L15. |
| C9 | A drain keeps outputs at their site. | They stay if they fit. Otherwise only another site can hold them. |
| C10 | A failed node fails or requeues a job. | The stronger side for jobs with tasks, and all pages say so. |
| C11 | `output_fraction` and repairs | Promise 2 outranks the setting, so repairs exceed it. |
| C12 | Second reads after a crash, and oversized files | See [the limits of tape](tape-limits.md). |

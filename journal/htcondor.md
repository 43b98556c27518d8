# HTCondor as a third backend

## The problem

A site that runs HTCondor could submit nothing. With [pilots](pilots.md), a backend only has to start, count and cancel them.

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Shared code | `BatchBackend` has the polls, the shrinking submission, the timeouts and the search for unconfirmed jobs. Slurm and HTCondor each translate five requests. | A second copy of 200 lines, in which the promises could differ. |
| Calling the bindings | One short process for each request; the import takes 0.13 s | In the agent they would hold the GIL while a scheduler is down, and submit as root. A fork server would pass root's security session to a user's submission. |
| Installation | The extra `costage[htcondor]` | As a dependency, every client would get 120 MB of libraries. |
| The ticket | A spooled input file, which the pilot's shell removes | The environment and the arguments are in the job's ad, which every user can read. |
| Evictions | `requirements` has `NumJobStarts == 0`, and an idle job that has started counts as evicted | HTCondor's own restart would bring a second process with a used rank. |
| How a job ended | `leave_in_queue` keeps the ad for 10 minutes, and the agent removes it once read | The history needs a scan of a file, and sites may disable it. An event log needs a file for each user on the scheduler's host. |
| A joint start | Pilots that have joined wait, without a timeout, while another is in the queue | The parallel universe needs a dedicated scheduler, which few pools have. A start after 30 s would break "workers start together". Waiting holds slots, as Slurm's backfill does. |
| The mount | Outside the sandbox: the script unsets `TMPDIR` | HTCondor measures and removes its sandbox recursively, which through a mount would reach the user's outputs. |

## What the real pool corrected

- A full queue refuses `condor_qedit` too, so clearing `LeaveJobInQueue` kept the queue full for ever. A removal and a forced removal work.
- `MAX_JOBS_PER_OWNER` arrives as "Schedd says -3".
- A shadow that reconnects to a failed machine ignores `condor_rm` for its 40 minute lease. The first guess, `JobDisconnectedDate`,
  did not end the wait in 23.9. The agent now waits for twice `job_max_vacate_time`.

## The test pool

conda-forge's `htcondor-utils` has no daemons, and Debian 12 has no package. `mmdebstrap --variant=extract` unpacks Debian 13's in 10 s.
A chroot would need a second Python with costage, so `patchelf` links the daemons to their own libraries instead. Each `startd` has
a mount namespace that hides the testbed's directory.

## Limits

A hold for memory is mapped by its code and not tested, since the pool has no cgroups. Authentication other than `FS`, a remote scheduler
and pools without any permanent machine are not supported.

## The rules at commit 6b7a550a

- Each submission is one cluster of the vanilla universe, with a job for each pilot, under the batch name `costage-JOB-ATTEMPT-TIME`.
  Its only input file holds the pilot's credential, so `condor_q` does not show it. A job with `--output` needs no shared file system.
- HTCondor starts each pilot by itself. The shares of a job without tasks wait, in their slots, until the last one has a slot.
- A job starts once. After an eviction or a hold, the agent removes it, and submits a new one if tasks remain.
- `submit_options` adds submit commands, in which `$(time_limit)` is the job's limit with its margin, in seconds:
  `submit_options = { accounting_group = "physics", "MY.MaxRuntime" = "$(time_limit)" }`.
- The site's slots shrink to the CPUs of the slots that the collector lists and `slot_constraint` selects. So a pool that adds machines
  only for waiting jobs needs one that stays.
- Tasks' directories are in HTCondor's sandbox, and go with it. Set `scratch_directory` to keep those of failed tasks with `--output`.

| Event | Result |
| --- | --- |
| `condor_rm` | `cancelled` |
| An eviction, a hold of a running job, or a removal by a policy | `revoked`, with `preempted` and HTCondor's reason |
| A hold for memory; for `allowed_job_duration` or `allowed_execute_duration` | `failed`, with `out_of_memory`; `revoked`, with `time_limit` |
| The job is idle, or a user or a policy holds it before its start | `admitted`, with `htcondor_pending` and the hold's reason |
| `condor_suspend` | `running`, with `suspended` and a notice |
| A machine fails | After 5 s of silence, a job without tasks is revoked with `unresponsive` and runs its unfinished shares again, and one with tasks gets a notice. Twice `job_max_vacate_time` (30 s) later, the pilots count as ended, and their tasks run again. |
| The scheduler is down, or refuses the job for a `MAX_JOBS_*` limit or a submit requirement | `admitted`, with `htcondor_pending` and the message. A job with tasks submits as many pilots as fit. |
| `submit_options` are invalid, the account is root, no slot is large enough, or HTCondor cannot start the pilot | `failed`, with `launch_failed` and the cause |

For one worker of a job with tasks, the results are as under Slurm. The backend is tested with HTCondor 23.9, without cgroups.

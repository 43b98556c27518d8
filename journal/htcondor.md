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

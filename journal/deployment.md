# Slurm, the operator commands and installation

Problem: the Slurm backend, the operator commands and the packaging had never run. We ran each against the real thing:
Slurm 22.05 with munge and two `slurmd`, temporary accounts, hosts that have only what `admin join` gives them, and
installations outside the checkout.

## Bugs

| Bug | Found by | Fix |
| --- | --- | --- |
| A drain counted a replica at another site as the other copy, while eviction counted that replica as surplus to the draining one. Stopping the servers then cost a second recall. | Reading the eviction order after the next bug; reproduced in `test_draining.py` | A replica that depends on draining servers makes no other one surplus. |
| Draining two of six servers, or a whole site, waited for the end of the recall window: 24 h by default. | `test_admin.py` timed out | Last replicas are copied to another site. |
| `admin status` showed no warning just after a destroyed site was removed from the configuration, although outputs had one copy. | `test_deployment.py` stopped a second site on that evidence, and a read blocked | It warns of servers that are neither configured nor lost. |
| An etcd member at a new address left its predecessor as a fourth voter, so the next site loss would end the quorum. | Writing the guide | A joining member removes the one with its name. |
| Four etcd members with two at one site passed validation. So did duplicate users, unknown users' sites and ports above 65535. | Reading | Refused. |
| The example configuration lacked Slurm's `job_directory`, and `admin check` called it valid. | Reading | `check` builds the compute and tape backends, and loads the issuers. |
| `admin check --connect` always failed: movers do not listen. | `test_deployment.py` | It skips them. |
| A worker with `--cpus 4` booked one slot. Later jobs were admitted into a full partition, and would be revoked. | Reading | `slot_cpus` and `slot_memory` set a worker's slot count. |
| With an empty disk, the agent failed its jobs and freed their slots while Slurm ran them on. Local workers stop when their directory goes, but Slurm's is on shared storage. | Reading | It adopts each attempt whose directory has a handle. |
| Plain `scancel` also signals `srun`, which answers SIGTERM with SIGKILL for its tasks; and `KillWait` replaced `grace_period`. | srun's signal handler | `scancel --signal=TERM` first, which reaches only the step. |
| As root, the agent cancelled by Slurm's job id, which a controller that loses its state gives to someone else's job. | Reading | It selects by a unique job name. |
| An outage of `slurmctld` failed each job that was due to start. | Reading | The launch retries for `start_timeout`. |
| A held job is not compared with the nodes, so `--memory 1TB` stayed pending until `start_timeout`. | `test_compute_backends.py` | `BadConstraints` fails it at once. |
| The broker kept booking the slots of nodes that were down, so those jobs would be revoked. | Writing the guide | The agent reports the partition's usable CPUs, which cap the forecast. |
| Jobs inherited the agent's resource limits. | sbatch(1) | `--propagate=NONE` |
| A quota had to be set for each user, and `admin quota` showed 0 B for users that the configuration does not list. | Writing the guide | `output_quota` and `recall_quota` are defaults; the request names the user. |
| The broker logged nothing about jobs. | Reading | A line with `job_id` for each committed transition or notice. |

## Slurm's time limit

A job may overrun until another booking needs its slots, so Slurm must not end it first.

| Option | Result |
| --- | --- |
| No `--time` | The partition's `DefaultTime` applies, however long the reservation is. |
| The job's own limit | Ends overruns that harm no one. Not tried. |
| `--time=0 --time-min=LIMIT` | We expected Slurm to lower it to `MaxTime`. On an idle cluster the job was still pending after 20 s. |
| The partition's `MaxTime`, from `sinfo` | Chosen: it starts at once. `partition` became a required option. |

## What worked at the first try

- The wheel as root, and the wheel, a git URL and `make demo` without root, all with shaped links: 59 to 73 s a demo on a
  loaded 8-core machine.
- The guide, on twelve hosts at five sites that were mount namespaces with loopback addresses. Each unit's `ExecStart` ran
  under its `User`; systemd itself only verified the units.
- 28 variants of the example file: 19 gave the same result, and 9 an error with the line or the key.

## Left open

- The test fails a node with `scontrol update State=DOWN`, not by waiting for `SlurmdTimeout`.
- The record of a removed server stays in the control state, and its `server_up` metric stays 0.
- A drain copies at most 100 last replicas a second, and only while `admin drain` runs.

## The rules at commit 6b7a550a

- Only a partition or reservation that nothing else fills, with `slots` × `slot_cpus` CPUs, makes a booking firm. In a shared
  one, a job keeps its data and its bandwidth while Slurm has it pending. Use
  `select/cons_tres` and a `DefMemPerCPU` that fits `slot_memory`, so that jobs share nodes.
- Compute nodes need costage's `python`, and must reach the agents' and block servers' addresses. They share no file with
  the agent: each pilot connects to it, and gets the configuration and `ca.pem` from it.
- The agent submits as the user, under the name `costage-JOB-ATTEMPT-TIME`. A job with `--files-per-task` is an array with an
  element for each worker, and adds an array when it widens. Any other job is one allocation with a task for each process.
  Each asks for the job's time limit plus 10% or 10 minutes, whichever is more, up to the partition's `MaxTime`.
- One `squeue` asks about all jobs: every 30 s at rest, each second after a change, and up to three times a second after a pilot
  has disconnected. It never runs for more than a quarter of the time.
- Running tasks continue through restarts of the agent and of `slurmctld`, and a pilot keeps its slot until the agent has its results.
  Put `job_directory` on another file system than the agent's `data_directory`, so that jobs also survive the loss of that disk.
  Otherwise even a reboot of the agent's host starts no further task of their attempts: a job with tasks queues again, and a pending one without tasks fails.
- To see what a pilot prints before it connects, add `--output=PATH` to `sbatch_options`.

| Event | Result |
| --- | --- |
| `costage cancel`, or a revocation | The tasks get SIGTERM. After `grace_period`, the Slurm job is cancelled. |
| `scancel` | `cancelled` |
| A node fails; memory is exceeded | `failed`, with `node_failure` or `out_of_memory`. `costage retry` reruns the unfinished shares. A job with tasks queues again for those of a failed node. |
| Slurm preempts the job, or `MaxTime` passes | `revoked`, with `preempted` or `time_limit` |
| Slurm has the job pending, and none of its workers runs | `admitted`, with `slurm_pending` and Slurm's reason, and a notice at the start deadline |
| Slurm suspends the job | `running`, with `suspended` and a notice. Neither wait counts against the time limit. |
| The step is killed | `failed`, with `workers_lost`. The batch script, or the account's next job on the node, removes stale mounts. |
| The job is pending for `start_timeout`, if that is set | `revoked`, with `start_deadline` and Slurm's reason |
| `slurmctld` is unreachable at the launch, for 2 min or `start_timeout` | The job queues again, with `tasks_lost`. |
| One worker of a job with tasks is preempted, suspended or out of time or memory | As above for the whole job. The other workers continue, with a notice, unless `--on-revoke stop` revokes it. |
| `sbatch` refuses the job for a submit limit, a full job table, a drained partition or an unknown cause | `admitted`, with `slurm_pending` and Slurm's message. The agent tries again within 10 s, and an array shrinks to what fits. |
| The request is invalid, as for an unknown account, or no node is large enough | `failed`, with `launch_failed` and the cause |
| A node lacks `python` or `scratch_directory`, or cannot reach the agent | `failed`, with that cause. A job with tasks continues while one of its pilots works. |

The site's slots shrink with nodes that are down or drained, and to none once `slurmctld` has been unreachable for 1 min, or half of
`start_timeout`. Jobs that no longer fit wait in the queue. The backend is tested with Slurm 22.05, without cgroups or
accounting.

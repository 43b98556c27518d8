# Pilots: one connection in place of the job directory

It replaces the claims and files of [task-dispatch.md](task-dispatch.md).

## The problem

At 0f0e256 the agent and the supervisors talked through a shared directory, and each Slurm worker took five commands. With 2,000
workers on 79 machines, work that needs 126 s had not ended after 480 s: about 80% of the agent's thread samples read progress files,
and 1% ran a Slurm command. Three followed jobs of 1,500 tasks filled an agent. A site without a shared directory could run nothing.

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Transport | A WebSocket on the agent's port; `websocket-client` in the pilot, 9 ms to import | HTTP long polls need two connections and a request for each heartbeat. A port of its own needs configuration and firewall rules. aiohttp in every pilot costs several times the import time. |
| What survives the agent | One journal for each attempt, with events, commands and log data. Replay rebuilds the dispatcher, so recovery has no code of its own. | Rows in the attempt store would put gigabytes of logs into SQLite. Separate log files need a second fsync before each acknowledgement. |
| Who assigns | The agent, and it syncs the assignment first | With claims by pilots there is no arbiter without a shared directory. |
| The next task | A firm assignment that the pilot starts by itself, and that the agent can withdraw | A hint costs a round trip and an fsync between tasks, and stops all workers while the agent restarts. |
| Double submission | A rank is used once, and belongs to the first process that joins with it. A pilot of an unconfirmed submission is refused. | `sbatch --hold`, `squeue`, `scontrol release`: three of the five commands. |
| Credential | A random secret for each attempt, in the batch script or the environment | A job token would expire while Slurm has the job pending, and would give access to data before the pilot has joined. |
| Shares | Tasks pinned to workers, in one allocation | An array can start in part and wait for ever for the rest. |
| Slurm's errors | A short list fails the job, and anything else delays it | The reverse, as before, failed jobs for each site-specific message. |
| Ending a local job | A pilot that exits with 0 has reaped all its descendants, so only a killed one causes a search of `/proc` | A cgroup needs root or delegation. |
| The end of a pilot | Only the backend's word counts | The pilot's own last event cannot tell `scancel` from a preemption, and its slot is not free yet. |

## What it costs

- **A lost pilot costs two tasks a worker, not one.** Its next task may have started without a report, so that task waits for the next attempt.
  The Slurm test of a node failure found this: it expected every other task to finish while the node was down.
  A timeout before an unconfirmed start would avoid it, but would rest on Slurm's `NODE_FAIL` meaning that the node is dead.
- **A pilot keeps its slot until the agent has its results.** Before, a Slurm job could end while the agent was down.
- **`squeue --name` loads every job of the cluster.** With one job the agent asks by id. Otherwise it spends at most a quarter of the time on queries.
- **If the journal may be old, no further task is assigned**, and the job queues again. That includes a reboot of the agent's host, unless
  `job_directory` is on another file system.
- An array element runs without `srun`, so the SIGTERM at the start of a preemption's `GraceTime` should not reach it, only the one at its end. This is not tested.

## Measurements

`python -m benchmarks.pilots`: the real agent, broker and Slurm backend, shell stubs for Slurm's commands, and real `PilotSession`s on their own
TLS connections. Jobs have 100 workers, tasks take 20 s, and every job is followed. Five cores of a machine with a load of about 40 on 32
cores; one run each.

| Code | Pilots | Most at once | Tasks/s | Last first task | Makespan | Agent |
| --- | --- | --- | --- | --- | --- | --- |
| First version, 3 tasks a worker | 4,000 | 4,000 | 176 | 11 s | 82 s | 0.91 cores |
| First version, 6 tasks a worker | 10,000 | | | over 148 s | over 360 s, with warnings | |
| Less work for each event, 4 tasks a worker | 10,000 | 8,602 | 409 | 118 s | 197 s | 1.04 |
| And 64 listening descriptors | 10,000 | 10,000 | 482 of the 500 offered | 17 s | 110 s | 0.99 |
| The same, with the agent killed after 40 s | 10,000 | 10,000 | 478 | 22 s | 115 s | 0.93 |

"Less work" is five changes that were measured only together: no fsync or acknowledgement for events that nobody waits for, one `pwrite`
with `O_DSYNC` for each append, a heartbeat every 2 s above 2,000 pilots, a delay of 5 ms for each follower before a log reply, and no
parsing of unchanged `squeue` rows.

**The wrong guess** was that the slow launch was the CPU time of TLS handshakes. The profile had 2% there, and still had handshakes after 80 s.
libuv accepts one connection for each listening descriptor in each iteration of its loop, and a saturated loop iterates a few times a second.
That delays every new client of a busy service, and only the agent has more descriptors so far.

**Real Slurm**, two nodes on the same five cores with a load of 45 to 83, three runs in turn: 100 workers started within 6.7, 7.8 and 6.9 s of the
submission, and a plain array of shell scripts within 2.0, 1.3 and 1.6 s. That is 3.3 to 5.8 times, against a target of 1.5 and 8 in an earlier measurement of 0f0e256.
The likely rest is 100 starts of Python on five cores, whose imports alone take 0.14 s each. With a submit limit of 2, and with a full job table for
150 s, all jobs completed, and a cancellation reached Slurm within a second.

## What stands in the way now

The agent's loop is full at this size. The profile is flat: a third of the loop thread's samples are below Python, in uvloop, TLS and the kernel,
and no line of costage has more than a tenth. 5,000 heartbeats a second are the largest count, so the idle cost still grows with the
workers. They exist for the notice within 5 s of a silent supervisor. The next step is to end pilots' connections in a second process, which
forwards only events and silences.

## The rules at commit 6b7a550a

A compute backend only starts, counts and cancels **pilots**: supervisor processes that run a job's tasks. Each pilot
opens one WebSocket over TLS to its agent, which carries the launch record, the configuration, tasks, tokens, notices,
usage, logs and results. Compute nodes share no file with the agent.

| Concern | Mechanism |
| --- | --- |
| Authentication | A random secret for each attempt, in the pilot's environment. The first process to join with a rank keeps it. |
| Breaks and restarts | Events and commands are numbered, and each side sends again what the other lacks. The agent acknowledges an event, and sends a command, only once it is synced to the attempt's **journal**. |
| Each task starts once in an attempt | The journal has every assignment. The tasks of a lost pilot wait for the next attempt. If the journal is damaged or may be old, no further task is assigned. |
| No wait between tasks | Each worker holds its next task, and starts it without the agent. The agent takes it back for an idle worker, or when the job narrows. |
| Shares | A share is a task for the worker with its index. All are assigned once every pilot has joined, or after 30 s. |
| Logs | They are records of the journal, and a task commits only after its logs are synced. If it has standard output, it also waits until another site's agent has a copy of the journal. A follower's long poll reads only new records. |
| Liveness | A pilot reports each second, or every 2 s at a site with over 2,000. The agent counts no silence while it is paused or cut off itself, and allows 30 s after its restart. |

`Dispatcher` in the agent and `PilotSession` in the pilot perform no I/O. The hello has the protocol's version, and an agent
refuses any other.

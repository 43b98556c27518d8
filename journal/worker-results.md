# When a worker's result is whole

Faults A12 to A14, A19, A20, A28, A34 to A36 and A39. On 8d81a88, 17 of the first 18 cases of
`tests/cluster/test_worker_results.py` failed; the other checks that legitimate sharing of a directory still completes.

## The end of a command (A12, A34)

The release killed the command's process group 1 s after its leader had exited, and then saved the outputs.

| Option | Result |
| --- | --- |
| A cgroup a worker | Exact, but needs root or delegation, and Slurm owns the hierarchy. Not built. |
| One subreaper, the supervisor | It cannot tell whose orphan a process is. Not built. |
| One forked subreaper a worker | Chosen. A fork before any thread starts, so no second interpreter start-up. |

Waiting for every descendant without a limit would hang jobs that leave a monitoring loop behind, so the wait is 30 s, and
a process that could still write then fails the job. Two exceptions keep common scripts working: a daemon (working
directory `/`, no output open), and `sleep`, which `while :; do ...; sleep 60; done & ...; kill $!` leaves behind with
standard output open. Processes are stopped before they are killed: otherwise `tee` sees the end of its pipe first, and
closes a truncated file normally. If reaper and supervisor are both killed, the agent finds the rest by their environment.

## Standard output (A14)

It was a log with a 64 MiB head. It is a result, so it is now whole or the job fails (4 GB a worker), and it is fsynced
before the share's result. The same kind had three more cases: a requeue relayed the rows of both attempts; the client
gave up silently on an unfinished log; and shares that finished at another site, or in a removed directory, were left out.

## File names in commands (A20)

Quoting by context cannot be right in `sh -c "python -c 'open(\"{file}\")'"`, and passing names in variables fails in
single quotes and other languages. Links with plain names are right everywhere, but change what `basename` prints. So a
placeholder that is a whole word gets the true path, and one inside other text gets a link if the name needs one. The shell
scanner answers "not a word" for every construct that it does not know, which selects the safe side.

## Workers that write one file (A35)

The first check inferred collisions from inotify, which has no process ids. It missed some and invented others, and
[a seccomp filter](cause-guessed-intent.md) has replaced it.

## Tasks that use one name under `/outputs`

The broker refused an overwrite only if the request named its task. Removals (ROOT's `RECREATE`), renames and HTTPS did not.

| Choice | Alternative, and why not |
| --- | --- |
| The removal itself is refused. | Remembering removed names needs state, and notices the conflict after the data is gone. |
| The supervisor appends the task's index to the token, in a file for each worker. | A signed token for each task needs the agent between two tasks. Tasks of one job trust each other anyway. |
| A refusal fails the task. | ROOT continues after a failed `unlink`, and `curl` exits with 0. |
| On a mount, each task has its own inode and spool for an output. | A shared spool hid the second writer from the broker, and needed a check for each operation. It also failed the first of two appenders to exit. |

The kernel's locks apply to one inode, so the last row ended their effect between tasks. We guessed that this was harmless,
because an update that loses a race fails. An append does not: two tasks that numbered their rows under a lock both wrote row 0,
and the job completed. A mount with several workers now implements `flock` and `fcntl` locks by path. A lock also reloads a spool
that is still unused, and an append that may derive from a read under a lock counts as an update. Refusing locks would have been
shorter, but SQLite needs them. Locks between machines would need leases in the broker, and do not exist.

## A full job directory (A28)

The agent could not record anything, so it neither launched nor reported. Its database now keeps 4 MiB of free pages and
log. A check each second removes failed jobs' large working directories, then ends the running job that uses most.

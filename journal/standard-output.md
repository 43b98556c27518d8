# Standard output at two sites

## The problem

For many jobs the standard output is the result. It was synced before each task's commit, but only in the journal of one agent.
After the loss of that site, the job was `completed` and its result was gone.

## Options

| Option | Why not, or what it costs |
| --- | --- |
| An output for each task, in its `FinishTask` | Inside the job's directory it would enter every merge. It doubles the files of a job whose tasks print one line, counts against the quota, and never expires. Jobs without `--output` have no such commit. Not built. |
| One output for each pilot, overwritten with each commit | Few files, but each commit carries all earlier lines, and concurrent commits need an order. Not built. |
| One output for each attempt, at its end | The tasks that finished before a site's loss would never run again, and their output would be lost. Not built. |
| **A copy of the journal at another agent** | One file for each attempt, no names and no quota. The reader of journals works unchanged on a copy. |

## Decisions

- **Only the acknowledgement waits.** Assignments go out at once, and a worker may have four commits pending, so the round trip is hidden.
  A job whose tasks print nothing never waits: its records follow within 0.2 s.
- **One request at a time for all attempts** of an agent, so the cost follows the round trips and not the tasks.
- **With no other agent, tasks commit.** Waiting would stop every job of a two-site cluster during an agent's restart, for data that can be
  computed again. The reader still counts the tasks, so a missing part is an error.
- **The client removes repetitions by each log's offset.** The first design reused the failed site's cursor at the copy. With a copy that lacks
  some tasks, that cursor passes their early records, and the next copy would have delivered only their ends.
- **A sender always begins at 0, and the receiver compares.** That needs no identity for a journal, although a restore can reuse its name.

## Measurements

400 tasks on four workers, 30 ms between sites, four cores of a loaded machine, three runs each. Seconds of `costage run`:

| Command | Before | With the copy |
| --- | --- | --- |
| `true`, `--shared-directory` | 2.9 to 3.2 | 2.5 to 3.3 |
| `echo`, `--shared-directory` | 3.2 to 4.8 | 3.2 to 3.6 |
| `true`, `--optional-output` | 5.3 to 6.8 | 5.7 to 7.5 |
| `echo`, `--optional-output` | 5.7 to 6.5 | 6.6 to 7.5 |

The two versions ran one after the other, not alternately, so only the last row suggests a cost, of about 2 ms a task.
After `destroy_site`, `costage logs` at another site printed all 200 lines of a job once, after the 30 s timeout for its own agent.

Not done: a lost copy is not replaced, and a job that did not complete is not read from copies.

## The rules at commit 6b7a550a

A task commits only once its standard output is on disk at its site, and in a copy at the nearest other agent that answers. If its site
is lost, `run`, `logs` and `read_logs` deliver a completed job's output from the copies, whole and once, or they fail. The logs need no
quota, and create no file under `/outputs`.

| Limit | Detail |
| --- | --- |
| No other agent answers | Tasks commit after 3 s for each agent, and the copy follows when one returns, unless their own agent restarts first. |
| Large output | It is copied after its task has succeeded, at 1 MiB a round trip. |
| Retention | Each site keeps logs for 7 days, and at most 20 GB of its own and 20 GB of copies. A lost copy is not replaced. Use `--output` for a result that must last. |
| A job that did not complete | Its logs are read only at its own site. |

# Bugs in deciding that an output is complete

A `close` says that a program has finished a file, but so do destructors, dying processes and shells. Release 0.3 looked at exit codes and program names to tell
them apart. [The output contract](output-contract.md) replaced that with the rule of any file system, and with a job's state.

## On the mount

| Rule that was tried | What it missed or broke |
| --- | --- |
| The exit status of the process that opened or wrote the file | `dash` opens a redirection in the parent (clients 4). |
| Also of every process that inherited it | A killed pool worker spoiled its parent's output in 40% of runs (clients 6); so did `cmp` in an `if` (R1-3), and `seq` before `head` (T11-6). |
| Status 1 of `cmp`, `grep` and `test` is no failure | A user's failed program named `test` completed its output. |
| SIGPIPE of a process that wrote nothing is no failure | It completed the output of a program that died with its result buffered. Undone. |
| A finalizing Python interpreter, seen in `/proc`, waits for its exit status | `sys.exit(3)` in a function closes files earlier, kernels before 6.15 keep no status, and each such file was sent twice (clients 5). |
| A file that was locked and never written is a lock file | `flock rows sh -c 'program >> rows'` gave a complete, empty result (R10-2). The next rule needed a lock file's name. |

`cat INTACT CORRUPT > OUTPUT` closes its output before it exits, so no rule saw its failure (T17-4). `{ echo a; if p; then :; fi; } > out` and
`{ echo a; p; } > out` make the same system calls, and only the first is whole.

Incompleteness has to follow the bytes. It was lost in `cp -a`, in `put - < FILE`, beside an open reader, in a job's entries for its inputs, and in a cache that
one reader had filled with `allow_incomplete`. Storing the sticky bit at each `chmod` made `git init --shared` fail. An incomplete version records its open writers,
since one appender otherwise completed what another had abandoned (K11), and a quarter of concurrent appends failed (clients 35).

## In Python

Compressors do not close the file that they wrap, ZIP archives close only in `__del__`, and fsspec's caches upload in `close` even during an exception. Each saved
nothing or too much, silently. The wrappers now save through one output. Saving in `__del__` was rejected, because a partial archive would look complete.
`ParquetWriter.__del__` and `ak.to_parquet_row_groups` close after a failure; discarding in every `finally` was rejected, since programs save their logs there.

**T17-3 is open.** The C++ destructor of a buffered or compressed Arrow stream calls `close` without a `__del__` frame. That is recognized at the end of an `except`
clause and at exit. At a function's return the caller is executing a call, exactly as during `stream.close()`.

Threads and forked children that shared a file lost or repeated records (T11-9), so saves take a lock. That refused a signal handler's write during a save.
Cancelling and restarting the save (R10-6) never ended under a periodic timer (R14-3). Finding text wrappers through the garbage collector raised a `close` from 12 to
165 ms on a large heap, and missed some (R14-1, R19-4). A handler's call during a save now raises.

## Errors that a program ignores

`logging`, `curl -T`, ROOT and scripts without `set -e` all skip errors and exit with 0. So each refused save or read leaves a record that fails the task.
The record was missing for: an output of under 8 KiB that was still buffered, `sys.exit(0)` in a `with` block, `put` and its check of the destination, a PUT with an
undecodable name, an ended token, a killed mount, and a publication that failed over to another site. One record for each path, or for each process, was too few: it takes one for each open file.

**L9 is open.** A request that reaches no gateway leaves no record there. The supervisor asks the kernel for its workers' connections, which covers refusals and timeouts.
Failing a task after any slow probe would fail clients that wait, and asking every gateway would fail all HTTPS jobs while one site is down. Behind a proxy, in another
network namespace or under `reserve()`, no costage process sees the request. [Gateway failures](gateway-failures.md) has the other options.

**K15 is open** for the same reason. A release needs a renewal or an orderly close from each worker of a reservation. A worker that never reached an agent
looks like one that never started, and that run must complete. It could withhold its error until an agent has it, but its timeout is promised too.

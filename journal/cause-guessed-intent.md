# Bugs from guessing what a task meant

Up to release 0.3, tasks shared their submit directory, and costage tried to notice when one destroyed another's result. No other cause gave as many
bugs, and most fixes gave another. [The task contract](task-contract.md) replaced the mechanism. This entry keeps what was tried, so that nobody tries it again.

## Who wrote a local file (K9)

inotify names no writer, so the first check guessed from counts, times and names. It took `sums_2017.txt` and `sums_2018.txt` for the files of two tasks, and
a job completed with 2 of 6 lines. Counting numbered names against tasks missed programs with as many shared files as tasks, and failed correct jobs with two
name patterns. A seccomp filter then suspended each open for writing, at 0.4 to 1.6 ms each, and without setuid programs or io_uring.

| Alternative | Why not |
| --- | --- |
| fanotify | Without root it reports no process id. |
| An overlay for each task | It needs user namespaces, and tasks could not append to one file. |
| ptrace | It excludes debuggers, and with them ROOT's stack traces. |
| Refusing the second write | Tasks that all write one constant file are correct. |

Two tasks that fill a cache make the same system calls as two that overwrite a result. So every exemption lost data, and removing it failed correct jobs:

| Exemption or rule | What it caused |
| --- | --- |
| Hidden files, outside files and `.lock` names | Results in those places were lost. |
| Files that `--output` does not declare, for a shared PID file | Their data was lost, and an excluded task could remove the others' files (R4-2). |
| Any file that its writer had read | Tasks that printed their result's checksum overwrote each other. |
| `tmp` in the name | `fit_tmpl.csv` was lost (R13-2). As a whole word only, `tmpinput.dat` failed jobs (R17-6). |
| A file that holds its writer's process id | A task read back another's id (R13-1). Protecting it failed `echo $$ > job.pid` (R17-3), and tracing reads gave `fopen` an `EINTR` (R17-4). |
| Tracing `utimensat`, so that `touch -m` is no write | `shutil.copy2` raised `InterruptedError` (R13-7). Undone. |
| Tracing shared mappings | `mmap` was interrupted too, and watching temporary files blocked opens for 14 s (R12-1, R12-2). |
| Refusing a lost task's second append | Logs failed correct jobs (R13-5), and an append by `seek` passed (R13-4). Clearing the record at `ftruncate` doubled rows after `sort -o` (R17-1). Undone. |
| A 3 s timeout for another task's close | Late records failed correct tasks under load. Raising it in the tests only hid that. |

## Whether a copied file is an output

A trial run leaves `histos.root` in the submit directory, and every task's copy has it. Outputs added up to 404 instead of 4 after `chmod g+r *`, `mv *.txt out/`
or an update through `numpy.memmap`, and HDF5 repeated the trial's rows because it rewrites its header. Copying no match breaks `--output '*'`, whose inputs
match too. Comparing content fails a Fortran task that writes the same bytes again. inotify cannot tell a truncation from an append; a private mapping can.

Reading a data file with an absolute path from the copy, and applying the writes to the original, lost another job's update of a database (K10, R6-1). It was undone.
A rule that translated `../` by the normalized text removed the first command of `sh -c '. $DIRECTORY/../../setup.sh; ...'`, and the job completed.

## Processes that outlast the command

Killing them silently completed a job with 2 of 3 outputs. Exempting idle daemons killed processes that would write later, and servers that collect results;
a process that died during a scan also looked like one. Two cases stay open, because an exit status does not name the sender of a signal:

- **R17-5.** A helper that kills its child with SIGKILL after `kill $!` looks like the OOM killer, and fails the task. `kill $!; wait` avoids it.
- **R17-7.** SIGTERM, SIGINT and SIGHUP in the first second count as the command's own `kill $!`, since a handler may raise them again or forward them.
  Requiring a pending signal would fail correct jobs by chance. An exact rule must trace every `kill`.

## Attempts that outlive their agent (T10-1)

An old supervisor started tasks after the job had completed elsewhere, and emptied their results. Supervisors now hold a lease. Stopping commands with SIGSTOP
failed: shells with job control skipped a step, locks stayed held, and on a resumed machine it came too late. A cancellation during the agent's outage still lets
commands start: waiting for the agent before each start would stop all jobs during its restart.

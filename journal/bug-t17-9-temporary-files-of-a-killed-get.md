# A killed get leaves its temporary files (T17-9)

**Found by.** A model that tested `costage get`.

**How it showed.** After SIGTERM or SIGHUP, `get -r --no-clobber` exited with 0, and the copy still had truncated `.costage-*.part` files.

**Cause.** `get` handles neither signal, and the names are random.

**Fix.** `costage get` handles both signals like Ctrl-C, removes its temporary files, and then ends by the signal. A temporary name has the
writer's process id and a hash of the boot id, the PID namespace and the target's name. `costage get` first removes the files
that match one of its targets and whose process no longer exists.

**Cost.** One listing of each target directory. The signals take up to 1 s longer to end the command.

**Still open.** After SIGKILL, another host, PID namespace or boot cannot tell whether the writer has ended. fsspec's `get` sets no handlers and removes no earlier files.

**Rejected without a trial.** A lock on the temporary file: NFS and Lustre can be mounted with host-local locks, so a running `get` could lose its file.
`O_TMPFILE`: NFS lacks it.

**Tests.** `test_terminated_get_leaves_no_temporary_file`, `test_resumed_get_removes_only_the_temporary_files_of_ended_processes`, and the expected failure
`test_get_that_is_resumed_on_another_host_leaves_no_temporary_file`.

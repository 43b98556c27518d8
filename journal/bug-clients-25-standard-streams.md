# Commands dropped bytes of their standard streams (clients 25, 32)

**Found by.** A model that tested the clients.

**How it showed.** With PYTHONUNBUFFERED, `cat` dropped bytes after SIGSTOP. `put -` saved a prefix of a non-blocking
pipe. Both exited with 0.

**Cause.** `shutil.copyfileobj` ignores a short write, and takes a read that would block for the end.

**Fix.** The entry point replaces standard input and output by streams that wait and repeat, which covers every command.
Clearing O_NONBLOCK was rejected, since other processes share that flag.

**Test.** `tests/cluster/test_client_acknowledgements.py`,
`test_commands_transfer_every_byte_through_non_blocking_pipes`.

**Cost.** None.

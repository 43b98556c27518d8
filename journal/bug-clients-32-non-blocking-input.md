# `costage put -` saved a prefix of a non-blocking input

**Found by.** A model that tested the clients.

**How it showed.** With O_NONBLOCK on its pipe, the command saved the first bytes as a complete output.

**Cause.** `copyfileobj` took the None of EAGAIN for the end of the file.

**Fix.** The commands' standard streams wait until they can transfer.

**Test.** `tests/cluster/test_client_acknowledgements.py`,
`test_commands_transfer_every_byte_through_non_blocking_pipes`.

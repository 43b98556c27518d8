# Clients 20: a forked child crashed at its exit after a large save

A model that tested the Python API saw SIGSEGV in each child that called `sys.exit`. Resolving an address had started libuv's
thread pool, whose destructor joins threads that the child does not have. uvloop uses that pool in `sock_connect` too, and a
read would have used it for a server with a host name.

Reads and saves now connect through `transfer/sockets.py`, which uses none of those calls.
`FORK_AFTER_SAVE` in `tests/cluster/test_client_processes.py` shows it.

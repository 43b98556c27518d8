# Clients 17: Ctrl-C during a read could block all later reads

A model that tested the Python API sent SIGINT to a reader that caught it and went on. `threading.Condition` takes and releases
its lock in Python code, so the exception could leak the process-wide read-ahead lock.

Using the lock itself in `with` was not enough: `Condition.wait` releases it in Python code too, and `Event.wait`,
`Future.result` and `Thread.start` all use a condition. The read path now uses `client/interrupts.py`, which has no lock.
`INTERRUPTED_READS` in `tests/cluster/test_client_processes.py` raises at each such point in turn.

A save above 1 MiB waited through `concurrent.futures`, whose leaked lock would block the I/O thread. It now waits in the same way
as a read; `INTERRUPTED_SAVES` tests it.

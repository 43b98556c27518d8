# Clients 24 and 30, stress 8: abandoned reads kept their threads during an outage

Models that tested the gateway and the mount abandoned reads of a file whose servers were down, until no other file was served.
Lookups asked whether their caller still waited, but `ReadCall.wait_until` never did.

It now asks after a second. The gateway passes the check on to the thread that reads later batches. The kernel sends no interrupt
for read-ahead, so the mount also ends a read whose thread has exited. Neither counts as a failed read of the task.
`test_blocked_read_ends_when_its_caller_has_gone` in `tests/cluster/test_client_processes.py` shows the cause.

# Clients 18, storage 8: a forked child lost its open output

Models that tested the clients and the storage forked with an output open, closed it in the parent and replaced it. The child
took a lease only at its first read, by which time the version was gone.

The child now continues the inherited leases under its own id from the fork on, and the parent keeps them for 10 s after a fork.
Renewing at once in the child would still have raced with the parent's release. Cost: a child with an open output has a thread.
`test_forked_child_renews_the_lease_of_an_output_that_it_has_not_read` in `tests/cluster/test_client_processes.py` shows it.

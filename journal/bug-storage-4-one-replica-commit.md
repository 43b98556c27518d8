# A save was acknowledged after one of its replicas was erased

**Found by.** A model that tested the storage core.

**How it showed.** One site's disks were erased while the other replica was still being written. `close()` returned, and
the loss of one site lost the output.

**Cause.** The commit trusted the client's word, however old, and checked only for lost servers.

**Fix.** The agent that forwards a commit asks the servers which blocks they hold. The broker expires the upload if a
replica is not whole on servers that are up, and makes the client wait if too many did not answer.

**Test.** `tests/cluster/test_commit_evidence.py`, and `tests/unit/test_broker_storage.py`:
`test_commit_needs_both_replicas_on_the_present_disks`.

**Cost.** One more round trip to the second site for each save. An expired upload is written again whole.

**Notes.** Comparing disk ids was considered first. It misses a disk that was rolled back, and a server that the client
had skipped.

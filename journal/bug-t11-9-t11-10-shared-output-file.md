# Threads and forked children that shared an output lost or repeated writes

**Found by.** A model that tested the Python API.

**How it showed.** Concurrent `fsync` calls on one `ab` file kept one of four records, and a late one undid a returned `close`.
After a forked child's `close` or `fsync`, the parent saved the same append again.

**Cause.** Saves had no lock, and each process had its own record of what was saved. A file thus took its own save for
another writer's.

**Fix.** A lock orders a file's writes and saves. Processes save under a lock on the spool, and keep that record in shared memory.
If one is killed during a save, the others' appends raise, since its result is unknown.

**Cost.** A write waits during another thread's save. It caused [R10-6](bug-r10-6-save-in-a-signal-handler.md).

**Test.** `tests/cluster/test_client_acknowledgements.py`: `test_concurrent_saves_of_one_file_keep_each_record_once` and
`test_save_by_a_forked_child_repeats_no_append`.

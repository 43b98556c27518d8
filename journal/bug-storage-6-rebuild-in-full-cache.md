# A full cache never rebuilt the blocks of a lost or drained host

**Found by.** A model that tested the storage core, and one that tested drains.

**How it showed.** After the loss of a host, 64 replicas stayed without some blocks. A drain stalled in the same way,
although another site was empty.

**Cause.** The moved cells overfilled the remaining servers, and the eviction for rebuilds spared every retained file.

**Fix.** Retained files are copied to sites with spare space, and then evicted as surplus. If no site takes any for 10
s, those that no queued job needs are evicted, except during a drain, which waits.

**Test.** `tests/unit/scheduler/test_draining.py`: `test_retained_files_make_space_for_moved_cells`.

**Cost.** The readers of a file that is evicted in this way wait for the end of its recall window.

# Cancelling and resubmitting a job repeated tape reads

**Found by** a model that tested tape services.

**Symptom.** On the `rest` backend, 20 files took 38 tape reads, none logged with a cause.

**Cause.** The mover returned every withdrawn order without a spool file, and released its file although it was online.

**Fix.** A withdrawn file is polled once more. If it is online it is downloaded; otherwise it is cancelled and its order
returned. An online file without an order stays pinned for the recall window, unless its buffer space is needed.

**Test.** The first two tests of `tests/unit/test_stage_queue.py`. The reproduction holds.

**Cost.** Files that nobody needs may be downloaded and cached.

**The race.** A file that came online between the poll and the cancellation was still released. With `rest`, a poll now
follows the cancellation, and such a file keeps its pin (`test_file_that_comes_online_just_before_its_cancellation_is_downloaded`).
A stage command's `cancel` had to release by itself, so no order of calls could avoid the race. It now prints those files instead
(`test_file_that_comes_online_just_before_its_cancellation_is_read_before_its_release`). An older script works, and keeps the race
until it is changed. A `poll` after `cancel` was rejected: it also prints failed files, which may include the cancelled ones.

# A lost task repeated its append after a rewrite in place (R17-1)

**Found by.** A model that tested the fixes of the worker.

**Symptom.** `sort -o rows rows; echo {index} >> rows` completed with a row twice after the loss of its supervisor.

**Cause.** The fix of R13-5 cleared `stale_writers` at `ftruncate(fd, 0)`, although the task may have read the rows to write them back.

**Fix.** That fix is undone.

**Test.** `test_rerun_repeats_no_append_after_a_rewrite_in_place`.

**Cost.** A lost task that empties its file with `ftruncate` and then appends [fails until a retry](bug-r13-5-refused-appends.md).

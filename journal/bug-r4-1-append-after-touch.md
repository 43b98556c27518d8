# Tasks that touched a local file and then appended to it failed

**Found by.** A model that tested the attribution of local writes.

**Symptom.** A correct job failed as `output_overwritten`.

**Cause.** The periodic scan of descriptors skipped a file that had been reopened meanwhile, so the descriptor of
`touch` seemed to stay open.

**Fix.** An append first rescans its task's descriptors if one may lack `O_APPEND`.

**Test.** `test_task_that_keeps_reopening_a_touched_file_blocks_no_other`.

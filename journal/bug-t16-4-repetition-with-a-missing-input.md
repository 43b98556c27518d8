# T16-4: a repeated `--name` returned the result of a replaced input

**Found by.** A model that tested jobs.

**How it showed.** One input of a job was replaced, and another removed. The same `run --name` printed the old result.

**Cause.** One missing path skipped the whole comparison.

**Fix.** If a path is missing, each of the others is resolved by itself, and any file that the job lacks is a conflict.

**Test.** `test_repetition_compares_the_inputs_that_remain`.

**Limit.** While a path is missing, further removals are no conflict.

**R18-6.** A model that tested the first fix found that 100,000 paths stalled the broker for 8 s. Archive files are now looked up together, which still adds to the submission's time:
`test_repetition_looks_up_the_remaining_archive_paths_together`.

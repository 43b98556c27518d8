# T16-4: a repeated `--name` returned the result of a replaced input

**Found by.** A model that tested jobs.

**How it showed.** One input of a job was replaced, and another removed. The same `run --name` printed the old result.

**Cause.** One missing path skipped the whole comparison.

**Fix.** If a path is missing, each of the others is resolved by itself, and any file that the job lacks is a conflict.

**Test.** `test_repetition_compares_the_inputs_that_remain`.

**Limit.** While a path is missing, further removals are no conflict.

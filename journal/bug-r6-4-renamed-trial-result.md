# Every task saved a renamed trial result

**Found by.** A model that tested jobs.

**Symptom.** With `mv *.txt out/`, the outputs summed to 404 instead of 4.

**Cause.** Unwritten files of the copy were recognized by name.

**Fix.** Under another name, they are recognized by inode, size and modification time.

**Test.** `test_renamed_trial_result_is_no_output`.

**After a `touch` or an append (R8-6).** The time then differs. A private mapping shows that the inode was never truncated, and the task fails
(`test_change_of_a_renamed_trial_result_fails_the_task`). Each mapping needs a descriptor, so only the 64 newest data files have one.
A parameter file that is moved into an output and extended makes the same calls, and fails too (R12-3); `cp` avoids that.

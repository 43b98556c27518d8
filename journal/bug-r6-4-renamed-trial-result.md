# Every task saved a renamed trial result

**Found by.** A model that tested jobs.

**Symptom.** With `mv *.txt out/`, the outputs summed to 404 instead of 4.

**Cause.** Unwritten files of the copy were recognized by name.

**Fix.** Under another name, they are recognized by inode, size and modification time.

**Test.** `test_renamed_trial_result_is_no_output`.

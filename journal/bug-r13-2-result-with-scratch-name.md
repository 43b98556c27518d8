# A result with `tmp` in its name was overwritten (R13-2)

**Found by.** A model that tested the fixes of local files.

**Symptom.** An `--output` job completed with only the last task's `fit_tmpl.csv`.

**Cause.** The scratch exemption applied with `--output`, and matched `tmp` inside words.

**Fix.** It does neither.

**Test.** `test_consecutive_tasks_that_overwrite_a_file_fail_the_job`.

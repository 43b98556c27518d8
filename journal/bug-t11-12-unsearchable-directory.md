# `--output` skipped a directory without permissions

**Found by.** A model that tested jobs.

**Symptom.** After `chmod 644 b`, a job with `--output '*/result'` completed without `b/result`.

**Cause.** `glob` ignores `EACCES`.

**Fix.** Each directory that a prefix of the pattern matches must be readable and searchable.

**Test.** `test_inaccessible_directory_hides_no_match`.

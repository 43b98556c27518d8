# Workers overwrote `sums_2017.txt` and `sums_2018.txt`

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** The job completed with 2 of 6 lines.

**Cause.** Any two names that differed only in digits were taken for the files of single tasks.

**Failed attempt.** Counting the numbered names against the tasks missed programs with as many shared files as tasks.

**Fix and test.** Each write is [attributed to its task](bug-k9-local-writes.md).

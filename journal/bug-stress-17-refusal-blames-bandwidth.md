# A refusal blamed bandwidth for a lack of space

**Found by.** A model that stressed the system.

**Symptom.** 30,000 files of 10 bytes were refused for 1 MB/s of bandwidth.

**Cause.** The explanation compared sizes without each file's overhead, and otherwise assumed bandwidth.

**Fix.** If the sites with enough bandwidth hold the plain size, the reason gives the size with the overhead.

**Test.** tests/unit/scheduler/test_stalled_jobs.py.

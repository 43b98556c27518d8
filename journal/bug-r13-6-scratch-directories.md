# Scratch directories and a child's PID file fail jobs (R13-6)

**Found by.** A model that tested the fixes of local files.

**Symptom.** Tasks failed that reused `scratch/input.dat`, or wrote `$!` to one file.

**Cause.** Only the base name marks a scratch file, and children's ids were not recorded.

**Fix.** The ids of unreaped children are recorded. The directory case is open, since results often lie below `/scratch`.

**Test.** `test_tasks_may_reuse_a_file_in_a_scratch_directory`.

# An error named only one appended file (R13-3)

**Found by.** A model that tested the fixes of local files.

**Symptom.** The error named a log, so the user retried, and another file's rows were doubled.

**Cause.** A task fails at its first refused append, and a retry permits all.

**Fix.** The error also asks for the repair of every other appended file. It does not name them, and local 1 remains.

**Test.** `test_lost_task_does_not_repeat_its_append_to_a_local_file`.

# R6-6: `costage put -` of equal data failed its job

A model that tested the fix of [T8-8](bug-t8-8-collisions-of-saved-outputs.md) let each task pipe one header to one name, and ignore the refusal.

**Cause.** That fix looked only at the size of the existing output. So it also missed a stream that an empty output had refused.

**Fix.** A task's `put` reads the refused stream, and compares its size and checksum, as it does for a file.

**Test.** `test_put_to_a_name_in_use_fails_the_job_unless_its_data_is_saved`.

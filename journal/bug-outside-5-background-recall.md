# A stage command's background recall was killed

**Found by** a model that tested tape services and catalogs.

**Symptom.** `stage` ran `recall &` and exited, and the mover killed the recall at its timeout, again and again.

**Cause.** The mover waited for the end of pipes that the child had inherited.

**Fix.** The command's streams are temporary files, and the mover waits for its exit. A recall command had the same wait
after the file's last byte.

**Test.** `test_stage_command_may_leave_its_recalls_in_the_background`,
`test_daemon_that_inherits_the_output_of_a_recall_command_does_not_block_it`.

**Mistake.** The first version returned a short chunk for a file that was longer than its catalog size, and then waited
for a command whose pipe was full. `test_output_beyond_the_size_of_the_file_reaches_the_caller` shows that.

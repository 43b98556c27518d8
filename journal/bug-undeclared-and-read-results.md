# Two exemptions lost local results (R4-2, K9)

**Found by.** Models that reviewed the fixes of local writes.

**Symptom.** With `--output`, a job completed although its tasks overwrote `$COSTAGE_SUBMIT_DIRECTORY/rows.csv`, or an excluded task had
removed the others' files. So did one whose tasks all wrote `../results/sum.txt` and printed its checksum.

**Cause.** Every file that `--output` does not declare was exempt, and so was every hidden or outside file that its writer had read.

**Fix.** The first exemption is gone. The PID file that it was made for is recognized by its content: the id of its writer, or of that
process's parent. The second now needs `tmp`, `temp` or `scratch` in the file's name.

**Rejected.** Protecting undeclared files only from removal. An overwrite loses as much, and makes the system calls of a status marker.

**Test.** The two `*_has_removed` tests and `test_consecutive_tasks_that_overwrite_a_file_fail_the_job` have their earlier workloads again.
`test_undeclared_file_may_be_overwritten_only_if_no_data_is_lost` and `test_next_task_may_reuse_a_scratch_file_that_is_not_visible`
each expected one such loss, and now expect the failure.

**Cost.** Tasks fail if they write different texts to one status file, as they do without `--output`, or reuse a scratch file that
is neither named so nor in a temporary directory.

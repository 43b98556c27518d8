# R18-7 (open), R20-3: a requested copy of a shared output after a restore

**Found by.** Models that tested the fix of [T18-4](bug-t18-1-t18-4-restore-of-a-completed-job.md), and then that of R18-7.

**How R18-7 showed.** A job appended to an older log, and completed after the backup. After the restore, its retry asked for a rename or a copy without the job's rows.
With that copy in place, the task failed with "may have data of the job from before the restore".

**Cause.** The `was_completed` check of `require_counted_base` also refuses a file that was saved after the restore, at the job's request.

**Tried, and undone.** Exempting the job's `appended_paths` from that check. It caused R20-3.

**How R20-3 showed.** The backup had a job that had asked for a copy. The user supplied it, the retry completed, and the user appended to the log.
After the restore, another retry completed with the job's rows twice.

**Cause.** `attribute_replaced_files` trusts the restored request, although the job has since appended to the copy. Only the `was_completed` check stops that retry.

**Fix.** The exemption is removed, since a visible failure is better than a wrong answer. Not tried: distrusting a request that precedes the restore of a completed job.

**Test.** `test_restored_request_for_a_copy_does_not_let_a_retry_repeat_an_append` for R20-3.
`test_retry_of_a_completed_job_after_a_restore_extends_the_copy_that_it_has_asked_for` is the expected failure of R18-7.

**Cost.** R18-7 is open again: the user must rename the file.

# R16-2: a job could not list the directory of a failed job's log

**Found by.** A model that tested jobs.

**How it showed.** A resubmitted job appended to its predecessor's log, and listed that directory on the mount. It got `EIO`, and failed.

**Cause.** Since [T13-2](bug-t13-2-appends-to-partial-results.md), the log stays a partial result of the failed job.

**Fix.** A job that has data in such a file lists the directory as `/outputs/USER` is listed: the file gets an alias, so a glob that matches it still fails.
The refusal now says that the file may be renamed or removed.

**Rejected.** Letting the job select the file. A log and a table of rows look the same, so its merge would omit the failed job's missing rows.

**Test.** `test_job_lists_the_directory_of_a_failed_jobs_log_that_it_has_appended_to`.

**Limit.** The Python API and HTTPS have no aliases, and still refuse that listing.

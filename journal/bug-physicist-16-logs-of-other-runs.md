# A completed job's logs were not those of its result

**Found by.** A model that tested jobs as a physicist would run them. A model that checked histories found the
superseded run too.

**Symptom.** `costage logs` printed a superseded run or an excluded task, or nothing at all after an exclusion with
`--site any`, and exited with 0. An excluded task could also hide a missing log.

**Cause.** Any success marker at the first site that had one counted, and a job without a site was taken to have no
logs.

**Fix.** At each requeue the broker records which tasks the new attempt has to run. Agents return only runs from that
attempt on, and no excluded task. The client asks every site for a job without one.

**Test.** `tests/unit/test_job_logs.py`, `test_status_records_the_attempt_that_counts_for_each_task`.

**Cost.** `JobStatus.rerun_tasks`: a bitmap for each attempt that has finished a task.

**Rejected or open.** Comparing the sites' highest attempts would show a superseded run once the right one's directory
is removed.

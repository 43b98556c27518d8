# An outage of the brokers failed jobs that should have been revoked

**Found by.** The history checker, as `unexplained_failure`.

**How it showed.** No broker was active for about `server_lost_timeout`. Two jobs without tasks passed their time limits while their saves waited. They ended as
`failed` with `workers_lost`, and the one with `--on-revoke requeue` did not run again.

**Cause.** [The lease](bug-t10-1-superseded-attempt.md) kills a command shortly before the broker may revoke its job as `site_unreachable`. If the
agent's report came first, the kill counted as the job's own failure.

**Fix.** The kill has the code `site_unreachable`, and revokes a job without tasks, as the broker would. The kill itself must stay, since an agent cannot
tell an outage of the brokers from a partition of its site.

**Tests.** `test_kill_for_an_expired_lease_revokes_a_job_without_tasks`, `test_kill_for_an_expired_lease_queues_the_tasks_of_a_job_again`.

# The loss of etcd's disks took the environments of queued jobs

**Found by.** The project's documents listed it as a limit.

**How it showed.** After the documented recovery, an acknowledged job failed at its launch.

**Cause.** An environment is outside the log, so no broker or agent had a copy to rewrite.

**Fix.** The followers' watch also covers the environments, which arrive with their delta or before it. Each broker and agent keeps
them, encrypted, on its disk, and a broker collects them before it rewrites etcd.

The first fix polled them into the brokers' memory. That lost them in a restart, within 0.5 s of a submission, and for retries.

**Test.** `tests/cluster/test_job_environments.py`:
`test_environment_of_a_waiting_job_survives_the_loss_of_all_etcd_and_broker_disks`.

**Cost.** The encrypted value is on every broker's and agent's disk until the broker deletes it from etcd.

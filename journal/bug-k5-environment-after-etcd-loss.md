# The loss of etcd's disks took the environments of queued jobs

**Found by.** The project's documents listed it as a limit.

**How it showed.** After the documented recovery, an acknowledged job failed at its launch.

**Cause.** An environment is outside the log, so no broker or agent had a copy to rewrite.

**Fix.** Each broker keeps the encrypted environments of unfinished jobs in memory, and writes them back before it
rewrites etcd.

**Test.** `tests/cluster/test_job_environments.py`:
`test_environment_of_a_waiting_job_survives_the_loss_of_all_etcd_disks`.

**Cost.** Each broker reads each environment once. A broker that restarts while etcd is lost has none, and a copy
follows its submission by up to 0.5 s.

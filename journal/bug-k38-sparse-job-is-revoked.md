# A sparse job that exceeded its disks was admitted and then revoked

**Found by** the disk benchmarks (also K35).

**Cause.** A job's access pattern is unknown until it reads. Only a command's second run got a lower rate.

**Fix.** The first measurement, after about 3 s, now lowers the rate with a notice, before a worker's 10 s window ends.
A cost that rises after 8 s may be a fault of the disks, and still ends in a revocation.

**Test.** `test_job_that_exceeds_the_disks_is_told_its_deliverable_rate_before_it_starves`.

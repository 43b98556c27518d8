# An agent with an old disk launched an attempt twice

**Found by.** Two models independently, which tested the control plane and checked histories.

**Symptom.** The job completed with every appended line twice.

**Cause.** Only an empty disk made the agent doubt that an unreported attempt was new. A record without a handle was
launched again too.

**Fix.** After a start from a disk that may be old, the agent launches no attempt that was running already and has no
handle. Such a job fails as `workers_lost`; one with tasks queues again.

**Test.** `test_attempt_without_a_handle_is_launched_only_from_a_current_disk`.

**Cost.** A reboot looks like an old disk, so it fails a job that the broker launched in the seconds of the outage's
start.

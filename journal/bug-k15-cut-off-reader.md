# A reservation completed although a cut-off worker had failed

**Found by.** The project's own review.

**Symptom.** The worker's framework skipped the file, and the end of the `reserve()` block raised nothing.

**Cause.** The release took the absence of a report for success.

**Fix.** Each worker process keeps a watch request open, and renews it only after its reports have arrived. A release
needs a renewal, at any agent, or an orderly close from each. After 20 s without one, the reservation fails.

**Test.** `test_reservation_completes_only_if_its_cut_off_worker_is_confirmed`.

**Cost.** The loss of a worker's machine fails the reservation, even if the framework has repeated its work.

**Further cases.** The agent forgot the processes at a restart, and asked other agents only if one of its own was silent. It now
logs them and always asks, which takes 1.5 s if one is mute. A release without the site's agent fails the reservation. The holder
also sends the reports that its own host's workers have left in shared memory. Tests: `tests/unit/test_reservation_readers.py`,
`test_release_reports_the_failure_of_a_local_worker_that_reached_no_agent` and the test after it.

**No fix is possible** for a process on another host that has never reached an agent. To the holder and the cluster, that run equals
one in which the process was never started, which must complete. The process could withhold its error until an agent has it, but
the caller's timeout and the notice at a cut-off site are promised too. It raises, so its own program knows.

# A reservation completed although a cut-off worker had failed

**Found by.** The project's own review.

**Symptom.** The worker's framework skipped the file, and the end of the `reserve()` block raised nothing.

**Cause.** The release took the absence of a report for success.

**Fix.** Each worker process keeps a watch request open, and renews it only after its reports have arrived. A release
needs a renewal, at any agent, or an orderly close from each. After 20 s without one, the reservation fails.

**Test.** `test_reservation_completes_only_if_its_cut_off_worker_is_confirmed`.

**Cost.** The loss of a worker's machine fails the reservation, even if the framework has repeated its work.

**Open.** A process that never reaches an agent sends nothing, so to the cluster it equals one that was never started;
only its own exception can tell. The agent also forgets the processes when it restarts, and asks other agents only if
one of its own is silent.

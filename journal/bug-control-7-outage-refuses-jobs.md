# A site's outage refused its acknowledged jobs

**Found by.** A model that tested the control core.

**Symptom.** A queued job ended as `refused` once its site's servers counted as lost.

**Cause.** Lost servers did not count as an outage in the repeated feasibility check.

**Fix.** For an acknowledged job they do, while their site's agent is silent and for `server_lost_timeout` afterwards.

**Test.** tests/unit/scheduler/test_stalled_jobs.py.

**Notes.** The first attempt waited for every lost server of the configuration. Ten simulation tests then failed with
unfinished jobs, because they destroy servers for good.

Only the site that the job names counts: waiting for any silent site left a job unfinished in simulation seed 51.

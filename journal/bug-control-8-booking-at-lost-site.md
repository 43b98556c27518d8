# A job cancelled at a lost site kept its booking

**Found by.** A model that tested the control core.

**Symptom.** Other jobs waited for its bandwidth, and its retry was refused.

**Cause.** The booking waited for the time limit even if the job had ended.

**Fix.** An ended job's booking is released once its site has been silent for `server_lost_timeout`.

**Test.** tests/unit/scheduler/test_stalled_jobs.py.

**Cost.** Workers at a site that is only cut off may run until it returns, and their attempt can save nothing. Shares without
`--output` may still write in the job's directory, so their retry is refused until the agent reports or the time limit has passed.

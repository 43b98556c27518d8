# A cold read waited for a day in an idle cluster

**Found by.** A model that tested the control core.

**Symptom.** With caches full of retained files that no job needed, a read outside a job waited for cache space.

**Cause.** Such a read evicted only files outside their recall window.

**Fix.** If no site has other space, it also evicts retained files that no job needs. `best_effort_fraction` still
bounds these reads.

**Test.** tests/unit/scheduler/test_stalled_jobs.py.

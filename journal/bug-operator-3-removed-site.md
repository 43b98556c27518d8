# The removal of a site stopped every broker

**Found by.** A model that tested the operator's tools.

**Symptom.** After the documented removal of a site that a plan or a queued job named, each leader resigned with a
`KeyError`.

**Cause.** The scheduler's site masks cover only the configured sites.

**Fix.** Before it loads any plan, a new leader ends or requeues the jobs of sites that the configuration lacks, as
`site_removed`, and drops such sites from the sources of other plans.

**Test.** tests/unit/scheduler/test_job_isolation.py.

**Cost.** While a site is being added, a broker that still has the old configuration and becomes active ends that site's
jobs, with this reason.

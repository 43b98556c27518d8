# A wide job with cold files starved behind smaller jobs

**Found by.** A model that tested the control core.

**Symptom.** It stayed queued with its files in the spool while later jobs started.

**Cause.** It was too early to be admitted, and its start was not protected while its files were not on disk.

**Fix.** A site's first waiting job is admitted once all of its files are on order.

**Test.** tests/unit/scheduler/test_stalled_jobs.py.

**Cost.** That job pins its space earlier.

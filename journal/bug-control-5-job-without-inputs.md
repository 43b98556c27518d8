# A cancelled job without inputs stopped every leader

**Found by.** A model that tested the control core.

**Symptom.** With its agent down, a job was cancelled and its input removed. Every later leader resigned with an
`IndexError`.

**Cause.** An empty list became a float array in the read plan, and any exception in planning ended the term, so each
successor repeated it.

**Fix.** The array has an integer type. `isolate_job` surrounds each step that plans, loads or supervises one job: an
exception there fails that job as `internal_error`. It does not surround a whole tick, which would commit half of
another component's changes, and errors of the broker's own disk pass through it.

**Test.** tests/unit/scheduler/test_job_isolation.py.

# A very low rate broke the status page

**Found by.** A model that stressed the system.

**Symptom.** Every agent answered 500.

**Cause.** The default time limit had no bound, and the page converted its end to a `datetime`.

**Fix.** The default is at most 365 days. The page reduces each time to its position in the week, which is all that it
shows.

**Test.** tests/unit/scheduler/test_stalled_jobs.py.

# R6-5: `{file}` runs with equal results replaced each other's output

A model that tested the fix of [T8-8](bug-t8-8-collisions-of-saved-outputs.md) let four runs save their input's size under one name. The job completed with one result.

**Cause.** The supervisor compared the contents that clients logged, and took equal bytes for a constant file. A gateway could not write that log at all.

**Fix.** The log is gone. Each save, rename and removal names its run, which the library and the gateway take from the token file, and the mount from
the supervisor. An output stores the first run whose data it has, and the broker refuses a later run's overwrite, as it does another task's. So the
earlier result also survives.

**Rejected.** Accepting equal bytes from a run that also saves another result, as `--output` does. An appended log would then hide the loss.

**Cost.** A run that saves a constant file again in the job's directory fails, and must test for it first.

**Tests.** `test_run_keeps_what_an_earlier_run_has_saved`, whose cases "equal bytes" and "HTTPS" failed before the fix, and
`test_run_cannot_destroy_the_data_of_an_earlier_run`.

# A PUT with any precondition overwrote another task's output

**Found by.** A model that tested the fixes for jobs.

**Symptom.** Four tasks used `If-Match: *` or `If-Unmodified-Since` on one name, and the job completed with one result.

**Cause.** The broker took every conditional save for an update that derives from the replaced version.

**Fix.** Only `If-Match` with an ETag counts as that.

**Test.** `test_precondition_without_an_etag_permits_no_overwrite_of_another_tasks_output`.

**Cost.** None.

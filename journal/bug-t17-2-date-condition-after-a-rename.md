# If-Unmodified-Since missed a replacement by rename (T17-2)

**Found by.** A model that tested the gateway.

**How it showed.** An older file was renamed onto an output. A `PUT` or `DELETE` with the output's earlier `Last-Modified` then destroyed it.

**Cause.** The gateway compared the time of the save, which a rename keeps.

**Fix.** An entry has the optional field `renamed_at`, which `Last-Modified` and the condition use. ETags, the mount and fsspec keep the time of the save.

**Test.** `test_date_precondition_notices_a_replacement_by_rename`.

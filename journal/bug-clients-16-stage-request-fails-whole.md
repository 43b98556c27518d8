# One file broke a whole Tape REST request

**Found by** two models, which tested the clients and the tape services.

**Symptom.** After the removal of a pending file from the catalog, every poll gave 404. An invalid path, an oversized
file or a missed start deadline failed all files.

**Cause.** Errors about one file left the request's loop, and any refusal or failure of the job was applied to all of
its files.

**Fix.** Removed, invalid and oversized files fail alone. After `input_removed` or a revocation the others get a new
job, and files that do not fit together get consecutive jobs.

**Test.** `test_stage_requests.py`, `test_tape_rest_api`.

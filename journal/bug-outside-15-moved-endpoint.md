# A moved endpoint was never discovered

**Found by** a model that tested tape services and catalogs.

**Symptom.** Recalls stopped until the mover's restart.

**Cause.** The discovery's result was kept for the life of the process.

**Fix.** Any error repeats the discovery. The known endpoint stays in use while that fails.

**Test.** `test_moved_endpoint_is_discovered_again`.

# A renewed proxy was never used

**Found by** a model that tested tape services and catalogs.

**Symptom.** A mover stayed out of service after its proxy's renewal.

**Cause.** The health check kept the connection with the old certificate alive.

**Fix.** A change of `certificate_file` closes the open connections.

**Test.** `test_renewed_certificate_gets_a_new_connection`.

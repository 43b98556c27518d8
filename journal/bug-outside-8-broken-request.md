# One stage request whose poll or release failed stopped its mover

**Found by** a model that tested tape services and catalogs.

**Symptom.** No new request was sent, also after stage_timeout.

**Cause.** One exception ended the whole update, and only a successful poll could expire a request.

**Fix.** Faults are recorded for each request. Its files are requested again after ten poll intervals of isolated
failures, or at stage_timeout. A failed release never fails the drive.

**Test.** `test_broken_request_stops_no_file`.

**Cost.** The pins of a broken request are left to expire.

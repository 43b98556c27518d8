# A revoked reservation ended as completed

**Found by.** A model that checked histories of clients' requests.

**Symptom.** With `on_revoke="requeue"`, a `with` block that had read no file raised nothing.

**Cause.** The reservation began a second attempt, for which nobody had a token, and the release completed that.

**Fix.** A reservation that has started is never queued again.

**Test.** `test_revoked_reservation_is_never_queued_again`.

**Cost.** For a started reservation, `requeue` acts like `stop`.

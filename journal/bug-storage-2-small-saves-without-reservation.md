# Small saves bypassed reservation, accounting and abort

**Found by.** A model that tested the storage core and a model that tested the operator's tools.

**How it showed.** Refused saves of 1 MiB filled every disk while the broker counted them as empty. On a slow link 40
such saves repeated each other for ever. During a drain each left a first copy, which a restore brought back.

**Cause.** The agent wrote such an output before the broker heard of it, so nothing recorded its pieces, and each
timeout of that one request started another write.

**Fix.** That path is removed: every save reserves first. A refused commit or renewal aborts its upload in the broker.
Replicas with the old generations stay readable.

**Test.** `tests/cluster/test_commit_evidence.py`, and `tests/unit/test_broker_storage.py`:
`test_commit_without_a_reservation_is_refused`.

**Cost.** `small-outputs.md` measured 9 to 10 round trips for a new process without that path, instead of 3.7. It was
not measured again. A killed writer's small upload holds its quota for `upload_timeout`, as a large one does.

# A restore ended the leases of newer outputs

**Found by.** A model that tested the operator's tools.

**How it showed.** An output that was open across a restore and then replaced failed with `VersionConflictError`.

**Cause.** The search gave it another file id, and leases named the old one.

**Fix.** Agents hold leases by content id and follow the content to its present file id, which a renewal returns to the
reader.

**Test.** `tests/unit/test_leases.py`: `test_lease_follows_its_content_to_the_file_id_of_a_restore`.

**Cost.** A version that was already replaced at the restore has no record afterwards, so its reader still fails.

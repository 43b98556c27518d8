# An upload across a restore was acknowledged at one site

**Found by.** A model that tested the operator's tools.

**How it showed.** `close()` returned at the next renewal with one replica, and the output was lost with that site.

**Cause.** The search gave the open upload its name because one replica was whole, and the renewal took that name for a
commit.

**Fix.** New manifests say that a commit leaves a label, so unlabelled pieces get no name. A renewal without a record
makes the client start again.

**Test.** `tests/unit/test_recovery_search.py`: `test_upload_across_a_restore_starts_again_under_another_content_id`.

**Cost.** An upload across a restore is transferred twice.

# A save across a restore shared its pieces with a recovered file

**Found by.** A model that tested the operator's tools and a model that checked recorded histories.

**How it showed.** Removing the `recovered-` duplicates destroyed 20 of 30 acknowledged outputs.

**Cause.** The search registered the pieces of the open upload, and the commit then registered them again under another
file id.

**Fix.** A commit or renewal needs the record of its open upload. Without one the client saves again under a new content
id, and the spare file is removed if the search has ended. The search records recent commits that a label or a removal
marker proves, so that a repeated commit succeeds without a second effect.

**Test.** `tests/unit/test_recovery_search.py`: `test_upload_across_a_restore_starts_again_under_another_content_id` and
`test_commit_whose_reply_was_lost_before_a_restore_takes_effect_once`.

**Cost.** An upload across a restore is transferred twice.

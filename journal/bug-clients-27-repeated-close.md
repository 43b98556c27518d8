# A repeated close() committed twice (clients 27, 28; history 12)

**Found by.** A model that tested the clients, and one that recorded histories.

**How it showed.** `close()` timed out, its commit took effect, and another client replaced the output. The repeated
`close()` then undid that replacement. For an append it raised `ConflictError`, sometimes although the bytes were saved.

**Cause.** `save_file` resolved the pending commit and then saved again whatever the result. A conflict of the pending
commit was raised outside the loop that merges appends.

**Fix.** Writers tell the uploader of each change. A save with no change since the previous one, and the same
completeness, is the same request, and returns that commit's result. Comparing checksums was considered and rejected: a
rewrite with equal bytes is a new request. Two paths of the same kind were closed too: an authentication error no longer
counts as the commit's refusal, and a commit whose outcome the broker has forgotten is never replaced by a new upload.

**Test.** `tests/cluster/test_client_acknowledgements.py`, the tests of a repeated close.

**Cost.** A whole replacement whose commit stays unanswered for over an hour now raises `OutcomeUnknownError`, unless it
is the present version.

**The report's script** now ends in an error. It pauses etcd before `close()` and needs that call to commit, but a save now
reserves first, and so times out before its commit. The tests above lose the commit's reply instead.

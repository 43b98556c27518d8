# An interrupted learner could block etcd's quorum

**Found by** a model that read the launcher. It was not reproduced on real processes.

**Cause.** After a power loss during a member's replacement, the learner announced a vote that it did not have. A voter that was
also behind then waited for ever, so that the outdated voters would stay a minority.

**Fix.** Until the member has caught up, a flag makes its disk count as empty.

**Test.** `test_interrupted_learner_does_not_announce_a_vote`.

# Large file lists made a page or a delta that etcd refuses

**Found by.** A model that stressed the system; the delta's limit was in this journal (K23).

**Symptom.** Eight `--after` jobs with lists of 14 MiB shared a page of 79 MB, whose transaction was retried for ever.

**Cause.** Pages hold a fixed number of records, and deltas all requests that arrived during the previous commit.

**Fix.** A page above 32 MiB is stored in a segment, as groups of file pages already are. Users' requests wait for the
next delta once the present one has 8 MiB.

**Test.** tests/cluster/test_commit_limits.py, for the page.

**Cost.** `Checkpoint.page_segments` may have negative keys.

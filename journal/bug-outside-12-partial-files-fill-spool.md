# Deferred partial files blocked the spool

**Found by** a model that tested tape services and catalogs.

**Symptom.** Ten damaged files that each delivered a block kept all others from being read.

**Cause.** Each reserved its whole size, and only empty reservations were freed.

**Fix.** A partial file whose latest read added nothing is evicted if no delivery will free the space.

**Test.** `test_partial_files_give_up_their_spool_space_only_if_they_are_stuck`.

**Cost.** Its spooled part is read again, with cause `read_failed`. Evicting files that still progress was rejected: two
of them could evict each other without end.

# A corrupt disk that was over 55% full was never repaired

**Found by.** A model that tested the storage core.

**How it showed.** The server grew to 110% of its capacity, refused the remaining blocks, and a later disk loss caused
recalls.

**Cause.** A repair appended each block behind the corrupt one, whose space nothing reclaimed.

**Fix.** After a commit, a piece with more than 5% of quarantined space is rewritten without the blocks that were read
and found corrupt.

**Test.** `tests/unit/test_piece_store.py`: `test_repair_reclaims_the_space_of_the_corrupt_blocks`.

**Cost.** Such a repair writes its piece once more.

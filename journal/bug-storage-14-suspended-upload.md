# A suspended upload kept its disk space

**Found by.** A model that tested the storage core.

**How it showed.** 86 MB stayed under `incoming/` after `upload_timeout`, and a dataset that fitted was never staged.

**Cause.** An open write lived as long as its connection, also after the deletion of its piece.

**Fix.** A deletion marks the piece's open writes, and the session discards them while it waits for its client.

**Test.** `tests/unit/test_stalled_transfers.py`: `test_deletion_discards_the_open_write_of_an_idle_client`.

# Transient read errors counted as lost blocks

**Found by.** A model that read the code.

**How it showed.** A piece that was verified or listed while its disk returned `EIO` had no blocks afterwards, until the next
scrub. Listings also omitted manifests and labels, which a restore needs.

**Cause.** A failed scan was saved as the piece's index, even if the whole disk was unreadable.

**Fix.** An operation on an unreadable disk fails and changes nothing. On a readable disk, an error counts only if it
repeats.

**Test.** `tests/unit/test_disk_failures.py`: `test_transient_read_errors_lose_no_block`.

**Cost.** A bad sector is read twice.

# A corrupt ledger kept a mover from starting

**Found by** a model that tested tape services and catalogs.

**Symptom.** The mover exited at each start with "file is not a database".

**Cause.** Every error of SQLite was fatal, and no entry had a checksum.

**Fix.** Entries and the epoch have checksums, which earlier ledgers may lack. A corrupt ledger is moved aside, and the
mover continues as with an empty disk.

**Test.** `test_zeroed_page_or_flipped_bit_gives_the_saved_state_or_none`.

A note said that a damaged format version still stopped the mover. A test showed the opposite: `UsageError` is a `ValueError`,
so even a newer format was discarded as corrupt. The version is now also a row, and a ledger is refused exactly if both
agree on another version (`test_ledger_of_another_format_is_refused`).

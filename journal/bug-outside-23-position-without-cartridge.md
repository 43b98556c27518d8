# An import ignored a position without a cartridge

**Found by** a model that tested tape services and catalogs.

**Symptom.** A dump with new positions and no cartridge column reported its files as unchanged.

**Cause.** The registrar took a missing cartridge for a missing position, and could not tell position 0 from none.

**Fix.** `ArchiveFile.has_zero_position` tells them apart. Each value that a row gives is applied, and the others are
kept.

**Test.** `test_import_changes_exactly_the_given_parts_of_a_tape_position`.

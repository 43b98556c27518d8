# A restore brought back removed outputs

**Found by.** A model that tested the operator's tools and a model that checked recorded histories.

**How it showed.** An output came back if one of its sites was down at its removal, or if an earlier restore had left a
second copy of its pieces.

**Cause.** A tombstone counted only for its own site and generation. It cannot count for more, because a move leaves the
same tombstone.

**Fix.** A removal, replacement or abort stores a marker for the whole content on two servers of every site, and the
reply waits for the first. The broker copies markers again when disks change or drain. The search applies a marker
everywhere.

**Test.** `tests/unit/test_recovery_search.py`: `test_removal_applies_to_a_site_that_missed_it` and
`test_removal_survives_the_replacement_of_every_disk`.

**Cost.** Two empty files at each site for 7 days, and a listing of them at each failover or change of a disk.

**Notes.** A restore keeps a maintenance, so `admin status` stayed at 1 after the site's return. A maintenance whose
servers are all up is now a notice.

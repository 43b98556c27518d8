# A restore took a lost output for a removed one

**Found by.** A model that read the code.

**How it showed.** All state was lost, and the disks of an output returned old. Its dataset shrank without an error.

**Cause.** An old disk keeps its id, which counted as evidence of a removal whose markers had expired.

**Fix.** Markers can have expired only if the backup is over 7 days old. With a younger one, the output stays listed and
fails its readers.

**Test.** `tests/unit/test_recovery_search.py`: `test_output_that_old_disks_lack_fails_its_dataset`.

**Cost.** With an older backup, both histories leave the same disks. Calling such outputs lost would bring back every removed
name, whereas the loss takes two sites at once, which no promise covers.

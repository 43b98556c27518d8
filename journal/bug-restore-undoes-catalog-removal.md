# A restore brought back removed archive files

**Found by.** A model that read the code.

**How it showed.** A file that `catalog remove` had removed after the backup was listed again. A replaced one had its old entry.

**Cause.** The restore took the catalog from the backup alone.

**Fix.** It replays the present state's later segments, as far as they remove or replace the backup's files.

**Test.** `tests/cluster/test_restore_evidence.py`: `test_restore_keeps_later_removals_and_replacements_of_archive_files`.

**Cost.** Only an import undoes a mistaken removal. If those segments are lost, the backup applies.

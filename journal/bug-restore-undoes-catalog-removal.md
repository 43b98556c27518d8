# A restore brings back removed archive files

**Found by.** A model that read the code.

**How it showed.** A file that `catalog remove` had removed after the backup was listed again. A replaced one had its old entry.

**Cause.** The restore takes the catalog from the backup, as the manual says.

**Fix.** None: this is intended. A change that replayed later removals and replacements was undone. A model that tested the operator's
tools used a restore to undo a mistaken removal, and the change silently left those files missing.

**Test.** None; it went with the change.

# A file that had left the catalog could not be excluded

**Found by.** A model that tested jobs as a physicist would run them.

**Symptom.** `retry --exclude` was refused, and a plain retry failed, so the job could never complete.

**Cause.** The exclusion needed the path and the size of every file from the catalog.

**Fix.** It matches the paths of removed files too. One file's size follows from the job's total. With several, all
shares run again.

**Test.** `test_files_that_left_the_catalog_can_be_excluded`.

**Cost.** None.

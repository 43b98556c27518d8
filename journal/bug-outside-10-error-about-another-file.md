# A service's "No such file" failed intact files

**Found by** a model that tested tape services and catalogs.

**Symptom.** A tape service that could not run its own script failed every requested file.

**Cause.** The words of the error decided, and the file itself was never looked up.

**Fix.** `archiveinfo` must agree that the file is missing. Otherwise the error must name the file and outlast another
file's delivery.

**Test.** `test_file_that_the_namespace_lists_is_not_missing`.

# A read-only token cancelled staging and listed hidden files

**Found by.** A model that stressed the system.

**Symptom.** A token for /data/public cancelled its user's staging of other data, and a denial named a hidden file.

**Cause.** Any token of the user controlled a staging job, and access was checked only after a glob had been expanded.

**Fix.** Without compute scopes, a token must be able to stage all of the job's files. A pattern that matches a hidden
archive file, or none outside the scopes, gets one denial that names only the pattern. Omitting hidden matches was
rejected, because a job would complete on part of its dataset.

**Test.** tests/unit/scheduler/test_privacy.py.

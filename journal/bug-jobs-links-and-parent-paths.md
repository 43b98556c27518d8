# Results that left the copy of the submit directory were omitted

**Found by.** A model that tested the clients and jobs; the case of `--output '*'` came from a review of the code.

**Symptom.** Jobs completed without a match below an internal link, without a file below a linked directory that matched
`*`, and without a new `../summary.txt`.

**Cause.** Everything below an unchanged link was skipped, only patterns with a `/` were checked for external links, and
`../` was translated only for existing files.

**Fix.** Internal links are resolved, and each file is saved once. A matching linked directory is searched for written
files. An argument is translated exactly if it leaves the directory.

**Test.** `tests/unit/test_snapshots.py`: the last three tests.

**Cost.** Each task examines up to 10,000 entries of each linked directory that matches `--output`.

**Rejected or open.** Tasks can still overwrite each other's files below a linked directory that does not match. `../`
inside a script, and a data file's absolute path, are not translated: the text does not tell the working directory, or
whether the command writes the file.

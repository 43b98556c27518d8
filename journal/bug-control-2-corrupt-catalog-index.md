# A damaged catalog index was believed

Reports: control 2 = outside 1, and control 3 = outside 2.

**Found by** a model that tested the control core, and one that tested tape services and catalogs.

**Symptom.** One flipped bit in an agent's `catalog-v1.sqlite` made reads return another file's bytes, or 1 MiB too few.
One zeroed page failed every archive read at the site, also after a restart.

**Cause.** SQLite has no checksums, and the index was never compared with anything.

**Fix.** `MirroredDatabase` keeps the index in two independent files and runs each statement on both. A difference, or an
error in only one, empties the index. It is rebuilt from the segments, which have a SHA-256, and lookups raise
`UnavailableError` until then. A full disk is no corruption, and keeps the index.

Options that were considered and not built:

| Option | Why not |
| --- | --- |
| A checksum in each row | Cannot show that a row is hidden, so a dataset would silently lose a file. |
| A check of the whole file at the start | Misses damage while the process runs. |
| Page checksums in a VFS | Python's `sqlite3` cannot register one. |

**Test.** `tests/unit/test_local_corruption.py` zeroes each page, flips 150 random bits and each page's cell count, and
damages an open index. The three reproductions hold.

**Cost.** Each query and load runs twice, and the index takes twice the space; not measured. The first start after the
upgrade rebuilds the index, and so does a crash between the two commits of a segment.

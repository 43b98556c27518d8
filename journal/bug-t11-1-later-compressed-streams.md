# An import dropped the later streams of a compressed dump

**Found by.** A model that tested catalog imports.

**How it showed.** Of three concatenated `.bz2` or `.xz` streams, the second was damaged or followed padding. The import
registered the first one's rows, and exited with 0.

**Cause.** `bz2.open` and `lzma.open` take an invalid later stream for the end of the file.

**Fix.** The import runs the decompressors itself, and allows only null bytes between streams.

**Test.** `tests/unit/test_compressed_dumps.py`.

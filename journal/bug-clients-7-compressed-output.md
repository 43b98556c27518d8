# fsspec with compression saved nothing

**Found by.** A model that tested the clients.

**How it showed.** `with fs.open(path, "wb", compression=...)` ended normally, and the old version stayed.

**Cause.** fsspec's compressors do not close the file that they wrap, so the garbage collector discarded it.

**Fix.** `open` returns a wrapper that closes the compressor and then the output. Garbage collection and exceptions
still discard.

**Test.** `tests/cluster/test_client_acknowledgements.py`, `test_compressed_output_is_saved_only_by_its_close`.

**Cost.** None.

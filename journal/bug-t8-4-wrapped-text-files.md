# fsspec's wrappers saved unclosed files, and discarded closed ones

**Found by.** A model that tested the clients.

**How it showed.** Garbage collection of a `simplecache::` text file replaced a good output with partial text. `close()` of
`fsspec.open(..., compression="gzip").open()` saved nothing. `simplecache::` with `xb` overwrote.

**Cause.** A text wrapper's finalizer calls the cache file's `close`. `OpenFile` applies the codec itself, and codecs do not
close what they wrap. The cache uploads without its mode.

**Fix.** The cache file gets the `_dealloc_warn` hook that finalizers call first, and its mode reaches the upload. The codecs in
fsspec's registry are wrapped, and close an output. [Other wrappers](bug-fsspec-wrappers-lose-writes.md) followed.

**Test.** `tests/cluster/test_client_acknowledgements.py`, `test_wrapped_text_file_is_saved_exactly_if_it_is_closed`.

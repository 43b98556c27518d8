# ZIP archives and caches of fsspec lost writes

**Found by.** A model that read fsspec's wrappers after T8-4.

**How it showed.** The `with` block of a `zip://a::costage://` URL ended normally and saved nothing. So did a cache's
`open(..., compression="gzip")`. An unclosed binary `simplecache::` file gave no warning, and its job completed. An append
through a cache replaced other writers' saves by its stale copy, `open_files` with `xb` overwrote, and `blockcache::` reads raised.

**Cause.** fsspec closes a URL's archive only in `__del__`. A cache file reached costage only at its final `put`.

**Fix.** The archive of a URL closes with its last member. A cache file opens an output at once and saves through it, so all
rules for outputs apply. `blockcache::` opens files directly.

A model that tested fsspec found the same for caches (T11-2 to T11-4), and two gaps in this fix. Two open files of one path shared the
cache's local file (T11-13), so each now has its own. A cache's transaction bypassed the output (T11-14), and is now refused like any other.

A model that reviewed the fix found more (R10-1). pandas opens its member through `url_to_fs`, which now counts too. A saved archive
refused further members, and now reopens. A cache's `open_files` with `r+b` saved nothing, and an explicit `commit` appended twice.

**Rejected.** Saving in the archive's `__del__`: after an exception between two members, a partial archive would look complete.
Implementing `blockcache::`: it keeps blocks by path, whatever their version.

**Cost.** One more local copy of each output that is written through a cache.

**Test.** `tests/cluster/test_client_acknowledgements.py`, from `test_zip_archive_is_saved_exactly_if_its_members_are_closed` on.

# put with maxdepth omits a level of a directory with brackets (T17-8)

**Found by.** A model that tested fsspec's transfers.

**How it showed.** `put("run[1]/", TARGET, recursive=True, maxdepth=2)` returned without saving `plots/b`.

**Cause.** `put` escapes the name into a glob, for whose matches fsspec uses `maxdepth - 1`.

**Fix.** With `maxdepth`, the glob matches the directory's entries, which are the first level. This also works in a list of sources.

**Test.** `test_put_with_maxdepth_saves_the_files_of_a_directory_with_brackets`.

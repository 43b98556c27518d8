# Keeping the promises through fsspec

The plain subclass of `AbstractFileSystem` would have given wrong results in five ways. Reading the installed sources of
uproot 5.7.10, coffea 2026.9.0 and fsspec 2027.1.0 found all five.

## uproot turns our errors into OSError

The plan was that an error that is not an `OSError`, raised and not returned, is safe from coffea's `skipbadfiles`. That
was wrong: uproot now wraps raised errors too, except for a fixed list of built-in types.

| Option | Verdict |
| --- | --- |
| Derive from `BaseException` only | Escapes `except Exception` in executors and in users' code. |
| Derive from `concurrent.futures.CancelledError` | Executors and Dask give it another meaning. |
| Derive from `LookupError` | Chosen. It is on uproot's list, and code catches its subclasses, rarely the class itself. |

## A library's `with` block closes the file after an exception

`OpenFile.__exit__`, uproot's `FileSink.__exit__` and `TextIOWrapper` drop the exception and call `close()`, which saves.

| Option | Verdict |
| --- | --- |
| Accept it, as a local disk does | A half-written output looks complete. |
| Abort whenever an exception is being handled | Loses a crash report that is written and closed in an `except` clause. |
| Abort only if the handling frame is at `WITH_EXCEPT_START` | Chosen. It depends on a CPython opcode, so a test covers it. `close()` raises the original exception again, because its return would be an acknowledgement. |

## uproot creates an empty file first

`recreate` calls `touch` and then opens `r+b`. Saving every `touch` as incomplete would mislabel marker files, so `r+b` on
an empty output marks it incomplete instead. Between the two calls the empty file looks complete.

## uproot keeps no file open

Each range read names the path again, so an output that is overwritten during an analysis would be read as a mix of two
versions. Caching the open file would return old bytes after an acknowledged overwrite. The file system instead remembers
the content id of its first range read, and raises on a change. Instances are not cached, so each uproot file has its own.

## The time of an analysis

Of the example's 1.0 s on a local file, fsspec adds about 75 ms: nine steps wait 7 to 10 ms each for 10 MB, and one read of 500
basket headers takes 10 ms. A file of 20,000 events needs five dependent reads of 1 to 2 ms, where 1.1x would allow 2 ms in
all. Keeping the file's first pages would save two of them, and only for files that uproot wrote, so it was not built.

## `exists` swallows every error

An expired token would look like a missing file. `exists` and `isfile` are overridden.

## The rules at commit 6b7a550a

Installing costage registers `costage://` URLs with fsspec, for reading and writing. The storage options are `config`,
`site`, `token`, `allow_incomplete` and `wait_timeout` (seconds).

| Behaviour | Reason |
| --- | --- |
| `timeout` is ignored. | coffea passes 60 s, which is shorter than a recall. |
| `cat_ranges` raises errors, unless `on_error="return"`. | Older uproot releases would parse a returned exception as data. |
| `exists` and `isfile` raise every error but a missing path, also through a cache. | An expired token must not look like a missing file. |
| A range read of a file that another writer or a catalog import has replaced raises `ConflictError` until `invalidate_cache()`. | uproot keeps no file open, and would mix the two versions. |
| `mv` renames each file, and copies no data. | A copy followed by a removal would delete a file that is moved onto itself. |
| `mv` moves nothing if one file's target is another's source or target. | One of the two files would be lost. |
| A path that exists is never expanded as a glob, not even by `glob` or `fsspec.open_files`. Nor is an existing directory at the start of a glob. | `rm("a[1]")` would remove `a1`. |
| `get` and `put` transfer 16 files at a time. A `put` of more saves those of up to 1 MiB in batches, without a callback for each file. An error or Ctrl-C cancels the others, and no target changes afterwards. | A small output takes several round trips between sites. |
| `cat`, `cat_ranges` and `rm` also work on 16 files at a time. `get` and the reads recall their cold files together. | Each cartridge is then mounted once. |
| `copy` and `mv` keep an incomplete output incomplete. `get` refuses one without `allow_incomplete=True`. Its local copy has the sticky bit, which `put` turns back into the mark. | An unfinished output must not look complete. |
| With `zip://NAME::costage://PATH` and `zip={"mode": "w"}`, the archive is saved once the members that the URL names are closed. Any other member needs the ZIP file system's `close()`. | fsspec would leave that to garbage collection, which saves nothing. |
| An append or update through `simplecache::` or `filecache::` starts from the latest version. Reads may return the cached one. | It must not undo another writer's save. |
| With `allow_incomplete`, a cache uses a subdirectory of its `cache_storage`. | Other readers would get its incomplete copies. |
| An uproot file that was opened through a cache, an archive or `dir::`, or its pickle, raises `ConflictError` if it would read another version. With a cache, its open reads the whole local copy once. | It would mix the two versions. |
| `blockcache::` opens the file directly, and stores nothing. | It would mix the blocks of two versions. |
| `mkdir` does nothing. | A directory exists while it has a file below it. |
| Transactions are refused. | Each output is saved when it is closed. |

`uproot.recreate` first saves an empty file and then opens it with `r+b`. From that open until `close()`, `stat` marks
the empty file incomplete.

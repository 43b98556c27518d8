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

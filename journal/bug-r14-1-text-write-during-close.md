# A signal handler's text write during close was lost (R14-1)

**Found by.** A model that tested the fix of R10-6.

**How it showed.** A handler wrote to a text file of `fsspec.open` during its `close`. Both calls succeeded, and the complete output lacked the record.

**Cause.** `TextIOWrapper` flushes before it closes its file, and buffers later writes. So the save did not start again.

**Fix.** `close` finds the file's text wrappers through the garbage collector, and turns their buffering off. That also covers a program's own wrapper.

**Rejected.** With `closed` true during the save, a handler's `close` of the wrapper would return before the acknowledgement. Without buffering from
the start, every write is slower, and a handler could interrupt a compressor at any write.

**Cost.** The `close` of a text output scans the heap: with 5 million lists, its CPU time rose from 12 to 165 ms (R19-2).
It [misses some wrappers](bug-r19-4-text-write-through-a-buffer.md).

**Still open.** A cache's local file and a compressor are closed before the save, so the handler's write raises `ValueError`.

**Test.** `test_handlers_text_write_during_close_is_saved_or_raises`, and the expected failure
`test_signal_handler_writes_through_a_cache_or_compressor_during_close`.

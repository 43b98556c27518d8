# The destructor of an Arrow stream saved a partial output (T17-3)

**Found by.** A model that tested the Python API.

**How it showed.** A function raised with a compressed or buffered pyarrow stream open. Its 300 of 1,000 rows replaced the output, as a complete one.

**Cause.** The C++ destructor calls `close`. It has no `__del__` frame, so the call looked deliberate.

**Fix.** A `close` that comes directly from the end of an `except` clause, or from the interpreter's finalization, counts as garbage collection.

**Still open.** Other releases of the stream, such as its function's return, complete the output. At a return the caller is executing a call, as it is
during `stream.close()`. A model that tested this fix (R19-3) also got a partial output after `except: sys.exit(1)`, in thread and process
pools, and with a returned exception.

**Test.** `test_arrow_stream_of_a_failed_function_is_not_saved`, and the expected failure `test_unclosed_arrow_stream_is_not_saved_when_its_function_returns`.

# A handler's text write during close is still lost behind a buffer (R19-4)

**Found by.** A model that tested the fix of R14-1.

**How it showed.** A signal handler wrote during the `close` of `TextIOWrapper(BufferedWriter(output))`, or of a wrapper that is older than a
`gc.freeze()`. Both calls succeeded, and the complete output lacked the record.

**Cause.** `disable_text_buffering` finds only the wrappers that refer to the output itself, and that the garbage collector lists.

**Not fixed, and not tried.** Reconfiguring the outer wrapper flushes the `BufferedWriter`, which is inside its own `close` at that time.

**Test.** The expected failure `test_handlers_text_write_during_close_passes_a_buffered_writer`.

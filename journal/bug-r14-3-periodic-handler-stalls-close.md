# A periodic signal handler kept close from timing out (R14-3)

**Found by.** A model that tested the fix of R10-6, which had caused it.

**How it showed.** A timer's handler wrote to an output every 0.1 s. `close` with `timeout=10` returned after 20 s, when the writes ended.

**Cause.** Each write restarted the save, and each restart reset the timeout.

**Fix.** All attempts share one deadline. After 10 s, a warning names the cause.

**Still open.** Without a `timeout`, the save restarts for as long as the handler writes more often than a save takes. A limit on the restarts would
fail a save that only waits out an outage. Deferring the handler would also defer a SIGTERM or an alarm for the whole outage.

**Test.** `test_timeout_covers_all_restarts_of_a_save`, and the expected failure `test_close_ends_while_a_periodic_handler_writes`.

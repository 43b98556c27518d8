# Ctrl-C or SIGTERM could be lost between two requests

**Found by.** A full test run: `test_interrupting_run_cancels_the_job` timed out once.

**How it showed.** `costage run` ignored a SIGTERM without a message, and its job ran on until a second signal.

**Cause.** The blocking RPC client never closed its `HTTPResponse`. The next request released it, and its finalizer ran `close` and `flush`, which
are Python code. The finalizer of an I/O object silently drops every exception, also that of a signal handler. In a loop of requests with
randomly timed signals, 32 of 1,270 were lost, all in those two methods.

**Wrong guesses.** A leaked lock of the progress bars, and `SpooledTemporaryFile.__del__`. The latter can also drop an interrupt, as every
`__del__` can, but Python then prints it. 25 repetitions of the test did not show the bug.

**Fix.** The client closes each response. The same loop then lost none of 1,859 signals.

**Test.** `test_interrupt_during_the_close_of_a_response_is_raised`.

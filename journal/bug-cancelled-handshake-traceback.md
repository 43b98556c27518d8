# A cancelled connection logs a traceback

The deployment test, which allows no traceback in a log, failed once in CI: an agent had logged "Fatal error on SSL protocol". A command
could print the same text.

A timeout had cancelled a connection in the loop iteration in which the server's handshake arrived. uvloop closes the socket, and then
runs a queued callback that writes the handshake's last message. No request is affected.

Two guesses did not reproduce it: a peer's reset after the handshake, and a cancellation at each step against a server in the same loop,
which cannot answer early enough.

Services and clients now share one loop factory, whose exception handler omits this error alone. `tests/unit/test_event_loop.py` answers the
handshake by hand, and fails without the handler.

# A signal handler cannot save during an fsync (R10-6)

A model that tested the fix of T11-9 found this regression: a SIGTERM handler that writes a last record and closes its output gets
`UsageError` if the signal has interrupted a save of that file. The last acknowledged version stays, and the program sees the error.

**Open; no code was tried.** Allowing the nested save brings back T11-9: if the handler returns, the interrupted save replaces the newer
version. A save in another thread would make Ctrl-C wait out an outage. What remains is a nested save on a copy of the uploader, which also
keeps the interrupted one from sending a new commit.

**Test.** The expected failure `test_signal_handler_saves_its_last_record_during_an_fsync`.

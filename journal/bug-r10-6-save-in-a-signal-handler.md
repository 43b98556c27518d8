# A signal handler could not save during an fsync (R10-6)

**Found by.** A model that tested the fix of T11-9.

**How it showed.** A SIGTERM handler that wrote a last record and closed its output got `UsageError` if the signal had interrupted
a save of that file.

**Cause.** That fix refused nested calls, because the interrupted save would replace the newer version once the handler returned.

**Fix.** The handler's call cancels the interrupted save, which releases the spool's lock and can start no further request. The file
continues with a copy of the uploader, which first resolves a pending commit, as after an exception. If the handler returns, the
interrupted call saves again, unless the handler has completed the file.

**Rejected.** A save in another thread would make Ctrl-C wait out an outage.

**Cost.** The interrupted upload's reservation counts against the quota until the handler ends.

**Test.** `tests/cluster/test_signal_saves.py`. A script also ran the handler's calls at each of 75 to 90 calls and returns in an
append's save. None lost or repeated a record.

# fsspec's `pipe` ignored a transaction

**Found by.** A model that tested the clients.

**How it showed.** It was neither refused nor rolled back.

**Cause.** It called `_open`, which does not see the transaction.

**Fix.** It calls `open`.

**Test.** `tests/cluster/test_client_acknowledgements.py`,
`test_fsspec_checks_versions_after_pickling_and_refuses_pipe_in_a_transaction`.

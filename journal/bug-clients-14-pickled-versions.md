# A pickled file system forgot versions, and pipe ignored transactions (clients 14, 33)

**Found by.** A model that tested the clients.

**How it showed.** An unpickled uproot tree read branches of two versions. `pipe` in a transaction was saved at once.

**Cause.** fsspec pickles only the storage options. `pipe_file` bypassed `open`, which passes on the transaction.

**Fix.** The pickle includes the versions that were read, and `pipe_file` calls `open`. That alone did not fix the tree, as a later
run of its case showed: uproot 5.7 pickles only the URL, and creates a new file system. A `copyreg` reducer for uproot's source now
passes the versions on.

**Test.** `tests/cluster/test_client_acknowledgements.py`,
`test_fsspec_checks_versions_after_pickling_and_refuses_pipe_in_a_transaction`, and `test_pickled_trees.py`.

**Cost.** None.

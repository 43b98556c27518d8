# T10-11: after the loss of all control state, agents denied saved outputs

A model that recorded clients' requests during restores got `PathNotFoundError` and empty listings for a few seconds after such a restart.

**Cause.** An empty state matched the empty etcd, and so counted as current. Only the first broker's first delta records the search that makes lookups wait.

**Fix.** Lookups of outputs wait for that delta.

**Cost.** A new cluster answers them only once a broker has led.

**Test.** `test_empty_log_does_not_confirm_that_there_are_no_outputs`.

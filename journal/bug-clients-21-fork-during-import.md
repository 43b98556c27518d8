# Clients 21: a fork during another thread's first open blocked the child

A model that tested the Python API forked 20 ms after a thread began the first `open`. That call imports the data path, and the
child inherited the module's lock from a thread that it does not have.

Importing everything at the start would slow each command. The client's deferred imports now hold `deferred_import_lock`, for which
a fork waits. `FORK_DURING_IMPORT` in `tests/cluster/test_client_processes.py` shows it. Its first version blocked in a module finder,
which holds the global import lock, and so hung with and without the fix.

The first fix deadlocked the parent, which only the report's script showed. `logging` took its lock before the fork waited, and the
import needed that lock for `getLogger`. `logging` is now imported first, so that its handler runs later. The test now blocks the
import before that call.

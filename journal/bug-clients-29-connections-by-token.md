# Clients 29: the gateway kept connections for every token that had made a large PUT

A model that tested the gateway renewed its token before each PUT, until the gateway had no descriptor left. The pools for
outputs were keyed by session and never closed.

One pool for each user would let a token that is about to expire replace the capability of another upload. Instead at most eight
idle pools stay open; a pool is idle once its stragglers have ended.
`test_saves_with_many_tokens_keep_a_bounded_number_of_connections` in `tests/cluster/test_client_processes.py` shows it.

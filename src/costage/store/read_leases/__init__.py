"""Read leases, with which an agent answers lookups inside its site. No module here does I/O.

An agent with a lease answers from its state as it is. So nobody learns of a change, from a broker or from another
agent, until it is *visible*: each holder of a lease on its path has applied it, or that lease has ended.
"""

# Readers of an output that is replaced

## The problem

A reader of an output got `ConflictError` once another client replaced or removed it, and a rename made its next lookup fail.
Promise 5 allows no such failed read, and a local disk keeps an open file. `tests/cluster/test_open_outputs.py` failed that way.

## Options

They were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| Delay every deletion by a fixed time | It slows the freeing of space when nobody reads, and fails the reader that is slower. |
| Block servers keep a deleted piece while a connection uses it | A reader has no connection to the rows that it has yet to reach, and the broker would credit space that is in use. |
| The broker delays the tombstone | Each open would need the broker, or each removal a report from every agent. It also needs a new stored record. |
| **Agents delay the deletion that the tombstone orders** | |

## Design

- A lookup leases the output at that agent for 10 s. A process with open outputs renews them all in one request every 2 s, and
  that lease lasts 5 minutes or until the next renewal omits it. A short read sends nothing more than its lookup.
- An agent that finds the tombstone of an output asks all agents for their leases. Each answers once it has applied the tombstone, so
  no open can follow its answer. Without readers that costs one round trip.
- Leases are only in memory. If an agent is silent or has just started, deletions wait for 10 s, in which its readers renew elsewhere.
- The servers record their tombstones at once, so a restore of the control state does not bring back a leased version.
- The broker plans with the space of pending deletions. A long lease would have blocked a recall in a full cache, so agents report
  their leased replicas, and the broker evicts instead.
- Leased replicas may take a quarter of a site, and never space within `output_fraction`. That bound needs no message from a waiting
  save. Those over a day old end first.

A leased version is [repaired in place](cause-recovery-search.md).

# The package layout

**Problem.** `protocol/` had 41 modules in one directory, `store/` 38 and `broker/` 24, and the scheduler was spread over three packages inside the broker, beside its I/O.

**Decision.** One scripted commit moved about 150 modules into subpackages, and rewrote every import. No stored record, wire name or documented import changed.
`scheduler/` has admission, cache space and recalls. Writes to tape and catalog changes stay in `broker/tape`, because they decide no order.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| When to move | All at once, before other work began | With each rewrite. That was the plan, and nobody moved a module whose importers someone else was editing. |
| The scheduler's layer | Beside the broker. A contract forbids it the broker's I/O and the other services. | Below the broker. It changes jobs and replicas through `BrokerContext`, so that needs an interface for each table first. |
| `model/`, `testbed/`, `cli/`, the mount and the gateway | Left flat, with 22 to 38 modules | Subpackages. `cli/` has one module a command, and users import from `testbed/`. |

**What failed.** Two tests found all request types by listing the modules of `protocol/` that end in `_api`. After the move they found none. The test of the request guard failed, as it should.

**Not reached.** The source was to have fewer than 71,000 lines, and has about 85,000. Pilots, HTCondor, `root://`, tape writes, read leases and accounting added more than the task contract deleted.
The state's tables still have no single owner.

# Rolling upgrades

**Problem.** Each upgrade stopped every service and let all jobs end. A follower exited at the first unknown record, a server refused any other API version, and a
pilot imported its modules lazily from a package that `pip` had replaced. MessagePack decoders also drop an unknown field silently, so an old
broker would have accepted a new option and ignored it.

**Decision.** A release only adds, and lists its additions by cluster version. [The manual](../docs/operations.md#restarts-and-upgrades) has the steps.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who advances the version | The operator, with `admin upgrade`, once every service answers with the new release | The broker, by itself. The last restart would end the chance to go back. |
| What enforces the gate | One list. The broker checks each change against it, and a client derives each request's path from it. Without additions, both checks are an empty loop. | A test at each use alone. A forgotten one would stop every old follower, also after its restart. |
| Accepting the previous API | A request has the lowest version that expresses it, so one without additions is the previous release's request. | A new prefix for each release, with translations: new clients could not talk to old servers during the restarts. |
| Noticing a forgotten entry | A snapshot of about 1,900 lines, one for each field and variant, with types, defaults and positions | Only the upgrade test, which sees just the messages that its load sends |
| Refusing a later state | Each delta and page starts with the version, and repeats it inside the checksummed stream. | One record: pages load in any order, so an unknown record would first look like corruption, and an agent would discard its disk. A single byte: a flipped bit would stop the agent. |
| Pilots | A directory for each release. A process resolves the link to it at its start, for imports and helper processes. | Importing everything at the start, which a pilot avoids for its CPU time. A private copy of the package for each pilot: it would still miss the dependencies. |

`test_rolling_upgrade.py` builds a successor with a planted record, and with modules that fail in a process of the other release. It restarts 16 services one at a time, while an old client
saves, reads and submits, and a job's pilots outlive all of it. It takes about 45 s.

## Limits

- `pip install` into a directory in use still breaks the processes that run from it.
- A gateway's restart fails the tasks that use it.
- The snapshot shows shapes, not meanings, and no SQLite schema. The gate covers deltas and requests: the author of a new reply variant, or of a new record in an agent's or a mover's own
  files, must test the version. A client of the previous release cannot decode a new enumeration member even after `admin upgrade`.
- etcd stays at the newest release that conda-forge has. The mirror here ends at 3.4.16, and Debian 12 has 3.4.23; neither is maintained. A later etcd in `PATH` is used instead.

"""Storage records of the control state, and the descriptions of a file that readers and writers receive.

Times are Unix seconds on the active broker's clock, sizes are bytes, and rates are bytes per second.
"""

import enum
import time

import msgspec

from costage.model.striping.geometry import Layout
from costage.model.units import format_count, format_size
from costage.model.versions import BASE_VERSION

PROVISIONAL_GENERATION_BASE = 1 << 62
"""The broker numbers generations from 1. An agent writes a small output before the broker hears of it; the generation
of such a replica is this base plus the Unix second from which the broker refuses its commit."""
PROVISIONAL_LIFETIME = 15
"""Covers the age of the agent's latest reply from the broker, the write, and a failover during the commit."""


def compute_provisional_generation(issued_at: float) -> int:
    return PROVISIONAL_GENERATION_BASE + int(issued_at) + PROVISIONAL_LIFETIME


class Record(msgspec.Struct, frozen=True, tag=True, omit_defaults=True):
    """A change in the state log. The class name and the field names are the stored format."""


class FileInfo(msgspec.Struct, frozen=True, gc=False):
    """An immutable file: a catalog entry, or one version of an output."""

    file_id: int
    path: str
    size: int
    content_id: int
    """A random 63-bit number that seeds the file's tags and names its pieces."""
    checksum: str
    """`algorithm:lowercase hex`"""
    cartridge: str | None = None
    position: int = 0

    @property
    def tape_position(self) -> tuple[str | None, int]:
        return self.cartridge, self.position


class Dataset(Record, frozen=True):
    name: str
    owner: str
    paths: tuple[str, ...]


class ServerState(enum.StrEnum):
    UP = "up"
    FAILED = "failed"
    """The disk has refused writes for `server_lost_timeout`. Its blocks are served until they have moved."""
    UNREACHABLE = "unreachable"
    """The process does not answer, or its disk cannot read."""
    LOST = "lost"


class Server(Record, frozen=True):
    name: str
    site: str
    address: str
    capacity: int
    rate: float
    disk_id: str
    state: ServerState = ServerState.UP
    is_draining: bool = False
    write_error: str = ""
    inventory_id: str = ""
    """The latest inventory that an agent reconciled; empty once the server was lost."""
    host: str = ""
    is_disk_slow: bool = False
    """It still serves its blocks, but writers count it as unavailable while they have an alternative."""

    @property
    def failure_domain(self) -> str:
        """A record of format 1 has no `host` until the server's next heartbeat."""
        return self.host or self.address.rpartition(":")[0] or self.name

    @property
    def is_reachable(self) -> bool:
        return self.state in (ServerState.UP, ServerState.FAILED)


class Maintenance(Record, frozen=True):
    """A block server or mover may be down until `ends_at`. Its `server_lost_timeout` starts only then."""

    process_name: str
    ends_at: float


class ReplicaState(enum.IntEnum):
    FILLING = 1
    """Space is reserved; a recall, a fill or an upload is writing the pieces."""
    SEALED = 2
    """Every block is stored or can be reconstructed from parity."""
    DAMAGED = 3
    """Some blocks are lost. The others are still served, but the replica does not count as a copy."""
    DELETING = 4
    """The tombstone. The record is removed, and its space credited, when the servers confirm the deletion."""
    UNRECOVERABLE = 5
    """DAMAGED, and the blocks of all sites together did not give the whole file when they were last counted."""


class Replica(Record, frozen=True, gc=False):
    file_id: int
    site: str
    state: ReplicaState
    generation: int
    layout_id: int
    size: int
    content_id: int
    is_durable: bool = False
    """One of the two required copies of an output: never evicted."""

    @property
    def is_readable(self) -> bool:
        return self.state is ReplicaState.SEALED or self.is_damaged

    @property
    def is_damaged(self) -> bool:
        return self.state in (ReplicaState.DAMAGED, ReplicaState.UNRECOVERABLE)


class ReplicaRemoval(Record, frozen=True):
    file_id: int
    site: str


class Restripe(Record, frozen=True):
    """Rebuilds a replica in another layout of its site, under the new `generation`."""

    generation: int
    replica: Replica
    """The target while it is FILLING. Then, as DELETING, the replica that it replaced, or the aborted target."""


class RecallCause(enum.StrEnum):
    """Why a file may be read from tape again within its recall window."""

    READ_FAILED = "read_failed"
    COPIES_LOST = "copies_lost"


class Recall(Record, frozen=True):
    """An unfinished recall into the file's replica at `site`."""

    file_id: int
    site: str
    requested_at: float
    mover: str | None = None
    """Committed before the mover hears of the recall, so that no second mover reads the file."""
    cause: RecallCause | None = None
    failed_read_count: int = 0
    is_spooled: bool = False
    """The last replica was evicted because `mover` has kept the file in its spool, and can deliver it again."""


class RecallCompletion(Record, frozen=True):
    """Starts the file's recall window."""

    file_id: int
    completed_at: float


class RecallDeferral(Record, frozen=True):
    """The file's last replica was evicted within its recall window, so it is not recalled until the window ends."""

    file_id: int


class FailedRecall(Record, frozen=True):
    """The cause of the file's next recall within its window. Unlike `FileFailure`, it outlasts the retry of a job."""

    file_id: int
    failed_at: float
    cause: RecallCause = RecallCause.READ_FAILED


class FileFailure(Record, frozen=True):
    """The file cannot be recalled, such as after repeated checksum mismatches."""

    file_id: int
    message: str
    failed_at: float
    tape_position: tuple[str | None, int] | None = None
    """The failure ends when the catalog gives the file another one."""


class UploadState(enum.StrEnum):
    OPEN = "open"
    STAGED = "staged"
    """Saved at two sites, but without a name until its task finishes. The end of the attempt aborts it."""
    COMMITTED = "committed"
    ABORTED = "aborted"


class OpenWriters(msgspec.Struct, frozen=True):
    """Why a version is incomplete. An append completes it only once all of these writers have closed it."""

    ids: tuple[int, ...]
    accepts_appends: bool = False
    """The version holds a finished write, and is incomplete only because appenders have the output open."""


class TaskRuns(msgspec.Struct, frozen=True, array_like=True):
    """The tasks of one attempt that have written to an output."""

    job_id: int
    attempt: int
    tasks: bytes
    """Empty if they are unknown."""
    saved_at: float
    """The time of their first save."""


class Output(Record, frozen=True):
    """The name of a saved output."""

    path: str
    file_id: int
    size: int
    content_id: int
    checksum: str
    owner: str
    saved_at: float
    is_complete: bool = True
    """False for a version that `fsync()` saved before `close()`."""
    job_id: int | None = None
    attempt: int = 0
    task_index: int | None = None
    """None if the writer does not know it, as a job's mount does not."""
    renamed_at: float = 0.0
    has_several_writers: bool = False
    """Task `task_index` has extended another task's version, or saved the same bytes."""
    open_writers: OpenWriters | None = None
    """None if the output is complete, or if its unfinished writers are unknown."""
    is_lost: bool = False
    """A restored backup has its name, but no block server has its data."""
    task_runs: tuple[TaskRuns, ...] = ()
    """Whose data this version has. Empty if that is only the run that saved it."""
    first_run_index: int = 0
    """Of the runs of a `{file}` command in task `task_index`, the first one whose data this version has."""
    content_hash: int = 0
    """For a task's output, a 64-bit hash of its bytes. Adler-32 is too weak to tell that two small files are equal."""

    @property
    def named_at(self) -> float:
        return max(self.saved_at, self.renamed_at)


class Upload(Record, frozen=True):
    content_id: int
    """A keyed hash of the owner and the client's `upload_id`, so that a client cannot choose it."""
    file_id: int
    path: str
    owner: str
    size: int
    state: UploadState
    updated_at: float
    job_id: int | None = None
    output: Output | None = None
    """The result that a retried commit returns."""
    attempt: int = 0
    is_staged: bool = False


class UploadManifest(msgspec.Struct, frozen=True):
    """Stored with each piece of an output, so that `admin salvage` can name it if the log archive is lost too."""

    path: str
    size: int
    checksum: str
    is_complete: bool
    created_at: float
    owner: str = ""
    upload_id: str = ""
    """With `owner`, it derives the content id, which proves whose output this is."""
    job_id: int | None = None
    attempt: int = 0
    task_index: int | None = None
    is_staged: bool = False
    """The output gets its name only if its task finishes."""
    version: int = 1

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self)


class StateSource(enum.Enum):
    """Where a state that replaces the content of etcd has come from."""

    CONFIRMED = enum.auto()
    """A broker or an agent, and the log archive has nothing later. It has every acknowledged change."""
    ARCHIVE = enum.auto()
    """The log archive, without a witness. It has every acknowledged change, unless all copies are old."""
    UNCONFIRMED = enum.auto()
    """A broker or an agent without the log archive, or neither. The block servers may have outputs that it lacks."""
    BACKUP = enum.auto()
    """A backup alone. Its outputs may also have been removed or moved since."""


class HistoryGap(Record, frozen=True):
    """The state may lack the deltas between these times, so a backup from then may have changes that it lacks."""

    epoch: int
    started_at: float
    ended_at: float
    lacks_recalls: bool = False
    """The log archive, which receives each assignment of a recall at once, was lost too."""


class ClusterVersion(Record, frozen=True):
    """The only record of its table. It permits the additions of `version`, which every service supports."""

    key: str = ""
    version: int = BASE_VERSION


class ArchiveStatus(Record, frozen=True):
    """The only record of its table. Copies on the servers that it names acknowledge no change of names."""

    key: str = ""
    excluded_names: frozenset[str] = frozenset()
    """They were unreachable, so a recovery from this state does not wait for them."""
    returning_names: frozenset[str] = frozenset()
    """They are excluded in an earlier state, which a recovery may still take for the latest."""
    completed_until: float = 0.0
    """Two sites have the completion of every job with outputs that has ended by this time."""


class Recovery(Record, frozen=True):
    """Committed deltas may be missing before this one. Until its removal, no earlier unknown piece is deleted."""

    epoch: int
    started_at: float
    lost_since: float
    first_lost_generation: int
    next_generation: int
    next_job_id: int
    next_layout_id: int
    """The three counters skip every value that the missing deltas may have used."""
    pending_servers: tuple[str, ...] | None = None
    """The block servers that have yet to be searched for outputs that the state lacks."""
    needs_salvage: bool = False
    """Only `admin salvage` ends the recovery."""

    def follows_generation(self, generation: int) -> bool:
        if generation < PROVISIONAL_GENERATION_BASE:
            return generation < self.next_generation
        return generation < compute_provisional_generation(self.started_at)

    def list_lost_generations(self) -> list[tuple[int, int]]:
        """Return the half-open ranges of the generations of which a missing delta may have committed a replica."""
        first_provisional = PROVISIONAL_GENERATION_BASE + int(self.lost_since)
        return [
            (self.first_lost_generation, self.next_generation),
            (first_provisional, compute_provisional_generation(self.started_at)),
        ]


class RemovedContent(Record, frozen=True):
    """A record of release 0.3's recovery search, which a broker only removes."""

    content_id: int


class MeasuredCost(Record, frozen=True):
    """What a byte costs a job or a group of jobs, relative to a sequential reader."""

    key: str
    disk_factor: float
    link_factor: float
    has_starved: bool = False


class StaleCatalog(Record, frozen=True):
    """The agent of `site` has not confirmed that it has saved a segment that replaces or removes archive files."""

    site: str
    segment_id: str


class PendingOutput(Record, frozen=True):
    """A record of release 0.3's recovery search, which a broker only removes."""

    content_id: int


class Receipt(Record, frozen=True):
    """The outcome of a request, which every further copy of that request receives instead of being executed."""

    request_key: int
    recorded_at: float
    reply: bytes = b""
    is_error: bool = False


class SharedPaths(Record, frozen=True):
    """The outputs, and the directories of outputs, that their owners let `grantee` read."""

    grantee: str
    """`user NAME` or `group NAME`"""
    paths: tuple[str, ...]


class GroupDirectory(Record, frozen=True):
    """`/outputs/NAME` has a group's outputs, so the user of that name is refused."""

    path: str


class ExpiryNotice(Record, frozen=True):
    """The outputs of `/outputs/NAME` that got their names up to `cutoff` are removed from `expires_at`."""

    directory: str
    lifetime: float
    """Another `output_lifetime` withdraws the notice."""
    issued_at: float
    expires_at: float
    cutoff: float
    file_count: int
    size: int
    oldest_path: str

    def describe_expiry(self) -> str:
        date = time.strftime("%Y-%m-%d %H:%M UTC", time.gmtime(self.expires_at))
        return (
            f"{format_count(self.file_count, 'output')} ({format_size(self.size)}) in {self.directory}, such as "
            f"{self.oldest_path}, will expire from {date}: `costage ls -r` marks them, and `costage archive` keeps them"
        )


class Timer(Record, frozen=True):
    """A lower bound of the time for which active brokers have seen a condition hold, such as a server's silence."""

    key: str
    duration: float
    recorded_at: float


class Silence(Record, frozen=True):
    """Release 0.3's predecessor of `Timer`, which a broker only removes."""

    process_name: str
    duration: float


class DiscardedResult(Record, frozen=True):
    """The user has removed outputs of an unfinished attempt, so its empty directory refuses no selection."""

    job_id: int
    attempt: int
    discarded_at: float


class UserPolicy(Record, frozen=True):
    user: str
    share: float = 1.0
    """The user's weight in the fair-share order."""
    output_quota: int | None = None
    recall_quota: int | None = None
    """Bytes per recall window."""
    ban_reason: str = ""
    """Unless it is empty, every request of the user is refused."""
    pin_quota: int | None = None


class Removal(Record, frozen=True):
    """Removes the record with `key` from the table of the record class named `record_type`."""

    record_type: str
    key: int | str


class ReplicaLocation(msgspec.Struct, frozen=True, array_like=True, gc=False):
    site: str
    generation: int
    layout_id: int


class FileLocation(msgspec.Struct, frozen=True):
    content_id: int
    size: int
    grant: bytes
    """Permits one user to read or to write this content; empty for services."""
    replicas: tuple[ReplicaLocation, ...]
    """In order of preference: a job's planned source comes first."""


class ClusterMap(msgspec.Struct, frozen=True):
    """The layouts that some locations name, and their servers."""

    layouts: dict[int, Layout]
    servers: dict[str, Server]


class Capability(msgspec.Struct, frozen=True):
    """Authenticates connections to block servers. `secret` is sent only over TLS, from the issuer to the holder."""

    claims: bytes
    secret: bytes
    expires_at: float

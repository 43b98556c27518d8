"""Requests about files and outputs. An agent answers each `Request`, and forwards each `BrokerRequest`."""

from typing import Annotated

import msgspec

from costage.model.errors import AccessDeniedError, ConflictError, PathNotFoundError, UsageError
from costage.model.paths import is_within, normalize_path
from costage.model.records import Capability, ClusterMap, Dataset, ExpiryNotice, FileLocation, OpenWriters
from costage.protocol.api.batches import check_batch_length
from costage.protocol.api.locks import LockReply, PathLock
from costage.protocol.rpc.base import BrokerRequest, ChangeRequest, Request

MAX_LOCATE_PATH_COUNT = 4096
MAX_LISTING_ENTRY_COUNT = MAX_STAT_PATH_COUNT = 10_000
MAX_LISTED_LEVEL_COUNT = 16
MAX_LEASE_COUNT = 16_384
LEASE_RENEWAL_INTERVAL = 2.0
ABSENT_CONTENT_ID = -1
"""As an `expected_content_id`, requires that the path has no output. None accepts any version."""


_OPTION_HINT = "use --allow-incomplete, or allow_incomplete in Python and HTTP"


def describe_lost_output(path: str) -> str:
    return f"{path}: the recovery of the control state found its data on no block server: remove or replace it"


def build_incomplete_error(path: str) -> ConflictError:
    return ConflictError(f"{path} is incomplete: its writer has not closed it; to read it anyway, {_OPTION_HINT}")


class PartialResult(msgspec.Struct, frozen=True):
    """Marks an entry that makes a selection of files wrong, if the selection searches `directory` or a parent."""

    directory: str
    reason: str
    job_id: int = 0
    """The job that is still writing `directory`. It may select its own files."""
    is_task_unfinished: bool = False
    """The entry is a file with data of an unfinished task, so not even its name selects it."""

    def check_selection(self, root: str, caller_job_id: int | None) -> None:
        """Raise if the entry was found by a search of `root`."""
        if is_within(self.directory, root) and self.job_id != caller_job_id:
            raise self.build_error(root)

    def find_read_refusal(self, path: str, caller_job_id: int | None) -> ConflictError | None:
        """Return the error for a read of the entry by its name."""
        return self.build_error(path) if self.is_task_unfinished and self.job_id != caller_job_id else None

    def build_error(self, root: str) -> ConflictError:
        return ConflictError(f"{root} is incomplete: {self.reason}; to use its files anyway, {_OPTION_HINT}")


class Entry(msgspec.Struct, frozen=True):
    path: str
    is_directory: bool = False
    size: int = 0
    checksum: str | None = None
    sites: tuple[str, ...] = ()
    """The sites that have a sealed replica."""
    is_on_tape: bool = False
    is_complete: bool = True
    owner: str | None = None
    saved_at: float | None = None
    content_id: int | None = None
    """Identifies the version of a file."""
    partial_result: PartialResult | None = None
    failure_margin: int | None = None
    """How many more disk failures the disk copies survive; -1 if they lack a block. None in listings."""
    open_writers: OpenWriters | None = None
    renamed_at: float | None = None
    """When the output got its path, if that was after its save."""
    imported_at: float | None = None
    """When the catalog got this version of an archive file."""
    expires_at: float | None = None
    """Set once a notice announces the output's removal."""

    @property
    def sort_key(self) -> str:
        return self.path + "/" * self.is_directory


class StatPath(Request[Entry], frozen=True):
    path: str
    is_locality_only: bool = False
    """Return only where the file is stored, which the scope `storage.poll` permits."""


MAX_QUICK_STAT_PATH_COUNT = 100
"""A `StatPaths` of up to this many paths has the timeout of a single lookup."""
STAT_ERRORS = AccessDeniedError, PathNotFoundError, UsageError


class StatResult(msgspec.Struct, frozen=True, array_like=True):
    entry: Entry | None
    error_index: int = 0
    """In `STAT_ERRORS`."""
    message: str = ""

    def get_entry(self) -> Entry:
        if self.entry is None:
            raise STAT_ERRORS[self.error_index](self.message)
        return self.entry


class StatPaths(Request[list[StatResult]], frozen=True):
    """`StatPath` for many paths, each of which fails alone."""

    paths: list[str]
    is_locality_only: bool = False


class Listing(msgspec.Struct, frozen=True):
    entries: list[Entry]
    has_more: bool
    searched_path: str = ""
    """If set, the next page starts after this path instead of the last entry. A directory ends with "/"."""
    archive_version: str = ""
    """For a directory of the archive: see `GetArchiveVersion`."""

    @property
    def cursor(self) -> str:
        return self.searched_path or self.entries[-1].sort_key


class ListDirectory(Request[Listing], frozen=True):
    path: str
    is_recursive: bool = False
    """List all files below `path`, and no directories."""
    start_after: str = ""
    """An `Entry.sort_key`. The entry may have been removed, or have changed its type, since the previous page."""
    limit: int = MAX_LISTING_ENTRY_COUNT
    name_prefix: str = ""
    """Omit the entries whose name does not start with this."""
    file_pattern: str = ""
    """The agent may omit the files whose name does not match this glob."""


class ListLevels(ListDirectory, frozen=True):
    """Follows each subdirectory by its entries, so that one listing serves a whole glob."""

    child_prefixes: Annotated[tuple[str, ...], msgspec.Meta(max_length=MAX_LISTED_LEVEL_COUNT)] = ()
    """The `name_prefix` of each further level."""


class GetArchiveVersion(Request[str], frozen=True):
    """Returns a value that changes whenever an archive file is removed or replaced, or "" during such a change."""


class ListUnfinishedResults(Request[list[PartialResult]], frozen=True):
    """Lists the directories of the newest unfinished jobs in `/outputs/USER`, also those without a file."""

    path: str
    id_pattern: str = "*"


class OutputLease(msgspec.Struct, frozen=True, array_like=True):
    """Identifies one version of an output, whatever happens to its name. `grant` proves that the user has opened it."""

    file_id: int
    content_id: int
    grant: bytes


class RenewLeases(Request[list[OutputLease]], frozen=True):
    """Replaces the leases of the process `holder_id`. The reply has them signed with the current key."""

    holder_id: int
    leases: list[OutputLease]


class ListLeases(Request[list[int]], frozen=True):
    """Asks another agent which of `file_ids` may be open. It answers once it has applied delta `sequence`."""

    file_ids: list[int]
    sequence: int
    content_ids: list[int]
    """One for each of `file_ids`, which differ between agents during a restore."""


class LocatedFile(msgspec.Struct, frozen=True):
    path: str
    checksum: str
    location: FileLocation
    """Has no replica while the file is cold."""
    wait_reason: str = ""
    estimated_wait: float | None = None
    failure: str = ""
    """Why the file cannot be recalled; the client raises it as an IntegrityError."""
    is_complete: bool = True
    is_reserved: bool = False
    """The file is in the dataset of the token's job."""
    is_provisional: bool = False
    """A better replica than the first is unreachable or incomplete, so the location should be refreshed soon."""
    lease: OutputLease | None = None
    """Set for an output that can be replaced or removed while it is open."""
    partial_result: PartialResult | None = None


class Locations(msgspec.Struct, frozen=True):
    files: list[LocatedFile]
    cluster_map: ClusterMap
    """Lacks the layouts that the request names as known."""
    capability: Capability
    """Of the reserved class for the token of a running job; otherwise best effort."""
    observed_rates: dict[str, float] = msgspec.field(default_factory=dict)
    """The rates of the slow servers, and 0 for the unreachable ones of the agent's site."""
    layout_digests: dict[int, int] = msgspec.field(default_factory=dict)
    """By the id of each layout in `cluster_map`."""
    link_shares: dict[str, tuple[float, float]] = msgspec.field(default_factory=dict)
    """By planned remote source, the link's rate that other jobs leave, and the number of this job's workers on it."""


class LocateFiles(Request[Locations], frozen=True):
    paths: list[str]
    site: str | None
    """The reader's site."""
    should_stage: bool = False
    """Request a best-effort recall of each file without a sealed replica. Readers repeat it while they wait."""
    wait_seconds: float = 0.0
    """Delay the reply for up to this long, until every file has a sealed replica or a failure."""
    requires_current_state: bool = False
    """Makes an agent that has lost contact with etcd refuse, so that the caller turns to another."""
    known_layout_digests: frozenset[int] = frozenset()
    leases: tuple[OutputLease, ...] = ()
    """None, or one for each path: locate these versions, and not the present ones."""
    open_timeout: float | None = None
    """Set if the caller is opening the first path: for how long it can wait for a copy at its site."""


def get_output_subject(path: str) -> str:
    return f"output {normalize_path(path)}"


class RemoveOutput(ChangeRequest[None], frozen=True):
    path: str
    expected_content_id: int | None = None
    task_index: int | None = None
    run_index: int = 0

    def list_subjects(self) -> list[str]:
        return [get_output_subject(self.path)]


class RemoveOutputs(ChangeRequest[None], frozen=True):
    """Remove all of `paths`, or none."""

    paths: tuple[str, ...]
    task_index: int | None = None
    run_index: int = 0

    def list_subjects(self) -> list[str]:
        check_batch_length(self.paths)
        return list(map(get_output_subject, self.paths))


class DiscardResult(ChangeRequest[None], frozen=True):
    """Remove the directory of an unfinished job that has no files."""

    path: str

    def list_subjects(self) -> list[str]:
        return [get_output_subject(self.path)]


class RenameOutput(ChangeRequest[None], frozen=True):
    path: str
    new_path: str
    overwrite: bool
    expected_content_id: int | None = None
    task_index: int | None = None
    expected_target_id: int | None = None
    """The content id that `new_path` must have."""
    run_index: int = 0

    def list_subjects(self) -> list[str]:
        return [get_output_subject(self.path), get_output_subject(self.new_path)]


class UpdateLocks(BrokerRequest[LockReply], frozen=True):
    """Replaces and renews all locks of one mount, unless a request with a higher `sequence` has arrived."""

    mount_id: int
    sequence: int
    held_locks: list[PathLock]
    blocked_locks: list[PathLock]
    """The blocking `fcntl` requests that wait."""
    requested_lock: PathLock | None = None
    is_query: bool = False
    """Do not acquire `requested_lock`."""


class RegisterDataset(ChangeRequest[None], frozen=True):
    name: str
    paths: tuple[str, ...]
    """Directories, files or globs; none removes the name."""

    def list_subjects(self) -> list[str]:
        return [f"dataset {self.name}"]


class ListDatasets(BrokerRequest[list[Dataset]], frozen=True):
    pass


class OutputShare(msgspec.Struct, frozen=True):
    path: str
    grantee: str
    """`user NAME` or `group NAME`"""


class SetShare(ChangeRequest[None], frozen=True):
    path: str
    grantee: str
    is_shared: bool

    def list_subjects(self) -> list[str]:
        return [f"share {self.grantee} {normalize_path(self.path)}"]


class ListShares(BrokerRequest[list[OutputShare]], frozen=True):
    """Lists what the caller shares, and what is shared with the caller."""


class Quota(msgspec.Struct, frozen=True):
    user: str
    output_size: int
    reserved_output_size: int
    """What unfinished jobs have not used of their `--output-size`."""
    output_quota: int | None
    free_output_size: int
    """For all users together."""
    recall_size: int
    recall_quota: int | None
    recall_window: float
    pin_size: int = 0
    pin_quota: int = 0
    output_lifetime: float | None = None
    expiry_notices: tuple[ExpiryNotice, ...] = ()


class GetQuota(BrokerRequest[Quota], frozen=True):
    pass

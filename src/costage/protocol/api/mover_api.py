"""A mover's requests: to the broker, to the agent of its site, and to other movers."""

import msgspec

from costage.model.records import ClusterMap, FileInfo, RecallCause, ReplicaLocation
from costage.model.tape_writes import StoredFile
from costage.protocol.rpc.base import ChangeRequest, Request


class RecallOrder(msgspec.Struct, frozen=True):
    file: FileInfo
    destination: ReplicaLocation | None
    """None while no site has space for the file: it stays in the spool."""
    requested_at: float
    cause: RecallCause | None = None
    failed_read_count: int = 0
    """By the movers that had the order before."""
    may_have_copy: bool = False
    """A mover may have written the file to block servers just before it lost its spool, so no read may start yet."""
    is_withdrawn: bool = False
    """Nobody needs the file any more, so the mover returns the order unless it has begun to read it."""
    is_reassigned: bool = False
    """Another mover may be able to read the file, so this one returns the order between two attempts."""
    is_spooled: bool = False
    """The file is expected in the spool. If it is not, and the order has no cause, the mover returns the order."""


class RecallResult(msgspec.Struct, frozen=True):
    file_id: int
    destination: ReplicaLocation | None
    error: str = ""
    """Empty when `destination` is sealed and fsynced; otherwise why the file failed for good."""
    tape_position: tuple[str | None, int] | None = None
    """Where the failed reads looked for the file."""


class WriteOrder(msgspec.Struct, frozen=True):
    """Describe `file` as the tape system has it. With `sources`, first write it if its name is free."""

    order_id: int
    file: FileInfo
    """An output, with its path in the archive."""
    sources: tuple[ReplicaLocation, ...] | None = None
    movers: tuple[str, ...] = ()
    """Those that may have left a temporary file."""


class WriteResult(msgspec.Struct, frozen=True):
    order_id: int
    stored: StoredFile | None = None
    """None without an `error` if the name is free."""
    error: str = ""
    is_corrupt: bool = False
    """The tape system stored other bytes than it was sent, and the mover has removed them."""
    is_refused: bool = False
    """No further attempt can succeed."""


class MoverOrders(msgspec.Struct, frozen=True):
    epoch: int
    orders: list[RecallOrder]
    """All of the mover's unfinished recalls, the most urgent cartridge first."""
    cluster_map: ClusterMap
    latest_sent_at: float = 0.0
    """The highest `sent_at` of the mover's reports. A mover that restarts with an earlier clock continues from it."""
    unsealed_file_ids: frozenset[int] = frozenset()
    """The files in the report's results of which the broker records no sealed replica."""
    kept_file_ids: frozenset[int] = frozenset()
    """The delivered files that must stay in the spool, because the broker may evict their last replicas."""
    write_orders: list[WriteOrder] = msgspec.field(default_factory=list)


class MoverReport(ChangeRequest[MoverOrders], frozen=True):
    mover: str
    mounted_cartridge: str | None = None
    drive_error: str = ""
    spooled_file_ids: tuple[int, ...] = ()
    """Files with bytes in the spool. Another mover would read those bytes from tape again."""
    returned_file_ids: tuple[int, ...] = ()
    """Orders that the mover will not read, because its drive failed or they are withdrawn."""
    results: tuple[RecallResult, ...] = ()
    wait_seconds: float = 0.0
    """Delay the reply for up to this long while there are no orders."""
    sent_at: float = 0.0
    """The mover's clock. It orders the mover's reports, so that a delayed one cannot return an order twice."""
    failed_read_counts: dict[int, int] = msgspec.field(default_factory=dict)
    """By file id, for the returned orders."""
    has_new_ledger: bool = False
    """The mover has just loaded its ledger, which lacks reads for its orders if the disk is empty or old."""
    queue_depth: int = 0
    """If positive, the mover takes further cartridges until it has this many unread orders."""
    deferral_messages: dict[int, str] = msgspec.field(default_factory=dict)
    """By file id, why the tape service did not deliver the file at the latest attempt."""
    first_sent_at: float = 0.0
    """The `sent_at` of the process's first report, which identifies the process."""
    begun_file_ids: tuple[int, ...] | None = None
    """With `has_new_ledger`, the files whose reads had begun and were not delivered. None if it may lack some."""
    spool_capacity: int | None = None
    is_archive_unreachable: bool = False
    """Every read has been deferred for `server_lost_timeout`."""
    kept_file_ids: tuple[int, ...] = ()
    """Those of the latest reply's `kept_file_ids` that the spool has."""
    write_results: tuple[WriteResult, ...] = ()
    written_path: str = ""
    """The file that the drive is uploading."""
    is_disk_slow: bool = False
    unprotected_file_ids: tuple[int, ...] = ()
    """Spool files whose replicas may have no spare parity, so that one more failed disk would lose them."""

    def list_subjects(self) -> list[str]:
        return [f"mover {self.mover}"]

    def needs_receipt(self) -> bool:
        return False


class AllocateSendRates(Request[dict[str, float]], frozen=True):
    """The agent of the mover's site answers with the mover's rate limit towards each linked site."""

    mover: str
    demands: dict[str, float]
    """By destination site, the rate that the mover could use."""


class ReadSpoolBlock(Request[bytes], frozen=True):
    """The reply is empty unless the mover's spool has the block intact. The file may be incomplete and unverified."""

    file: FileInfo
    block_number: int

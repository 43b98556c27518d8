"""Requests that save an output."""

from collections.abc import Sequence
from typing import Annotated

import msgspec

from costage.model.errors import UsageError
from costage.model.records import Capability, ClusterMap, FileLocation, OpenWriters, Output, ReplicaLocation
from costage.protocol.api.user_api import get_output_subject
from costage.protocol.auth.write_receipts import WriteReceipt
from costage.protocol.rpc.base import ChangeRequest, ConditionalRequest, ReplyT, Request

MAX_TASK_OUTPUT_COUNT = 50_000
"""Bounds the time for which one task's publication blocks the broker to about a second."""
MAX_INLINE_SIZE = 1 << 20
"""An output of up to this size travels with its commit, and the agent writes its replicas."""
MAX_BATCH_SIZE = 2 << 20
MAX_BATCH_COUNT = 100
"""The most inline outputs in one request. They block the agent and the broker for about 30 ms each."""
INLINE_TIMEOUT = 6.0
"""After this time a client stops sending inline data, and reserves an upload unless the commit has succeeded."""


class CheckOutputName(Request[bool], frozen=True):
    """Raises the error that a commit under `path` would raise now. Returns whether the caller's attempt saved it."""

    path: str
    overwrite: bool
    allows_stale_success: bool = False
    """Saves a round trip to etcd; only for a caller whose commit repeats the check."""


class UploadSpec(msgspec.Struct, frozen=True):
    upload_id: str
    """Random, and chosen by the client, so that every request about the upload can be retried."""
    path: str
    size: int
    overwrite: bool
    site: str | None
    """The writer's site."""
    task_index: int | None = None
    """The task of the token's job that saves the output."""
    is_staged: bool = False
    """The commit saves the data, and leaves the name to `FinishTask`."""
    expected_content_id: int | None = None
    """The version that the upload must replace, or `ABSENT_CONTENT_ID`."""
    discards_unread_bytes: bool = False
    """The upload counts as an overwrite between tasks, although it has `expected_content_id`."""
    run_index: int = 0
    """The run of a `{file}` command, within its task."""
    content_hash: int = 0
    """As in `Output`."""
    accepts_equal_output: bool = False
    """Even without `overwrite`, the upload may replace the same bytes of another task of its job."""

    @property
    def is_update(self) -> bool:
        """The content derives from the version that it replaces, as an append does."""
        return self.expected_content_id is not None and not self.discards_unread_bytes


class UploadReservation(msgspec.Struct, frozen=True):
    content_id: int
    replicas: tuple[ReplicaLocation, ...]
    cluster_map: ClusterMap


def _get_upload_subject(upload_id: str) -> str:
    return f"upload {upload_id}"


class ReserveUpload(ChangeRequest[UploadReservation], frozen=True):
    """Open or renew an upload, with space at two sites. A committed upload has no replicas left to write."""

    spec: UploadSpec
    excluded_sites: tuple[str, ...] = ()
    is_renewal: bool = False
    """The client may have written pieces, so a broker without the upload's record must not open it again."""
    pending_sites: tuple[str, ...] = ()
    """Where the client is still writing. Such a replica moves if its servers have become slow or unavailable."""
    slow_sites: tuple[str, ...] = ()
    """From the agent: the sites that it reaches only slowly."""

    def list_subjects(self) -> list[str]:
        return [_get_upload_subject(self.spec.upload_id)]

    def needs_receipt(self) -> bool:
        return False


class UploadTicket(msgspec.Struct, frozen=True):
    location: FileLocation
    cluster_map: ClusterMap
    capability: Capability
    manifest: bytes
    """The record to store with each piece."""


class OpenUpload(ConditionalRequest[UploadTicket], frozen=True):
    """`ReserveUpload`, plus the credentials to write the replicas."""

    reservation: ReserveUpload
    checksum: str
    is_complete: bool


class CommitUpload(ChangeRequest[Output], frozen=True):
    spec: UploadSpec
    checksum: str
    is_complete: bool
    replicas: tuple[ReplicaLocation, ...]
    """The replicas that are sealed and fsynced. An inline commit has none, and has no reservation."""
    open_writers: OpenWriters | None = None
    lacking_servers: tuple[str, ...] = ()
    silent_servers: tuple[str, ...] = ()
    """The forwarding agent sets both: the servers that lack a block of their piece now, and those that did not say."""
    data: bytes | None = None
    write_receipt: WriteReceipt | None = None
    """The agent replaces `data` by this. An inline commit without it raises UploadExpiredError, unless it is a copy."""

    def list_subjects(self) -> list[str]:
        return [get_output_subject(self.spec.path), _get_upload_subject(self.spec.upload_id)]

    def needs_receipt(self) -> bool:
        return not (self.spec.is_staged and self.replicas)


def check_inline_size(commits: Sequence[CommitUpload]) -> None:
    sizes = [len(commit.data or b"") for commit in commits]
    if max(sizes, default=0) > MAX_INLINE_SIZE or sum(sizes) > MAX_BATCH_SIZE:
        raise UsageError(
            f"{sum(sizes)} bytes are inline: the limits are {MAX_INLINE_SIZE} an output and {MAX_BATCH_SIZE} a request"
        )


class CommitBatch(ChangeRequest[ReplyT], frozen=True, kw_only=True):
    commits: Annotated[tuple[CommitUpload, ...], msgspec.Meta(max_length=MAX_BATCH_COUNT)] = ()
    """Inline ones. Their own conditions are unused."""


class CommitUploads(CommitBatch[list[int | None]], frozen=True):
    """Returns the content id of each output, or None if it was not committed and needs a request of its own."""

    def list_subjects(self) -> list[str]:
        return [subject for commit in self.commits for subject in commit.list_subjects()]


class FinishTask(CommitBatch[None], frozen=True):
    """Publish `commits` and the staged `content_ids`, and mark the task finished, if the token's attempt is running.

    UploadExpiredError means that nothing has changed, and that the client must stage `commits` first.
    """

    task_index: int
    content_ids: Annotated[tuple[int, ...], msgspec.Meta(max_length=MAX_TASK_OUTPUT_COUNT)]

    def list_subjects(self) -> list[str]:
        return []  # A task finishes once, and whatever its outputs replace is moved aside.

    def needs_receipt(self) -> bool:
        return bool(self.commits)


class AbortUpload(ChangeRequest[None], frozen=True):
    upload_id: str

    def list_subjects(self) -> list[str]:
        return [_get_upload_subject(self.upload_id)]

    def needs_receipt(self) -> bool:
        return False

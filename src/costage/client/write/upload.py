"""Saves a local file as an output: write and fsync at two sites, then commit the name."""

import asyncio
import contextlib
import logging
import math
import secrets
import time
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from costage.client.io_thread import get_io_loop, run_coroutine
from costage.client.session import LOOKUP_ATTEMPT_TIMEOUT, REFUSAL_ERRORS, Session, current_caller_check
from costage.client.worker_share import get_run_index, get_task_index, get_worker_id
from costage.client.write.batches import abort_upload
from costage.client.write.pools import get_pool
from costage.client.write.source import FileSource
from costage.model.errors import (
    AccessDeniedError,
    AuthenticationError,
    CostageError,
    CostageTimeoutError,
    OutcomeUnknownError,
    ProtocolError,
    UnavailableError,
    UploadExpiredError,
)
from costage.model.records import OpenWriters, Output, ReplicaLocation, ServerState
from costage.model.striping.geometry import get_block_extent
from costage.model.striping.tags import TaggedBlock
from costage.protocol.api.upload_api import (
    INLINE_TIMEOUT,
    MAX_INLINE_SIZE,
    CheckOutputName,
    CommitUpload,
    OpenUpload,
    ReserveUpload,
    UploadSpec,
    UploadTicket,
)
from costage.protocol.block.frames import PieceKey
from costage.protocol.rpc.base import ReplyT, Request
from costage.protocol.rpc.conditions import Condition
from costage.protocol.unfinished_outputs import remove_own_flag, unmark_output
from costage.transfer.write.writer import ReplicaWriter

_NOTICE_DELAY = 10.0
_RENEWAL_INTERVAL = 2.0
"""Each renewal lets the broker move a replica off slow servers."""
_RETRY_DELAY = 0.2
_INCONCLUSIVE_ERRORS = CostageTimeoutError, OutcomeUnknownError, AuthenticationError, AccessDeniedError, ProtocolError
"""They do not tell whether an earlier copy of a commit took effect."""

_logger = logging.getLogger(__name__)


class Uploader:
    """Saves versions of one output. Without a `timeout`, a save waits until two sites and the broker are reachable."""

    def __init__(
        self,
        session: Session,
        path: str,
        *,
        overwrite: bool,
        timeout: float | None = None,
        on_progress: Callable[[int], object] | None = None,
        is_staged: bool = False,
    ) -> None:
        self.path = path
        self.timeout = timeout
        self.expected_content_id: int | None = None
        """If set, a save raises VersionConflictError unless it replaces this version. Each save advances it."""
        self.discards_unread_bytes = self.accepts_equal_output = False
        self._session = session
        self._overwrite = overwrite
        self._on_progress = on_progress
        self._is_staged = is_staged
        self._task_index, self._run_index = session.get_task_index(), session.get_run_index()
        self.flag_index = get_task_index(get_worker_id())
        """The task that must finish the output, also if it uses another token than its job's."""
        self.flag_id = secrets.token_hex(8)
        self._reported_size = 0
        self._started_at = 0.0
        self._has_warned = False
        self._pending_commit: CommitUpload | None = None
        """A commit whose result is unknown. It is resolved first, so that it cannot overtake a later version."""
        self._open_writers: OpenWriters | None = None
        self._requested_completeness: bool | None = None
        """`is_complete` of the latest `save_file`, or None if the local file has changed since."""
        self._committed_output: Output | None = None
        """The result of that call's commit."""

    def record_change(self) -> None:
        """Declare that the local file has changed. Otherwise a repeated `save_file` is the same request."""
        self._requested_completeness = None
        # The kernel releases a mount's handle asynchronously, so the next run may inherit its spool.
        self._run_index = max(self._run_index, get_run_index(self._task_index))

    @contextlib.contextmanager
    def _record_refusal(self) -> Iterator[None]:
        """Fail the caller's task if a quota or its token refuses the output, since programs ignore such errors."""
        try:
            yield
        except REFUSAL_ERRORS as error:
            if not self._is_staged:  # The supervisor fails the task itself.
                self._session.fail_task(str(error))
            raise

    def prepare_upload(self, *, may_only_read: bool = False) -> None:
        """Raise now if the name is taken or forbidden. An outage is left for `save_file` to wait out.

        With `may_only_read`, the caller handles a refusal: Fortran opens each input with O_RDWR first.
        """
        request = CheckOutputName(self.path, self._overwrite, allows_stale_success=True)
        recorder = contextlib.nullcontext() if may_only_read else self._record_refusal()
        with contextlib.suppress(UnavailableError), recorder:
            self._session.call(request, timeout=LOOKUP_ATTEMPT_TIMEOUT)

    def save_file(self, descriptor: int, *, is_complete: bool = True) -> Output:
        self._started_at = time.monotonic()
        with self._record_refusal():
            self._resolve_earlier_commit()
            if self._committed_output and self._requested_completeness == is_complete:
                return self._committed_output
            self._requested_completeness, self._committed_output = is_complete, None
            return self._save_content(descriptor, is_complete)

    def _resolve_earlier_commit(self) -> None:
        self._resolve_commit()

    def _save_content(self, descriptor: int, is_complete: bool) -> Output:
        source = FileSource(descriptor, self.path)
        data = source.read_content() if source.size <= MAX_INLINE_SIZE else None
        while True:
            spec = UploadSpec(secrets.token_hex(16), self.path, source.size, self._overwrite, self._session.site)
            spec = replace(
                spec,
                task_index=self._task_index,
                run_index=self._run_index,
                content_hash=0 if self._task_index is None else source.content_hash,
                accepts_equal_output=self.accepts_equal_output,
                is_staged=self._is_staged,
                expected_content_id=self.expected_content_id,
                discards_unread_bytes=self.discards_unread_bytes,
            )
            try:
                request = OpenUpload(ReserveUpload(spec), source.checksum, is_complete)
                replicas = self._write_replicas(request, source) if data is None else ()
                self._pending_commit = CommitUpload(
                    spec, source.checksum, is_complete, replicas, open_writers=self._open_writers
                )
                if output := self._resolve_commit(data):
                    self._report_progress(source.size)
                    return output
                data = None
            except UploadExpiredError as error:
                self._check_deadline(error)
            except BaseException:
                abort_upload(self._session, spec)
                raise

    def _resolve_commit(self, data: bytes | None = None) -> Output | None:
        if self._pending_commit is None:
            return None
        output = None
        try:
            output = self._send_commit(self._pending_commit, data)
            self._record_commit(output)
        except UploadExpiredError as error:
            self._check_deadline(error)
        except _INCONCLUSIVE_ERRORS:
            raise
        except CostageError:
            self._pending_commit = None
            raise
        self._pending_commit = None
        return output

    def _send_commit(self, commit: CommitUpload, data: bytes | None) -> Output:
        """Only the first call carries `data`, which a slow link may never deliver. Later ones get the outcome."""
        try:
            if data is not None:
                try:
                    return self._call_agent(replace(commit, data=data), INLINE_TIMEOUT)
                except UnavailableError as error:
                    self._check_deadline(error)
            return self._send_request(commit)
        except OutcomeUnknownError:
            # The upload id keeps a new request from committing twice. Its refusal may follow a successful commit.
            with contextlib.suppress(CostageError):
                return self._send_request(replace(commit, condition=Condition()))
            raise

    def _record_commit(self, output: Output) -> None:
        self._committed_output = output
        if output.is_complete:
            if self.expected_content_id is None or self.discards_unread_bytes:
                unmark_output(output.path, self.flag_index)
            else:
                remove_own_flag(output.path, self.flag_index, self.flag_id)
        self._overwrite = True
        if self.expected_content_id is not None:
            self.expected_content_id = output.content_id

    def _report_progress(self, size: int) -> None:
        if self._on_progress and size > self._reported_size:
            self._on_progress(size - self._reported_size)
            self._reported_size = size

    def _get_remaining_time(self) -> float:
        return math.inf if self.timeout is None else self._started_at + self.timeout - time.monotonic()

    def _check_deadline(self, cause: object) -> None:
        if self._get_remaining_time() <= 0:
            raise CostageTimeoutError(
                f"{self.path}: the save was not acknowledged in {self.timeout:g} s: {cause}"
            ) from None
        if (
            isinstance(cause, CostageError)
            and not self._has_warned
            and time.monotonic() - self._started_at > _NOTICE_DELAY
        ):
            self._has_warned = True
            _logger.warning("costage: waiting to save %s: %s", self.path, cause)

    def _call_agent(self, request: Request[ReplyT], timeout: float) -> ReplyT:
        # The callback cancels a save by raising, so it precedes each attempt, that of the commit included.
        if self._on_progress:
            self._on_progress(0)
        current_caller_check.get()(False)
        return self._session.call(request, timeout=min(timeout, self._get_remaining_time()))

    def _send_request(self, request: Request[ReplyT]) -> ReplyT:
        while True:
            try:
                return self._call_agent(request, _NOTICE_DELAY)
            except UnavailableError as error:
                self._check_deadline(error)

    def _open_upload(self, request: OpenUpload, failed_sites: set[str]) -> UploadTicket:
        if failed_sites:
            reservation = replace(request.reservation, excluded_sites=tuple(sorted(failed_sites)))
            moved = replace(request, reservation=reservation)
            with contextlib.suppress(UnavailableError):
                return self._session.call(moved, timeout=min(LOOKUP_ATTEMPT_TIMEOUT, self._get_remaining_time()))
            # No other site can take the output, so the failed ones get another try.
            failed_sites.clear()
        return self._send_request(request)

    def _write_replicas(self, request: OpenUpload, source: FileSource) -> tuple[ReplicaLocation, ...]:
        renewal_interval = min(_RENEWAL_INTERVAL, self._session.config.upload_timeout / 4)
        writes: dict[ReplicaLocation, asyncio.Task[None]] = {}
        failed_sites: set[str] = set()

        # Only the I/O loop uses `writes`: a KeyboardInterrupt can leak the lock of a `concurrent.futures.Future`.
        def cancel_writes(kept_replicas: tuple[ReplicaLocation, ...] = ()) -> None:
            for replica in writes.keys() - kept_replicas:
                writes.pop(replica).cancel()

        async def wait_for_writes(ticket: UploadTicket) -> tuple[tuple[str, ...], dict[ReplicaLocation, BaseException]]:
            """Return the sites of the pending writes, and the errors of the failed ones."""
            get_pool(self._session, ticket.capability)
            cancel_writes(ticket.location.replicas)
            for replica in set(ticket.location.replicas) - writes.keys():
                writes[replica] = asyncio.create_task(self._write_replica(ticket, replica, source))
            timeout = max(0, min(renewal_interval, self._get_remaining_time()))
            done, pending = await asyncio.wait(writes.values(), timeout=timeout, return_when=asyncio.FIRST_EXCEPTION)
            errors = {key: error for key, write in writes.items() if write in done and (error := write.exception())}
            for replica in errors:
                del writes[replica]
            return tuple(replica.site for replica, write in writes.items() if write in pending), errors

        try:
            while True:
                ticket = self._open_upload(request, failed_sites)
                replicas = ticket.location.replicas
                pending_sites, errors = run_coroutine(wait_for_writes(ticket))
                if not pending_sites and not errors:
                    return replicas
                renewal = replace(request.reservation, is_renewal=True, pending_sites=pending_sites)
                request = replace(request, reservation=renewal)
                for replica, error in errors.items():
                    if not isinstance(error, UnavailableError):
                        raise error
                    self._check_deadline(error)
                    failed_sites.add(replica.site)
                self._check_deadline(
                    f"the replicas at {' and '.join(replica.site for replica in replicas)} are being written"
                )
                time.sleep(_RETRY_DELAY if errors else 0)
        finally:
            get_io_loop().call_soon_threadsafe(cancel_writes)

    async def _write_replica(self, ticket: UploadTicket, replica: ReplicaLocation, source: FileSource) -> None:
        location, cluster_map = ticket.location, ticket.cluster_map

        async def read_block(number: int) -> TaggedBlock:
            # The last replica is the most distant one, so it sets the pace.
            if replica == location.replicas[-1]:
                self._report_progress(sum(get_block_extent(source.size, number)))
            return source.read_block(location.content_id, number)

        pool = get_pool(self._session, ticket.capability)
        servers = {name: server for name, server in cluster_map.servers.items() if server.state is ServerState.UP}
        key = PieceKey(location.content_id, replica.generation)
        layout = cluster_map.layouts[replica.layout_id]
        writer = ReplicaWriter(pool, layout, servers, key, source.size, read_block, location.grant, ticket.manifest)
        await pool.seal_replica(writer)

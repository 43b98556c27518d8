"""The send side of one connection: queued reads, which the dispatcher releases, and messages, which go at once."""

import bisect
import contextlib
import functools
import operator
import socket

from costage.blockserver.disk.driver import Disk
from costage.blockserver.network.dispatcher import Dispatcher
from costage.blockserver.network.loads import Loader
from costage.blockserver.network.reply import NotInMemoryError, ReadReply
from costage.model.errors import CostageError, ProtocolError
from costage.protocol.auth.capabilities import Claims
from costage.protocol.block.frames import (
    CONNECTION_REQUEST_ID,
    MAX_MESSAGE_SIZE,
    MAX_PENDING_REQUESTS,
    REPLY_HEADER,
    STATUS_OK,
    BlockMissingError,
    PieceKey,
    ServerBusyError,
    get_error_status,
)
from costage.transfer.channel import Channel

# A queued extent takes about 150 bytes. A connection with nothing queued is exempt from the server's limit.
MAX_CONNECTION_EXTENTS = 1 << 15
MAX_SERVER_EXTENTS = 1 << 18
_MAX_UNSENT_USER_MESSAGES = 1 << 20
_get_deadline = operator.attrgetter("deadline")


class Outbox:
    def __init__(self, channel: Channel, dispatcher: Dispatcher, disk: Disk) -> None:
        self.channel = channel
        self.claims = Claims("", 0)
        self.site = ""
        self.loader = Loader(disk, self._send_result)
        self._dispatcher = dispatcher
        self._disk = disk
        self._reads: dict[int, ReadReply] = {}
        self._queue: list[ReadReply] = []
        """The reads that do not wait for the disk, in order of deadline. A started reply stays first in any case."""
        self._queued_bytes = self._extent_count = 0
        self._messages = bytearray()
        self._is_blocked = self._is_loading = self._is_closed = False

    @property
    def has_reads(self) -> bool:
        return bool(self._reads or self.loader.loads)

    def announce_load(self) -> None:
        if self.has_reads:
            self.send_message(CONNECTION_REQUEST_ID)

    def set_claims(self, claims: Claims) -> None:
        self._dispatcher.queued_bytes[self.claims.request_class] -= self._queued_bytes
        self._dispatcher.queued_bytes[claims.request_class] += self._queued_bytes
        self.claims = claims
        self.loader.set_claims(claims)
        self._dispatcher.scheduler.remove_connection(self)
        self._resume_sending()

    def add_read(self, reply: ReadReply, deadline: float, *, is_last: bool = True) -> None:
        """`is_last` tells that no further request, which might be more urgent, has arrived with this one."""
        if self._is_closed:
            return
        if reply.request_id in self._reads:
            raise ProtocolError(f"request id {reply.request_id} is already pending")
        if self._reads and (
            len(self._reads) >= MAX_PENDING_REQUESTS
            or self._extent_count >= MAX_CONNECTION_EXTENTS
            or self._dispatcher.queued_extent_count >= MAX_SERVER_EXTENTS
        ):
            raise ServerBusyError(f"{len(self._reads)} reads with {self._extent_count} extents are already pending")
        self._reads[reply.request_id] = reply
        self._account_read(reply, 1)
        reply.deadline = deadline
        self._enqueue_reply(reply)
        if self._dispatcher.is_slow:
            self.send_message(CONNECTION_REQUEST_ID)
        elif self._queue[0] is reply:
            is_alone = is_last and len(self._queue) == 1 and not (self._is_blocked or self._is_loading)
            if not (is_alone and self._dispatcher.send_if_idle(self, self.claims, self.site)):
                self._resume_sending()

    def cancel_read(self, request_id: int) -> None:
        self.loader.cancel_load(request_id)
        reply = self._reads.get(request_id)
        if reply is not None and not reply.is_started:
            self._remove_read(reply)
            self._resume_sending()

    def send_message(self, request_id: int, metadata: bytes = b"", status: int = STATUS_OK) -> None:
        if len(self._messages) > (MAX_MESSAGE_SIZE if self.claims.is_service else _MAX_UNSENT_USER_MESSAGES):
            self.close()
        if not self._is_closed:
            load = self._dispatcher.estimate_load(self.claims.request_class)
            self._messages += REPLY_HEADER.pack(status, len(metadata), request_id, 0, *load) + metadata
            self._resume_sending()

    def send_error(self, request_id: int, error: CostageError) -> None:
        self.send_message(request_id, str(error).encode(), get_error_status(error))

    def send_reply(self, limit: int) -> int:
        reply = self._queue[0]
        count = 0
        try:
            load = self._dispatcher.estimate_load(self.claims.request_class, reply.length)
            count = reply.send_data(self._disk, self.channel, limit, *load)
            if reply.is_finished:
                self._dispatcher.read_counts.add_read(self.claims, reply.key.content_id, reply.data_length)
                self._remove_read(reply)
        except BlockingIOError:
            self._wait_writable()
        except NotInMemoryError as error:
            self._is_loading = reply.is_started
            if not reply.is_started:
                del self._queue[0]
            self.loader.fetch_segments(reply, error.segments, functools.partial(self._continue_read, reply))
        except CostageError as error:
            self._fail_read(reply, error)
        except OSError:
            self.close()
        self._resume_sending()
        return count

    def close(self) -> None:
        """Drop everything unsent. The receiving task then sees the end of the stream, and closes the socket."""
        self._is_closed = True
        self._set_blocked(False)
        self._messages.clear()
        self._dispatcher.scheduler.remove_connection(self)
        for reply in list(self._reads.values()):
            self._remove_read(reply)
        self.loader.close()
        with contextlib.suppress(OSError):
            self.channel.socket.shutdown(socket.SHUT_RDWR)

    def _resume_sending(self) -> None:
        if self._is_blocked or self._is_closed:
            return
        if self._messages and not (self._queue and self._queue[0].is_started):
            try:
                while self._messages:
                    del self._messages[: self.channel.stream.send(self._messages)]
            except BlockingIOError:
                self._wait_writable()
            except OSError:
                self.close()
        if self._queue and not self._is_blocked and not self._is_loading:
            self._dispatcher.add_sender(self, self.claims, self.site, self._queue[0].deadline)
        else:
            self._dispatcher.scheduler.remove_connection(self)

    def _wait_writable(self) -> None:
        self._set_blocked(True)
        self._dispatcher.scheduler.remove_connection(self)
        self.channel.wait_writable(self._handle_writable)

    def _handle_writable(self) -> None:
        self._set_blocked(False)
        self._resume_sending()

    def _set_blocked(self, is_blocked: bool) -> None:
        if is_blocked != self._is_blocked:
            self._is_blocked = is_blocked
            self._dispatcher.count_blocked_sender(self.site, 1 if is_blocked else -1)

    def _enqueue_reply(self, reply: ReadReply) -> None:
        bisect.insort(self._queue, reply, lo=bool(self._queue) and self._queue[0].is_started, key=_get_deadline)

    def _continue_read(self, reply: ReadReply, error: Exception | None) -> None:
        if self._reads.get(reply.request_id) is not reply:
            return
        if error is not None:
            self._fail_read(reply, error)
        elif reply.is_started:
            self._is_loading = False
        else:
            self._enqueue_reply(reply)
        self._resume_sending()

    def _fail_read(self, reply: ReadReply, error: Exception) -> None:
        if reply.is_started:
            self.close()
        else:
            self._remove_read(reply)
        self._send_result(reply.request_id, reply.key, error)

    def _send_result(self, request_id: int, key: PieceKey, error: Exception | None) -> None:
        if isinstance(error, BlockMissingError):
            self._disk.store.inventory.report_damage(key)
        if error is None:
            self.send_message(request_id)
        else:
            self.send_error(request_id, error if isinstance(error, CostageError) else CostageError(repr(error)))

    def _remove_read(self, reply: ReadReply) -> None:
        del self._reads[reply.request_id]
        if reply in self._queue:
            self._queue.remove(reply)
        self._account_read(reply, -1)
        self.loader.remove_read(reply)

    def _account_read(self, reply: ReadReply, sign: int) -> None:
        length, extent_count = sign * reply.length, sign * reply.extent_count
        self._queued_bytes += length
        self._extent_count += extent_count
        self._dispatcher.queued_bytes[self.claims.request_class] += length
        self._dispatcher.queued_extent_count += extent_count

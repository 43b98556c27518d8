"""The commands of the storage reconciler: management calls to block servers."""

import itertools
from collections.abc import Callable
from typing import Any

import msgspec

from costage.model.errors import CostageError
from costage.protocol.block.management import CopyServer, ManagementRequest

ReplyHandler = Callable[[float, Any], None]
"""Receives the time and the reply, which is a `CostageError` if the call failed."""


class StartCall(msgspec.Struct, frozen=True):
    call_id: int
    server: CopyServer
    request: ManagementRequest


class CancelCall(msgspec.Struct, frozen=True):
    call_id: int


class CallTable:
    """The calls in flight."""

    _call_ids = itertools.count()
    """Shared, since one driver runs the calls of several sites' tables."""

    def __init__(self) -> None:
        self._calls: dict[int, tuple[str, ReplyHandler]] = {}
        self._commands: list[StartCall | CancelCall] = []

    def start_call(self, server: CopyServer, request: ManagementRequest, handle_reply: ReplyHandler) -> int:
        call_id = next(self._call_ids)
        self._calls[call_id] = server.name, handle_reply
        self._commands.append(StartCall(call_id, server, request))
        return call_id

    def cancel_call(self, call_id: int) -> None:
        if self._calls.pop(call_id, None):
            self._commands.append(CancelCall(call_id))

    def cancel_all_calls(self) -> None:
        for call_id in list(self._calls):
            self.cancel_call(call_id)

    def fail_calls(self, now: float, server_name: str, error: CostageError) -> None:
        for call_id, (name, handle_reply) in list(self._calls.items()):
            if name == server_name and call_id in self._calls:
                self.cancel_call(call_id)
                handle_reply(now, error)

    def handle_reply(self, now: float, call_id: int, reply: Any) -> None:
        if call := self._calls.pop(call_id, None):
            call[1](now, reply)

    def take_commands(self) -> list[StartCall | CancelCall]:
        commands, self._commands = self._commands, []
        return commands

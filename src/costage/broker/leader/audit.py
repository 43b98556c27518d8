"""Logs administrative requests and deletions of data, once they are committed."""

import logging
from collections import defaultdict
from typing import Any

import msgspec

from costage.broker.context import BrokerContext
from costage.model.identity import Identity
from costage.model.records import ExpiryNotice, Output, Replica, ReplicaState
from costage.model.state import Change
from costage.model.tape_writes import TapeRequest
from costage.model.units import format_size
from costage.protocol.rpc.base import ChangeRequest, Request, current_request_id

_logger = logging.getLogger(__name__)

AuditEntry = tuple[str, dict[str, Any]]
"""The message, and the further keys of its log line."""


def describe_request(identity: Identity, request: ChangeRequest[Any]) -> AuditEntry:
    action, parameters = type(request).__name__, msgspec.structs.asdict(request)
    del parameters["condition"]
    # A job's specification may hold passwords.
    parameters.pop("spec", None)
    fields = {"user": identity.user, "action": action, "parameters": msgspec.to_builtins(parameters)}
    return f"{identity.user} has executed {action}", fields | {"request_id": current_request_id.get()}


def write_entries(entries: list[AuditEntry]) -> None:
    for message, fields in entries:
        _logger.info("%s", message, extra=fields)


class AuditLog:
    def __init__(self, context: BrokerContext) -> None:
        self._entries: list[AuditEntry] = []
        self._replicas: defaultdict[str, list[Replica]] = defaultdict(list)
        context.state.observers.append(self._observe_change)
        context.record_output_deletion = self._record_output_deletion

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, Replica) and new.state is ReplicaState.DELETING and old != new:
            self._replicas[new.site].append(new)
        elif isinstance(new, TapeRequest) and new.state.is_final:
            fields = {"action": "archive_outputs", "parameters": msgspec.to_builtins(new)}
            self._entries.append((f"archiving {new.source} as {new.destination} has ended: {new.state}", fields))
        elif isinstance(new, ExpiryNotice):
            self._entries.append((new.describe_expiry(), {"action": "expiry_notice", **msgspec.structs.asdict(new)}))

    def _record_output_deletion(self, output: Output, cause: str) -> None:
        fields = {"action": "delete_output", "path": output.path, "owner": output.owner, "size": output.size}
        fields |= {"content_id": f"{output.content_id:016x}", "request_id": current_request_id.get()}
        self._entries.append((f"deleted the output {output.path}: {cause}", fields))

    def record_request(self, identity: Identity, request: Request[Any]) -> None:
        """Call when `request` has succeeded, and has changed the state."""
        if identity.is_admin and isinstance(request, ChangeRequest) and request.needs_receipt():
            self._entries.append(describe_request(identity, request))

    def take_entries(self) -> list[AuditEntry]:
        for site, replicas in self._replicas.items():
            size, content_ids = sum(each.size for each in replicas), [f"{each.content_id:016x}" for each in replicas]
            fields = {"action": "delete_replicas", "site": site, "size": size, "content_ids": content_ids}
            self._entries.append((f"deleting replicas of {format_size(size)} at {site}", fields))
        self._replicas.clear()
        entries, self._entries = self._entries, []
        return entries

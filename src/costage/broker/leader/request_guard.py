"""Lets a request change the state only if it has a condition, at most once, and never after it is superseded."""

import math
from collections import deque
from collections.abc import Callable

import msgspec

from costage.broker.context import BrokerContext
from costage.model.errors import (
    AccessDeniedError,
    AuthenticationError,
    CostageError,
    OutcomeUnknownError,
    UnavailableError,
)
from costage.model.identity import Identity
from costage.model.placement import derive_request_key
from costage.model.records import Output, Receipt
from costage.model.state import Change
from costage.protocol.api.upload_api import CommitBatch, CommitUpload
from costage.protocol.api.user_api import get_output_subject
from costage.protocol.rpc import base as rpc_base
from costage.protocol.rpc.base import BrokerRequest, ChangeRequest, ReplyT
from costage.protocol.rpc.conditions import ChangeTracker

RECEIPT_RETENTION = 3600.0

_Handler = Callable[[float, Identity, BrokerRequest[ReplyT]], ReplyT]


class RequestGuard:
    def __init__(self, context: BrokerContext, content_key: bytes) -> None:
        self._context = context
        self._content_key = content_key
        self.tracker = ChangeTracker(context.state.epoch, context.started_at)
        self._receipts = deque(sorted(context.state.receipts.values(), key=lambda receipt: receipt.recorded_at))
        context.state.observers.append(self._observe_change)
        self._changed_paths: set[str] = set()

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        # A name also changes without a request that names it, such as when a job's outputs are published.
        if isinstance(record := new or old, Output):
            self._changed_paths.add(record.path)

    def _record_changed_paths(self, now: float) -> None:
        self.tracker.record_changes(now, map(get_output_subject, self._changed_paths))
        self._changed_paths.clear()

    def call_handler(
        self, handler: _Handler[ReplyT], now: float, identity: Identity, request: BrokerRequest[ReplyT]
    ) -> ReplyT:
        self._record_changed_paths(now)
        self._context.is_read_only = not isinstance(request, ChangeRequest)
        try:
            if not isinstance(request, ChangeRequest):
                return handler(now, identity, request)
            reply: ReplyT = self._apply_once(handler, now, identity, request)
            return reply
        finally:
            self._context.is_read_only = False
            self._record_changed_paths(now)

    def _apply_once(
        self, handler: _Handler[ReplyT], now: float, identity: Identity, request: ChangeRequest[ReplyT]
    ) -> ReplyT:
        condition, name, subjects = request.condition, type(request).__name__, request.list_subjects()
        key = None
        if request.needs_receipt():
            key = derive_request_key(self._content_key, identity.user, f"{name} {condition.request_id}")
            if receipt := self._context.state.receipts.get(key):
                return rpc_base.decode_reply(request, 400 if receipt.is_error else 200, receipt.reply)
            if condition.first_time < self._get_receipt_horizon(now) and condition.revision:
                raise OutcomeUnknownError(
                    f"{name} was first sent more than {RECEIPT_RETENTION:g} s ago: it may or may not have taken effect"
                )
            # A recovered state that lacks a commit's receipt also lacks its output, so a repetition doubles nothing.
            is_commit = isinstance(request, CommitUpload | CommitBatch)
            recovered_at = max(self._context.state.recovered_at, self._context.state.emptied_at)
            if condition.first_time < recovered_at and condition.revision and not is_commit:
                raise OutcomeUnknownError(
                    f"{name} was first sent before the control state was restored: it may or may not have taken effect"
                )
        self.tracker.check_condition(now, condition, subjects)
        try:
            reply = handler(now, identity, request)
        except (UnavailableError, AuthenticationError, AccessDeniedError):
            raise
        except CostageError as error:
            # The sender takes a refusal as final, so a later copy must not succeed.
            self.tracker.record_changes(now, subjects, condition.request_id)
            if key is not None:
                self._add_receipt(Receipt(key, now, rpc_base.encode_error(error), is_error=True))
            raise
        self.tracker.record_changes(now, subjects, condition.request_id)
        if key is not None:
            self._add_receipt(Receipt(key, now, msgspec.msgpack.encode(reply)))
        return reply

    def _add_receipt(self, receipt: Receipt) -> None:
        self._context.apply(receipt)
        self._receipts.append(receipt)

    def _get_receipt_horizon(self, now: float) -> float:
        """Return a time after which no removed receipt was recorded."""
        return min(self._receipts[0].recorded_at, now - RECEIPT_RETENTION) if self._receipts else -math.inf

    def handle_tick(self, now: float) -> None:
        self._record_changed_paths(now)
        if now - self._context.started_at < RECEIPT_RETENTION / 2:
            return  # Clients that retried throughout an outage have yet to receive their replies.
        # The latest expired receipt stays: it tells a later broker up to which time receipts were removed.
        while len(self._receipts) > 1 and self._receipts[1].recorded_at < now - RECEIPT_RETENTION:
            self._context.remove_record(Receipt, self._receipts.popleft().request_key)

"""Indexes the records of `costage archive`."""

import itertools
from collections import defaultdict

from msgspec.structs import replace

from costage.broker.context import BrokerContext
from costage.model.records import Output
from costage.model.state import Change
from costage.model.tape_writes import TapeRequest, TapeRequestState, TapeWrite


class WriteTable:
    def __init__(self, context: BrokerContext) -> None:
        self._context = context
        self.active_requests: dict[int, TapeRequest] = {}
        self.wait_reasons: dict[int, str] = {}
        """By request id, the latest obstacle in its present state."""
        self.written_paths: dict[str, str] = {}
        """By the name of each mover with a working drive, the file that it uploads."""
        self._writes: defaultdict[int, dict[str, TapeWrite]] = defaultdict(dict)
        self._paths: defaultdict[int, set[str]] = defaultdict(set)
        """By the source's file id. A failed request may have left a write with another path."""
        for table in (context.state.tape_requests, context.state.tape_writes):
            for record in table.values():
                self._observe_change(None, record)
        context.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, TapeRequest):
            self.wait_reasons.pop(new.request_id, None)
            self.active_requests[new.request_id] = new
            if new.state.is_final:
                del self.active_requests[new.request_id]
        if isinstance(old, TapeWrite):
            del self._writes[old.request_id][old.path]
            self._paths[old.source.file_id].remove(old.path)
            for table, key in ((self._writes, old.request_id), (self._paths, old.source.file_id)):
                if not table[key]:
                    del table[key]
        if isinstance(new, TapeWrite):
            self._writes[new.request_id][new.path] = new
            self._paths[new.source.file_id].add(new.path)

    def list_writes(self, request_id: int) -> list[TapeWrite]:
        writes = self._writes.get(request_id, {})
        return [writes[path] for path in sorted(writes)]

    def list_published_writes(self, limit: int) -> list[TapeWrite]:
        requests = self._context.state.tape_requests
        groups = (
            each.values() for key, each in self._writes.items() if requests[key].state is TapeRequestState.COMPLETED
        )
        return list(itertools.islice(itertools.chain.from_iterable(groups), limit))

    def find_request(self, file_id: int) -> TapeRequest | None:
        """Return the unfinished request that has the output `file_id`."""
        request_ids = (self._context.state.tape_writes[path].request_id for path in self._paths.get(file_id, ()))
        return next(filter(None, map(self.active_requests.get, request_ids)), None)

    def confirm_source(self, now: float, write: TapeWrite) -> Output | None:
        """Return the output, or fail the request. Users cannot change a source, but the retry of its job can."""
        output = self._context.namespace.get_output(write.source.path)
        if output and (output.file_id, output.content_id) == (write.source.file_id, write.source.content_id):
            return output
        self.end_request(now, write.request_id, TapeRequestState.FAILED, f"{write.source.path} was moved or replaced")
        return None

    def end_request(self, now: float, request_id: int, state: TapeRequestState, reason: str = "") -> None:
        self._context.apply(replace(self.active_requests[request_id], state=state, ended_at=now, reason=reason))
        for write in self.list_writes(request_id):
            if state is not TapeRequestState.COMPLETED and not write.movers:
                self._context.remove_record(TapeWrite, write.path)

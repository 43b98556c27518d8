"""Space that evictions have freed for waiting saves. No cached file may take it before the save's next request."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from costage.broker.context import BrokerContext
from costage.model.records import Replica, Upload
from costage.model.state import Change
from costage.model.striping.geometry import Layout


class SaveReservations:
    def __init__(self, context: BrokerContext, lifetime: float) -> None:
        """A reservation ends when its upload gets its replicas, or `lifetime` after its latest request."""
        self._context, self._lifetime = context, lifetime
        self._end_times: dict[int, float] = {}
        """By content id."""
        self._uploads: defaultdict[str, dict[int, tuple[Layout, Upload]]] = defaultdict(dict)
        """By site and content id."""
        self._demands: dict[str, Counter[str]] = {}
        context.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, Replica) and new.content_id in self._end_times:
            self._release_space(new.content_id)

    def _release_space(self, content_id: int) -> None:
        del self._end_times[content_id]
        for site, uploads in self._uploads.items():
            if uploads.pop(content_id, None):
                self._demands.pop(site, None)

    def reserve_space(self, now: float, layout: Layout, upload: Upload) -> None:
        self._uploads[layout.site][upload.content_id] = layout, upload
        self._end_times[upload.content_id] = now + self._lifetime
        self._demands.pop(layout.site, None)

    def renew_reservations(self, now: float, requested_ids: Iterable[int]) -> None:
        """A save that still waits for one site keeps its space at the other."""
        self._end_times.update(dict.fromkeys(self._end_times.keys() & requested_ids, now + self._lifetime))
        for content_id in [key for key, end_time in self._end_times.items() if end_time <= now]:
            self._release_space(content_id)

    def sum_sizes(self, site: str) -> int:
        return sum(upload.size for _, upload in self._uploads[site].values())

    def compute_demand(self, site: str) -> Counter[str]:
        """Return the reserved disk space by server."""
        if site not in self._demands:
            entries, demand = self._uploads[site].values(), Counter[str]()
            for layout_id in {layout.layout_id for layout, _ in entries} & self._context.state.layouts.keys():
                uploads = (upload for layout, upload in entries if layout.layout_id == layout_id)
                demand.update(self._context.space.compute_demand(self._context.state.layouts[layout_id], uploads))
            self._demands[site] = demand
        return self._demands[site]

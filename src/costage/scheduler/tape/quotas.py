"""Recalled bytes per recall window: each user's quota, and each site's limit on best-effort recalls."""

import contextlib
import math
from collections import Counter
from collections.abc import Collection
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from costage.broker.context import BrokerContext
from costage.model.errors import UnavailableError
from costage.model.jobs import RecallCharge
from costage.model.records import FailedRecall, RecallCompletion
from costage.model.state import Change
from costage.model.units import format_duration, format_size
from costage.scheduler.cache.replica_index import ReplicaColumns

_PERIODS_PER_WINDOW = 12
RESERVE_FRACTION = 0.25
"""By this part, a site's limit on best-effort recalls is higher for the users who have not caused most of them."""


class _FileCharge(NamedTuple):
    user: str
    best_effort_site: str | None
    size: int


class RecallQuotas:
    def __init__(self, context: BrokerContext, index: ReplicaColumns) -> None:
        self._context, self._index = context, index
        self._charges = context.state.recall_charges
        self._open_charges: dict[int, _FileCharge] = {}
        """By file id, the charges of unfinished recalls."""
        self._uncommitted_ids: set[int] = set()
        """Those that have no recall yet. A failover drops their requests, so it must drop their charges too."""
        self._uncommitted_sizes: Counter[tuple[str, str | None]] = Counter()
        self._inherited_ids = set(context.state.recalls)
        """Recalls that an earlier leader has charged, to a user who is not known yet."""
        context.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, RecallCompletion | FailedRecall):
            if new.file_id not in self._uncommitted_ids:
                self._open_charges.pop(new.file_id, None)
            self._inherited_ids.discard(new.file_id)

    def _attribute_inherited_recalls(self) -> None:
        """Take each for a request of the oldest job that needs its file."""
        state = self._context.state
        files = self._context.namespace.get_files(self._inherited_ids)
        for job_id, status in sorted(state.job_statuses.items()):
            if files and (status.ended_at or math.inf) >= self._context.started_at:
                for file_id in files.keys() & (job := state.jobs[job_id]).file_ids:
                    self._open_charges[file_id] = _FileCharge(job.user, None, files.pop(file_id).size)
        self._inherited_ids.clear()

    def refund_cancelled_recalls(self) -> None:
        """Refund the files whose recall has ended without a tape read."""
        if self._inherited_ids:
            with contextlib.suppress(UnavailableError):
                self._attribute_inherited_recalls()
        index, file_ids = self._index, np.array(list(self._open_charges), np.int64)
        if ended_ids := file_ids[~index.is_recalling[file_ids] & (index.pending[file_ids] == 0)].tolist():
            self._refund_files(ended_ids)

    def _refund_files(self, file_ids: Collection[int]) -> None:
        refunds: Counter[tuple[str, str | None]] = Counter()
        for file_id in file_ids:
            user, site, size = self._open_charges.pop(file_id)
            if file_id in self._uncommitted_ids:
                self._uncommitted_ids.remove(file_id)
                self._uncommitted_sizes[user, site] -= size
            else:
                refunds[user, site] += size
        for charge in sorted(self._charges.values(), key=lambda charge: -charge.expires_at) if refunds else ():
            if size := min(refunds[charge.user, charge.best_effort_site], charge.size):
                refunds[charge.user, charge.best_effort_site] -= size
                self._context.apply(replace(charge, size=charge.size - size))

    def charge_recalls(self, now: float, user: str, sizes: dict[int, int], best_effort_site: str | None = None) -> None:
        """`sizes` has, by id, the cold files whose recalls have just been requested."""
        if sum(sizes.values()) and self._context.config.recall_window:
            if cancelled_ids := self._open_charges.keys() & sizes:
                self._refund_files(cancelled_ids)
            self._inherited_ids.difference_update(sizes)
            self._open_charges |= {key: _FileCharge(user, best_effort_site, each) for key, each in sizes.items()}
            self._uncommitted_ids.update(sizes)
            self._uncommitted_sizes[user, best_effort_site] += sum(sizes.values())
            self.commit_charges(now)

    def commit_charges(self, now: float) -> None:
        """Record the charges of the files that now have a recall, in the delta of that recall."""
        if not self._uncommitted_ids:
            return
        file_ids, sizes = np.array(list(self._uncommitted_ids), np.int64), Counter[tuple[str, str | None]]()
        for file_id in file_ids[self._index.is_recalling[file_ids]].tolist():
            self._uncommitted_ids.remove(file_id)
            user, site, size = self._open_charges[file_id]
            sizes[user, site] += size
        self._uncommitted_sizes -= sizes
        period = (window := self._context.config.recall_window) / _PERIODS_PER_WINDOW
        period_index = math.ceil(now / period)
        for (user, site), size in sizes.items():
            key = f"{period_index}:{site or ''}:{user}"
            size += self._charges[key].size if key in self._charges else 0
            self._context.apply(RecallCharge(key, user, site, size, period_index * period + window))

    def _list_charges(self, now: float) -> list[RecallCharge]:
        expires_at = now + self._context.config.recall_window
        uncommitted = (
            RecallCharge("", *key, size, expires_at) for key, size in self._uncommitted_sizes.items() if size
        )
        return [*self._charges.values(), *uncommitted]

    def remove_expired_charges(self, now: float) -> None:
        for key in [key for key, charge in self._charges.items() if charge.expires_at <= now]:
            self._context.remove_record(RecallCharge, key)

    def get_quota(self, user: str) -> float:
        quota = self._context.get_user_policy(user).recall_quota
        return math.inf if quota is None else quota

    def _list_user_charges(self, now: float, user: str) -> list[RecallCharge]:
        return [charge for charge in self._list_charges(now) if charge.user == user]

    def find_user_time(self, now: float, user: str, size: int) -> float:
        """Return when the quota of `user` admits `size` more bytes; infinity if it never does."""
        quota = self.get_quota(user)
        return (
            now if not size or quota == math.inf else _find_time(now, self._list_user_charges(now, user), quota - size)
        )

    def find_best_effort_time(self, now: float, user: str, site: str, size: int, limit: float) -> float:
        """Return when `size` more bytes are within `limit`. A larger file is admitted when it is the only one."""
        charges = [charge for charge in self._list_charges(now) if charge.best_effort_site == site]
        # With its own charges counted twice, a user leaves as much of the reserve as it holds.
        own_charges = [charge for charge in charges if charge.user == user]
        return min(
            _find_time(now, charges, max(limit - size, 0)),
            _find_time(now, charges + own_charges, (1 + RESERVE_FRACTION) * limit - size),
        )

    def describe_excess(self, user: str, size: int) -> str:
        quota = self.get_quota(user)
        free_size = max(quota - sum(charge.size for charge in self._list_user_charges(0, user)), 0)
        return (
            f"needs {format_size(size)} from tape, but {format_size(free_size)} is left of {user}'s recall quota of "
            f"{format_size(quota)} per {format_duration(self._context.config.recall_window)}"
        )


def _find_time(now: float, charges: list[RecallCharge], limit: float) -> float:
    """Return when the unexpired `charges` total at most `limit`."""
    if limit < 0:
        return math.inf
    for charge in sorted(charges, key=lambda charge: -charge.expires_at):
        limit -= charge.size
        if limit < 0:
            return max(charge.expires_at, now)
    return now

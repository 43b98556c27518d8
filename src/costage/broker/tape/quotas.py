"""Recalled bytes per recall window: each user's quota, and each site's limit on best-effort recalls."""

import math

from costage.broker.context import BrokerContext
from costage.model.jobs import RecallCharge
from costage.model.units import format_duration, format_size

_PERIODS_PER_WINDOW = 12


class RecallQuotas:
    def __init__(self, context: BrokerContext) -> None:
        self._context = context
        self._charges = context.state.recall_charges

    def charge_recall(self, now: float, user: str, size: int, best_effort_site: str | None = None) -> None:
        window = self._context.config.recall_window
        if size and window:
            period = window / _PERIODS_PER_WINDOW
            period_index = math.ceil(now / period)
            key = f"{period_index}:{best_effort_site or ''}:{user}"
            size += self._charges[key].size if key in self._charges else 0
            self._context.apply(RecallCharge(key, user, best_effort_site, size, period_index * period + window))

    def remove_expired_charges(self, now: float) -> None:
        for key in [key for key, charge in self._charges.items() if charge.expires_at <= now]:
            self._context.remove_record(RecallCharge, key)

    def get_quota(self, user: str) -> float:
        quota = self._context.get_user_policy(user).recall_quota
        return math.inf if quota is None else quota

    def _list_user_charges(self, user: str) -> list[RecallCharge]:
        return [charge for charge in self._charges.values() if charge.user == user]

    def find_user_time(self, now: float, user: str, size: int) -> float:
        """Return when the quota of `user` admits `size` more bytes; infinity if it never does."""
        quota = self.get_quota(user)
        return now if not size or quota == math.inf else _find_time(now, self._list_user_charges(user), quota - size)

    def find_best_effort_time(self, now: float, site: str, size: int, limit: float) -> float:
        """Return when `size` more bytes are within `limit`. A larger file is admitted when it is the only one."""
        charges = [charge for charge in self._charges.values() if charge.best_effort_site == site]
        return _find_time(now, charges, max(limit - size, 0))

    def describe_excess(self, user: str, size: int) -> str:
        quota = self.get_quota(user)
        free_size = max(quota - sum(charge.size for charge in self._list_user_charges(user)), 0)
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

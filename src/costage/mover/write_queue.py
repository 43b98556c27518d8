"""A mover's write orders, and the turns in which they share its drive with recalls. Sans-I/O."""

import math

from costage.model.config import TapeConfig
from costage.protocol.api.mover_api import MoverOrders, MoverReport, WriteOrder, WriteResult

TURN_MOUNT_COUNT = 6
"""A turn lasts this many positioning times, so the two mounts of a cycle take a sixth of a contended drive."""
MIN_TURN_TIME = 5.0


class WriteQueue:
    """Writes get the drive for a turn, and then recalls for at least as long. Either may use it while it is idle."""

    def __init__(self, config: TapeConfig, has_library_queue: bool) -> None:
        """A tape system that has its own queue needs no mount between an upload and a download."""
        positioning_time = 0.0 if has_library_queue else config.mount_time + config.seek_time
        self._turn_time = max(TURN_MOUNT_COUNT * positioning_time, MIN_TURN_TIME)
        self.orders: dict[int, WriteOrder] = {}
        self.results: dict[int, WriteResult] = {}
        self._turn_started_at: float | None = None
        self._next_turn_time = -math.inf
        self._has_uploaded = False

    def handle_orders(self, report: MoverReport, reply: MoverOrders) -> None:
        for result in report.write_results:
            self.results.pop(result.order_id, None)
        self.orders = {order.order_id: order for order in reply.write_orders if order.order_id not in self.results}

    def record_result(self, result: WriteResult) -> None:
        self.orders.pop(result.order_id, None)
        self.results[result.order_id] = result

    def claim_turn(self, now: float) -> bool:
        """Return whether recalls must wait. A turn lasts until the reply to its last result, which may bring orders."""
        if self._turn_started_at is not None:
            duration = now - self._turn_started_at
            if duration < self._turn_time and (self.orders or self.results):
                return True
            self._next_turn_time = now + max(duration, self._turn_time * self._has_uploaded)
            self._turn_started_at = None
        elif self.orders and now >= self._next_turn_time:
            self._turn_started_at, self._has_uploaded = now, False
        return self._turn_started_at is not None

    def take_order(self) -> WriteOrder | None:
        order = next(iter(self.orders.values()), None)
        self._has_uploaded |= bool(order and order.sources)
        return order

"""Requests and replies over links that delay, lose, duplicate and reorder messages."""

from collections import Counter
from types import CoroutineType

from costage.model.errors import CostageError
from costage.protocol.block.frames import ConnectionFailedError
from costage.transfer.connection import SILENCE_TIMEOUT
from costage.transfer.detour import choose_forwarder
from tests.simulation.simulator.kernel import Future, Task

MAX_MESSAGE_DELAY = 8.0
_TIMED_OUT = ConnectionFailedError("the request timed out")
_REFUSED = ConnectionFailedError("the connection was refused")


class Network:
    name = "network"

    def __init__(self, kernel):
        self._random = kernel.random
        self.blocked_links = Counter()
        """By source and destination site, the number of partitions that drop its messages."""
        self.error_rate = 0.0
        """The probability that a message is lost, and also that it is delayed for seconds, or duplicated."""
        self.interceptors = []
        """Each gets a request's source, destination, arguments and delivery function, and may drop it."""

    def are_connected(self, first_site, second_site):
        blocked = self.blocked_links
        return not (blocked.get((first_site, second_site)) or blocked.get((second_site, first_site)))

    def can_call(self, source, destination):
        return source.is_responsive and destination.is_responsive and self.are_connected(source.site, destination.site)

    def draw_error(self):
        return self.error_rate and self._random.random() < self.error_rate

    def _can_forward(self, source, destination):
        """Return whether a server at a third site carries this connection of the block protocol."""
        cluster, ends = source.cluster, (source, destination)
        if any(end in cluster.agents for end in ends) or all(end.name not in cluster.servers for end in ends):
            return False
        return any(
            choose_forwarder([server], source.site, destination.site)
            and all(self.can_call(end, server) for end in ends)
            for server in cluster.servers.values()
        )

    def _send_message(self, source, destination, callback, *arguments):
        is_blocked = self.blocked_links.get((source.site, destination.site)) and not self._can_forward(
            source, destination
        )
        if source.is_mute or is_blocked or self.draw_error():
            return
        delay = (0.001 if source.site == destination.site else 0.02) * (0.5 + self._random.random())
        if self.draw_error():
            delay = MAX_MESSAGE_DELAY * self._random.random() ** 2
        destination.kernel.schedule_event(delay, destination, callback, arguments)

    def call(self, source, destination, handler, *arguments, timeout=SILENCE_TIMEOUT, callback=None, may_repeat=False):
        """Run `handler(*arguments)` at `destination`, and return the future of its result or its CostageError.

        `may_repeat` is for the control API, whose clients resend requests. The block protocol never does.
        """
        future, incarnation = Future(callback), source.incarnation

        def send_reply(result):
            if source.incarnation == incarnation:
                self._send_message(destination, source, future.set_result, result)

        def handle_request():
            try:
                result = handler(*arguments) if destination.is_running else _REFUSED
            except CostageError as error:
                result = error
            if isinstance(result, CoroutineType):
                Task(result, send_reply)
            else:
                send_reply(result)

        if not any(intercept(source, destination, arguments, handle_request) for intercept in self.interceptors):
            for _ in range(2 if may_repeat and self.draw_error() else 1):
                self._send_message(source, destination, handle_request)
        source.call_later(timeout, future.set_result, _TIMED_OUT)
        return future

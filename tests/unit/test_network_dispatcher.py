"""The rate that a server measures for its network interface, against a modelled kernel and a virtual clock."""

from unittest import mock

import pytest

from costage.blockserver.network.dispatcher import Dispatcher
from costage.protocol.auth.capabilities import Claims, RequestClass

RATE = 50e6
REPLY_SIZE, INTERFACE_QUEUE_SIZE = 2**21, 10**6


class RemoteSender:
    """TCP passes a burst to the interface at each send, and the rest as the link's acknowledgements allow."""

    is_encrypted = True

    def __init__(self):
        self.channel, self.queued_size, self.unsent_size = self, 0, 0

    def send_reply(self, limit):
        burst_size = max(INTERFACE_QUEUE_SIZE - self.queued_size, 0)
        self.queued_size += burst_size
        self.unsent_size += REPLY_SIZE - burst_size
        return REPLY_SIZE

    def measure_backlog(self):
        return self.queued_size, self.unsent_size

    def transmit_bytes(self, interface_size, link_size):
        self.unsent_size -= link_size
        self.queued_size = max(self.queued_size + link_size - interface_size, 9000)


@pytest.mark.parametrize(
    ("interface_rate", "link_rate", "interval"), [(RATE, 40e6, 0.005), (RATE, 2e6, 0.1), (RATE / 5, 2e6, 0.02)]
)
def test_server_with_remote_readers_is_slow_only_if_its_interface_is(interface_rate, link_rate, interval):
    loop, sender = mock.Mock(), RemoteSender()
    with mock.patch("asyncio.get_running_loop", return_value=loop):
        dispatcher = Dispatcher("east", RATE, 1.0, mock.Mock(get_service_rate=lambda rate: rate))
    dispatcher.add_sender(sender, Claims("demo", 0, RequestClass.RESERVED_READ, rate=1e12), "west", 0.0)
    (dispatch_replies,) = loop.call_soon.call_args.args
    for step in range(200):
        loop.time.return_value = step * interval
        dispatch_replies()
        sender.transmit_bytes(int(interface_rate * interval), int(link_rate * interval))
    assert dispatcher.get_service_rate() == pytest.approx(interface_rate, rel=0.01)

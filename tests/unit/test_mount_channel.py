"""The mount's request loop, with a socket in place of /dev/fuse."""

import errno
import os
import socket
import threading
from types import SimpleNamespace

from costage.access.mount import abi, channel

REQUESTER_ID = 7


def test_deferred_read_is_answered_although_the_request_that_it_yielded_to_is_withdrawn(monkeypatch):
    def read_request(descriptor, buffers):
        if size := os.readv(descriptor, buffers):
            return size
        raise OSError(errno.ENODEV, "unmounted")

    # The kernel withdraws the pending request of a killed caller, also between `poll` and `readv`.
    poller = SimpleNamespace(register=lambda *_: None, poll=lambda timeout: True)
    monkeypatch.setattr(channel, "select", SimpleNamespace(poll=lambda: poller, POLLIN=1))
    monkeypatch.setattr(channel, "os", SimpleNamespace(readv=read_request, writev=os.writev))
    kernel, device = socket.socketpair(type=socket.SOCK_SEQPACKET)
    server = channel.FuseChannel(device.fileno(), {abi.Opcode.READ: lambda _: [b"pages"]}, lambda _: None, REQUESTER_ID)
    (thread := threading.Thread(target=server.serve_requests, daemon=True)).start()
    with device:
        with kernel:
            kernel.settimeout(10)
            kernel.send(abi.IN_HEADER.pack(abi.Opcode.READ, 2, 3, REQUESTER_ID))
            assert kernel.recv(100).endswith(b"pages")
        thread.join(10)

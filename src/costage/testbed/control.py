"""Requests to the supervisor: one JSON line each way, on a Unix socket that only the testbed's owner can open."""

import os
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import msgspec

from costage.model.errors import CostageError, UnavailableError, UsageError

_VERSION = 1
_SOCKET_NAME = "control.sock"
_REPLY_TIMEOUT = 120.0
_REQUEST_TIMEOUT = 5.0
_MAX_REQUEST_SIZE = 2**20


class _Request(msgspec.Struct):
    version: int
    method: str
    arguments: list[Any]


class _Reply(msgspec.Struct):
    result: Any = None
    error: str | None = None
    is_usage_error: bool = False


@contextmanager
def _get_socket_address(directory: Path) -> Iterator[str]:
    """Yield a short alias of the socket's path: an address has at most 107 bytes."""
    descriptor = os.open(directory, os.O_PATH)
    try:
        yield f"/proc/self/fd/{descriptor}/{_SOCKET_NAME}"
    finally:
        os.close(descriptor)


def call_supervisor(directory: Path, method: str, *arguments: object) -> Any:
    try:
        with socket.socket(socket.AF_UNIX) as connection, _get_socket_address(directory) as address:
            connection.connect(address)
            connection.settimeout(_REPLY_TIMEOUT)
            connection.sendall(msgspec.json.encode(_Request(_VERSION, method, list(arguments))) + b"\n")
            with connection.makefile("rb") as stream:
                line = stream.readline()
    except (FileNotFoundError, ConnectionError):
        line = b""
    if not line:
        raise UnavailableError(f"no testbed is running in {directory}: start one with `costage testbed up`")
    reply = msgspec.json.decode(line, type=_Reply)
    if reply.error is not None:
        raise (UsageError if reply.is_usage_error else CostageError)(reply.error)
    return reply.result


@contextmanager
def open_listener(directory: Path) -> Iterator[socket.socket]:
    path = directory / _SOCKET_NAME
    path.unlink(missing_ok=True)
    with socket.socket(socket.AF_UNIX) as listener:
        with _get_socket_address(directory) as address:
            listener.bind(address)
        path.chmod(0o600)
        listener.listen()
        try:
            yield listener
        finally:
            path.unlink(missing_ok=True)


def answer_request(connection: socket.socket, handler: object) -> None:
    """Answer one request with the method of `handler` that it names."""
    try:
        connection.settimeout(_REQUEST_TIMEOUT)
        with connection.makefile("rb") as stream:
            request = msgspec.json.decode(stream.readline(_MAX_REQUEST_SIZE), type=_Request)
        if request.version != _VERSION:
            raise UsageError(f"the testbed runs control protocol version {_VERSION}, not {request.version}")
        reply = _Reply(getattr(handler, request.method)(*request.arguments))
    except CostageError as error:
        reply = _Reply(error=str(error), is_usage_error=isinstance(error, UsageError))
    except Exception as error:  # A failed request must not stop the cluster.
        reply = _Reply(error=f"the testbed supervisor raised {error!r}")
    connection.sendall(msgspec.json.encode(reply) + b"\n")

"""The event loop of services and clients."""

import asyncio
from typing import Any

import uvloop


def create_event_loop() -> uvloop.Loop:
    loop = uvloop.new_event_loop()
    loop.set_exception_handler(_log_exception)
    return loop


def _log_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Omit uvloop's failure to send the end of a TLS handshake on a connection that a cancellation has closed."""
    is_late_write = (
        context["message"] == "Fatal error on SSL protocol"
        and type(context["exception"]) is RuntimeError
        and str(context["exception"]).endswith("the handler is closed")
    )
    if not is_late_write:
        loop.default_exception_handler(context)

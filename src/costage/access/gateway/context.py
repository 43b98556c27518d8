"""What every handler needs: the caller's client, and the request's path."""

import asyncio
import contextvars
import logging
from collections.abc import Callable
from typing import TypeVar
from urllib.parse import unquote

from aiohttp import web

from costage.client.client import Client
from costage.client.session import current_caller_check
from costage.model.errors import UnavailableError, UsageError
from costage.model.identity import Identity
from costage.model.paths import normalize_path

CLIENT = web.RequestKey("client", Client)
"""Has the caller's own token, so the gateway can do nothing that the caller cannot."""
IDENTITY = web.RequestKey("identity", Identity)
HAS_FAILED = web.ResponseKey("has_failed", bool)
"""The body reports a failure that followed a successful status."""

_ResultT = TypeVar("_ResultT")

_logger = logging.getLogger(__name__)


def decode_path(url_path: str) -> str:
    return normalize_path(unquote(url_path, errors="surrogateescape"))


def reject_fragment(url: str) -> None:
    """The URL parser drops a fragment, so the request would reach another file."""
    if "#" in url:
        raise UsageError("a request's URL cannot have a fragment: write '#' in a name as %23")


def get_path(request: web.Request) -> str:
    reject_fragment(request.raw_path)
    return decode_path(request.rel_url.raw_path)


async def run_query(query: Callable[[], _ResultT]) -> _ResultT:
    """Run a blocking call that changes nothing, and repeat it during an outage for as long as the caller waits."""
    is_abandoned = False

    def check_caller(is_final: bool) -> None:
        if is_abandoned:
            raise ConnectionResetError("the caller has disconnected")

    context = contextvars.copy_context()
    context.run(current_caller_check.set, check_caller)
    while True:
        try:
            return await asyncio.to_thread(context.run, query)
        except asyncio.CancelledError:
            is_abandoned = True
            raise
        except UnavailableError as error:
            _logger.warning("still waiting: %s", error)

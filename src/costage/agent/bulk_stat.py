"""Answers `StatPaths`."""

import asyncio
from collections.abc import Awaitable, Callable

from costage.model.errors import UsageError
from costage.model.identity import Identity
from costage.protocol.api.user_api import MAX_STAT_PATH_COUNT, STAT_ERRORS, Entry, StatPath, StatPaths, StatResult

_CONCURRENT_COUNT = 250
"""These lookups share a round trip to the broker, and delay the agent's other requests."""


async def stat_paths(
    stat_path: Callable[[Identity, StatPath], Awaitable[Entry]], identity: Identity, request: StatPaths
) -> list[StatResult]:
    async def fetch_result(path: str) -> StatResult:
        try:
            return StatResult(await stat_path(identity, StatPath(path, request.is_locality_only)))
        except STAT_ERRORS as error:
            return StatResult(None, [isinstance(error, kind) for kind in STAT_ERRORS].index(True), str(error))

    if len(request.paths) > MAX_STAT_PATH_COUNT:
        raise UsageError(f"{len(request.paths)} paths exceed the limit of {MAX_STAT_PATH_COUNT} for one request")
    results = []
    for start in range(0, len(request.paths), _CONCURRENT_COUNT):
        results += await asyncio.gather(*map(fetch_result, request.paths[start : start + _CONCURRENT_COUNT]))
    return results

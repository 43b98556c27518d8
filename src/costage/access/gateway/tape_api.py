"""Version 1 of the WLCG Tape REST API."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable
from typing import Annotated, Any, TypeVar

import msgspec
from aiohttp import web

from costage.access.gateway.context import CLIENT, IDENTITY, run_query
from costage.access.gateway.stage_requests import StageRequest, StageRequestStore, start_request, stat_paths
from costage.model.errors import AccessDeniedError, PathNotFoundError, UsageError
from costage.model.paths import normalize_path
from costage.protocol.api.user_api import StatResult

PREFIX = "/api/v1"
MAX_PATH_COUNT = 10_000
MAX_BODY_SIZE = 4 * 2**20
_GFAL2_PLACEHOLDER_ID = "gfal2-placeholder-id"
_LENGTH_LIMITS = msgspec.Meta(min_length=1, max_length=MAX_PATH_COUNT)

_BodyT = TypeVar("_BodyT")


class _File(msgspec.Struct):
    path: str


class _StageBody(msgspec.Struct):
    files: Annotated[list[_File], _LENGTH_LIMITS]


class _PathsBody(msgspec.Struct):
    paths: Annotated[list[str], _LENGTH_LIMITS]


class _ArchiveInfoBody(msgspec.Struct):
    paths: Annotated[list[str], msgspec.Meta(min_length=1)]


async def _read_body(request: web.Request, body_type: type[_BodyT]) -> _BodyT:
    try:
        return msgspec.json.decode(await request.read(), type=body_type)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise UsageError(f"invalid request body: {error}") from None


def _normalize_paths(paths: Iterable[str]) -> list[str]:
    """An invalid path keeps its spelling, so that it can fail alone."""
    normalized_paths: dict[str, None] = {}
    for path in paths:
        with contextlib.suppress(UsageError):
            path = normalize_path(path)
        normalized_paths[path] = None
    return list(normalized_paths)


async def _read_paths(request: web.Request) -> list[str]:
    return _normalize_paths((await _read_body(request, _PathsBody)).paths)


def _build_response(value: object, **options: Any) -> web.Response:
    return web.json_response(body=msgspec.json.encode(value), **options)


def _describe_locality(path: str, result: StatResult) -> dict[str, str]:
    try:
        entry = result.get_entry()
    except (AccessDeniedError, PathNotFoundError, UsageError) as error:
        return {"path": path, "error": str(error)}
    if entry.is_directory:
        return {"path": path, "error": f"{path}: is a directory"}
    media = ["DISK"] * bool(entry.sites) + ["TAPE"] * entry.is_on_tape
    return {"path": path, "locality": "_AND_".join(media) or "UNAVAILABLE"}


class TapeApi:
    def __init__(self, site: str, store: StageRequestStore) -> None:
        self._site = site
        self._store = store
        self.routes = [
            web.get("/.well-known/wlcg-tape-rest-api", self._describe_endpoint),
            web.post(PREFIX + "/stage{slash:/?}", self._create_request),
            web.get(PREFIX + "/stage/{id}", self._poll_request),
            web.delete(PREFIX + "/stage/{id}", self._delete_request),
            web.post(PREFIX + "/stage/{id}/cancel", self._cancel_files),
            web.post(PREFIX + "/release/{id}", self._release_files),
            web.post(PREFIX + "/archiveinfo{slash:/?}", self._describe_files),
        ]

    async def _describe_endpoint(self, request: web.Request) -> web.Response:
        endpoint = {"uri": f"https://{request.host}{PREFIX}", "version": "v1"}
        return _build_response({"sitename": self._site, "endpoints": [endpoint]})

    async def _create_request(self, request: web.Request) -> web.Response:
        paths = _normalize_paths(file.path for file in (await _read_body(request, _StageBody)).files)
        stage = await asyncio.to_thread(start_request, request[CLIENT], request[IDENTITY], paths)
        await asyncio.to_thread(self._store.save_request, stage)
        location = f"https://{request.host}{PREFIX}/stage/{stage.id}"
        return _build_response({"requestId": stage.id}, status=201, headers={"Location": location})

    async def _update_request(self, request: web.Request, update: Callable[[StageRequest], object]) -> StageRequest:
        def apply_update() -> StageRequest:
            with self._store.lock_request(request.match_info["id"], request[IDENTITY]) as stage:
                update(stage)
                (self._store.remove_request if request.method == "DELETE" else self._store.save_request)(stage)
                return stage

        return await asyncio.to_thread(apply_update)

    async def _poll_request(self, request: web.Request) -> web.Response:
        stage = await self._update_request(request, lambda stage: stage.update_files(request[CLIENT]))
        body = {"id": stage.id, "createdAt": stage.created_at, "startedAt": stage.created_at, "files": stage.files}
        if not stage.list_pending_files():
            body["completedAt"] = max(file.finished_at or 0 for file in stage.files)
        return _build_response(body)

    async def _delete_request(self, request: web.Request) -> web.Response:
        await self._update_request(request, lambda stage: stage.cancel_files(request[CLIENT], stage.files))
        return web.Response()

    async def _cancel_files(self, request: web.Request) -> web.Response:
        paths = await _read_paths(request)
        await self._update_request(
            request, lambda stage: stage.cancel_files(request[CLIENT], stage.select_files(paths))
        )
        return web.Response()

    async def _release_files(self, request: web.Request) -> web.Response:
        """Only check the request: staging leaves no pin, and the recall window keeps the file on disk."""
        paths = await _read_paths(request)
        if request.match_info["id"] != _GFAL2_PLACEHOLDER_ID:
            await self._update_request(request, lambda stage: stage.select_files(paths))
        return web.Response()

    async def _describe_files(self, request: web.Request) -> web.Response:
        # For too many paths, the specification requires a partial reply instead of an error.
        paths = _normalize_paths((await _read_body(request, _ArchiveInfoBody)).paths[:MAX_PATH_COUNT])
        results = await run_query(lambda: stat_paths(request[CLIENT], paths, is_locality_only=True))
        return _build_response([_describe_locality(*item) for item in results.items()])

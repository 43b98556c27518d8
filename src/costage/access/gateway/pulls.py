"""WLCG's third-party `COPY` in pull mode: the gateway downloads a file from another storage system, and saves it."""

import asyncio
import contextlib
import fnmatch
import functools
import os
import ssl
import time
from collections.abc import AsyncIterator
from pathlib import Path

import aiohttp
from aiohttp import web
from yarl import URL

from costage.access.gateway.callers import require_presence
from costage.access.gateway.context import CLIENT, HAS_FAILED
from costage.access.gateway.digests import parse_digest_headers
from costage.access.gateway.headers import join_header_lines
from costage.access.gateway.uploads import BODY_IDLE_TIMEOUT, prepare_upload, receive_body, save_spool
from costage.client.write.upload import Uploader
from costage.model.config import GatewayConfig
from costage.model.errors import CostageError, PathExistsError
from costage.protocol.auth.tls import CA_CERTIFICATE_FILE

MARKER_INTERVAL = 5.0
_MAX_REDIRECT_COUNT = 10
_REDIRECT_STATUSES = (301, 302, 303, 307, 308)
_FORWARDED_PREFIX = "transferheader"
_RESERVED_HEADERS = {"host", "range", "content-length", "transfer-encoding", "connection", "accept-encoding"}
_GRID_CA_DIRECTORY = "/etc/grid-security/certificates"


def is_listed_source(url: URL, patterns: tuple[str, ...]) -> bool:
    """The host is compared as the HTTP client will resolve it."""
    is_plain = url.scheme == "https" and bool(url.raw_host) and url.raw_user is None and url.raw_password is None
    return is_plain and any(fnmatch.fnmatchcase(f"{url.raw_host}:{url.port}", each.lower()) for each in patterns)


class Puller:
    def __init__(self, gateway: GatewayConfig, security_directory: str) -> None:
        self._gateway = gateway
        self._security_directory = security_directory

    def _create_ssl_context(self) -> ssl.SSLContext:
        """For each copy, since operators update the authorities while the gateway runs."""
        context = ssl.create_default_context()
        authority_path = Path(self._security_directory, CA_CERTIFICATE_FILE)
        context.load_verify_locations(authority_path, os.environ.get("X509_CERT_DIR", _GRID_CA_DIRECTORY))
        return context

    def _parse_source(self, text: str, base: URL | None = None) -> URL | None:
        with contextlib.suppress(ValueError):
            url = base.join(URL(text, encoded=True)) if base else URL(text, encoded=True)
            url = url.with_scheme("https") if url.scheme == "davs" else url
            return url if is_listed_source(url, self._gateway.copy_sources) else None
        return None

    async def handle_copy(self, request: web.Request) -> web.StreamResponse:
        """After the status 202, the body has progress markers, and last a line with the outcome."""
        if not (url := self._parse_source(request.headers["Source"])):
            # After this status, unlike after 403, clients try another mode.
            raise web.HTTPNotImplemented(text="the source is not an HTTPS server in the gateway's copy_sources\n")
        try:
            uploader = await prepare_upload(request, overwrite=request.headers.get("Overwrite", "T").upper() == "T")
        except PathExistsError as error:
            raise web.HTTPPreconditionFailed(text=f"{error}\n") from None
        expected_checksums, sizes = parse_digest_headers(join_header_lines(request)), [0]
        response = web.StreamResponse(status=202, headers={"Content-Type": "text/perf-marker-stream"})
        await response.prepare(request)
        with require_presence(request[CLIENT].session, request.transport):
            copy = asyncio.create_task(self._copy_file(request, url, uploader, expected_checksums, sizes))
        try:
            while not (await asyncio.wait([copy], timeout=MARKER_INTERVAL))[0]:
                await response.write(_format_marker(sizes[0]))
        finally:
            copy.cancel()
        response[HAS_FAILED] = bool(failure := copy.result())
        outcome = f"failure: {' '.join(failure.split())}" if failure else "success: Created"
        await response.write_eof(_format_marker(sizes[0]) + f"{outcome}\n".encode(errors="backslashreplace"))
        return response

    async def _copy_file(
        self, request: web.Request, url: URL, uploader: Uploader, expected_checksums: set[str], sizes: list[int]
    ) -> str:
        """Return the cause of a failure. It omits URLs, whose query can hold a credential."""
        try:
            async with self._open_source(url, request) as source:
                checksums = expected_checksums | parse_digest_headers({"Digest": source.headers.get("Digest", "")})
                if not checksums and request.headers.get("RequireChecksumVerification", "").lower() == "true":
                    return "the source has no adler32, md5 or sha-256 digest"
                if not (checksums or source.content_length is not None or "Transfer-Encoding" in source.headers):
                    return "the source has sent neither a length nor a digest"
                directory, on_progress = Path(self._gateway.data_directory), functools.partial(sizes.__setitem__, 0)
                spool = await receive_body(source.content, directory, uploader.path, checksums, on_progress)
            await asyncio.to_thread(save_spool, uploader, spool)
        except CostageError as error:
            return str(error)
        except (aiohttp.ClientError, OSError, ValueError, web.HTTPRequestTimeout) as error:
            return f"the transfer failed with {type(error).__name__}"
        return ""

    @contextlib.asynccontextmanager
    async def _open_source(self, url: URL, request: web.Request) -> AsyncIterator[aiohttp.ClientResponse]:
        """The source gets the request's `TransferHeader` lines, and never its own token."""
        headers = {"Accept-Encoding": "identity", "Want-Digest": "adler32"}
        for name, value in request.headers.items():
            if (suffix := name.lower().removeprefix(_FORWARDED_PREFIX)) not in {name.lower(), "", *_RESERVED_HEADERS}:
                headers[suffix.title()] = value
        connector = aiohttp.TCPConnector(ssl=await asyncio.to_thread(self._create_ssl_context))
        # A source may recall the file before it answers. The client limits that wait.
        timeout = aiohttp.ClientTimeout(connect=BODY_IDLE_TIMEOUT)
        async with aiohttp.ClientSession(connector=connector, timeout=timeout, auto_decompress=False) as session:
            for _ in range(1 + _MAX_REDIRECT_COUNT):
                async with session.get(url, headers=headers, allow_redirects=False) as source:
                    if source.status == 200 and source.headers.get("Content-Encoding", "identity") == "identity":
                        yield source
                        return
                    if source.status not in _REDIRECT_STATUSES:
                        raise CostageError(f"{url.host} did not send the file: its status is {source.status}")
                    if not (location := self._parse_source(source.headers.get("Location", ""), url)):
                        raise CostageError(f"{url.host} redirected to a server that is not in copy_sources")
                    url = location
        raise CostageError(f"the source redirected more than {_MAX_REDIRECT_COUNT} times")


def _format_marker(size: int) -> bytes:
    fields = f"Timestamp: {int(time.time())}", "Stripe Index: 0", f"Stripe Bytes Transferred: {size}"
    return "\n\t".join(["Perf Marker", *fields, "Total Stripe Count: 1\nEnd\n"]).encode()

"""A blocking client of the WLCG Tape REST API v1, and of the WebDAV door that serves the staged files."""

import ssl
from collections.abc import Collection, Iterator
from http import HTTPStatus
from pathlib import Path
from typing import Annotated, TypeVar
from urllib.parse import quote, urljoin

import msgspec
import urllib3

from costage.model.config import Duration
from costage.model.errors import AuthenticationError, UsageError
from costage.protocol.token_discovery import validate_token_syntax
from costage.tape.drive import CHUNK_SIZE, DriveFailedError, FileUnavailableError
from costage.tape.staging import LibraryOptions, StagedFile

BodyT = TypeVar("BodyT")

_FILE_ERROR_STATUSES = (400, 403, 404, 410, 416)
"""The service works and accepts the credentials, but refuses this path or request id."""


class DownloadRefusedError(FileUnavailableError):
    def __init__(self, message: str, status: int) -> None:
        super().__init__(message)
        self.status = status


class RestOptions(LibraryOptions, frozen=True):
    url: Annotated[str, msgspec.Meta(pattern=r"^https?://[^/\s]+/?$")]
    """The WebDAV door."""
    token_file: str | None = None
    certificate_file: str | None = None
    """An X.509 proxy, or a certificate followed by its key."""
    ca_path: str | None = None
    """A file or a hashed directory; by default the system's certificate authorities."""
    disk_lifetime: Duration = 86400.0
    retry_delay: Duration = 60.0


class _StageStatus(msgspec.Struct):
    files: list[StagedFile]


class _StageReceipt(msgspec.Struct, rename="camel"):
    request_id: str


class _Endpoint(msgspec.Struct):
    uri: str
    version: str


class _Discovery(msgspec.Struct):
    endpoints: list[_Endpoint]


class TapeRestClient:
    """Every method raises `DriveFailedError` if the service is unreachable or refuses the credentials."""

    def __init__(self, options: RestOptions) -> None:
        if options.token_file and not options.url.startswith("https:"):
            raise UsageError(f"tape.options.token_file needs an https url, got {options.url}")
        self._options = options
        self._endpoint = ""
        try:
            self._tls_context = _create_tls_context(options.ca_path)
            self._load_credentials()
        except (OSError, AuthenticationError) as error:
            raise UsageError(f"invalid ca_path, certificate_file or token_file in tape.options: {error}") from None
        # urllib3 drops the token on a redirect to another host. dCache and EOS authorize those through the URL.
        retries = urllib3.Retry(total=None, connect=1, read=1, other=0, redirect=5, respect_retry_after_header=False)
        self._pool = urllib3.PoolManager(ssl_context=self._tls_context, timeout=options.timeout, retries=retries)

    def _load_credentials(self) -> dict[str, str]:
        """Return the request headers. Tokens and proxies expire, so their files are read for each request."""
        if self._options.certificate_file:
            self._tls_context.load_cert_chain(self._options.certificate_file)
        if path := self._options.token_file:
            token = Path(path).read_text(encoding="utf-8-sig", errors="replace").strip()
            return {"Authorization": f"Bearer {validate_token_syntax(token, path)}"}
        return {}

    def _send_request(
        self, method: str, url: str, body: object = None, ignored_statuses: Collection[int] = ()
    ) -> bytes | None:
        """Return the body of the response, or None for one of `ignored_statuses`."""
        try:
            headers = {"Accept": "application/json", **self._load_credentials()}
            response = self._pool.request(method, url, json=body, headers=headers)
        except (urllib3.exceptions.HTTPError, OSError, AuthenticationError) as error:
            raise DriveFailedError(f"{method} {url} failed: {error}") from None
        if response.status in ignored_statuses:
            return None
        if response.status >= 300:
            raise DriveFailedError(_describe_refusal(method, url, response.status, response.data))
        return response.data

    def _get_endpoint(self) -> str:
        if not self._endpoint:
            url = urljoin(self._options.url, "/.well-known/wlcg-tape-rest-api")
            schemes = ("https:", self._options.url.partition("/")[0])
            endpoints = _decode_body(url, self._send_request("GET", url), _Discovery).endpoints
            uris = [each.uri for each in endpoints if each.version == "v1" and each.uri.startswith(schemes)]
            if not uris:
                raise DriveFailedError(f"{url} lists no {schemes[1]}// endpoint of version v1: {endpoints}")
            self._endpoint = uris[0].rstrip("/")
        return self._endpoint

    def check_service(self) -> None:
        # Discovery alone would not test the credentials.
        body = {"paths": [self._options.path_prefix or "/"]}
        self._send_request("POST", f"{self._get_endpoint()}/archiveinfo", body, _FILE_ERROR_STATUSES)

    def fetch_lookup_error(self, path: str) -> str:
        """Return the service's error for the metadata of `path`, if any. This reads no tape."""
        url = f"{self._get_endpoint()}/archiveinfo"
        files = _decode_body(url, self._send_request("POST", url, {"paths": [path]}), list[StagedFile])
        return "".join(file.error or "" for file in files)

    def submit_request(self, paths: list[str]) -> str:
        url, lifetime = f"{self._get_endpoint()}/stage", f"PT{self._options.disk_lifetime:.0f}S"
        body = {"files": [{"path": path, "diskLifetime": lifetime} for path in paths]}
        return quote(_decode_body(url, self._send_request("POST", url, body), _StageReceipt).request_id, safe=":")

    def poll_request(self, request_id: str, paths: list[str]) -> list[StagedFile] | None:
        url = f"{self._get_endpoint()}/stage/{request_id}"
        body = self._send_request("GET", url, ignored_statuses=[HTTPStatus.NOT_FOUND])
        return None if body is None else _decode_body(url, body, _StageStatus).files

    def release_files(self, request_id: str, paths: list[str]) -> None:
        url = f"{self._get_endpoint()}/release/{request_id}"
        self._send_request("POST", url, {"paths": paths}, _FILE_ERROR_STATUSES)

    def cancel_files(self, request_id: str, paths: list[str]) -> None:
        url = f"{self._get_endpoint()}/stage/{request_id}/cancel"
        self._send_request("POST", url, {"paths": paths}, _FILE_ERROR_STATUSES)
        self.release_files(request_id, paths)

    def delete_request(self, request_id: str) -> None:
        """This also cancels the request's unfinished files."""
        self._send_request("DELETE", f"{self._get_endpoint()}/stage/{request_id}", None, _FILE_ERROR_STATUSES)

    def iterate_chunks(self, path: str, offset: int) -> Iterator[bytes]:
        """Download a staged file from `offset`, or raise `FileUnavailableError`."""
        url = self._options.url.rstrip("/") + quote(path)
        try:
            headers = self._load_credentials() | ({"Range": f"bytes={offset}-"} if offset else {})
            with self._pool.request("GET", url, headers=headers, preload_content=False) as response:
                if response.status not in (HTTPStatus.OK, HTTPStatus.PARTIAL_CONTENT):
                    message = _describe_refusal("GET", url, response.status, response.read(1000))
                    raise DownloadRefusedError(message, response.status)
                skip_count = offset if response.status == HTTPStatus.OK else 0
                while chunk := response.read(CHUNK_SIZE, decode_content=False):
                    yield chunk[skip_count:]
                    skip_count = max(0, skip_count - len(chunk))
        except (urllib3.exceptions.HTTPError, OSError, AuthenticationError) as error:
            # The text of a MaxRetryError has the URL of a redirect, whose query is a credential.
            raise FileUnavailableError(f"GET {url} failed: {getattr(error, 'reason', None) or error}") from None


def _create_tls_context(ca_path: str | None) -> ssl.SSLContext:
    if ca_path and Path(ca_path).is_dir():
        return ssl.create_default_context(capath=ca_path)
    return ssl.create_default_context(cafile=ca_path)


def _describe_refusal(method: str, url: str, status: int, body: bytes) -> str:
    return f"{method} {url} returned status {status}: {' '.join(body[:300].decode(errors='replace').split())}"


def _decode_body(url: str, body: bytes | None, body_type: type[BodyT]) -> BodyT:
    try:
        return msgspec.json.decode(body or b"", type=body_type)
    except msgspec.DecodeError as error:
        raise DriveFailedError(f"invalid response from {url}: {error}") from None

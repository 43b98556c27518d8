"""A blocking client of the WLCG Tape REST API v1, and of the WebDAV door that serves the staged files."""

import base64
import contextlib
import re
import secrets
import ssl
from collections.abc import Collection, Iterable, Iterator
from http import HTTPStatus
from pathlib import Path
from typing import Annotated, TypeVar
from urllib.parse import quote, unquote, urljoin, urlsplit

import msgspec
import urllib3

from costage.model.checksums import get_algorithm, get_digest, parse_checksum
from costage.model.config import Duration
from costage.model.errors import AuthenticationError, UsageError
from costage.model.tape_writes import StoredFile
from costage.protocol.auth.token_discovery import validate_token_syntax
from costage.tape.drive import CHUNK_SIZE, DriveFailedError, FileUnavailableError
from costage.tape.rest_upload import put_file
from costage.tape.staging import LibraryOptions, StagedFile

BodyT = TypeVar("BodyT")

_FILE_ERROR_STATUSES = (400, 403, 404, 410, 416)
"""The service works and accepts the credentials, but refuses this path or request id."""
_REQUEST_ERRORS = (urllib3.exceptions.HTTPError, OSError, AuthenticationError, ValueError)
"""An invalid `Location` raises `ValueError`."""
_DIGEST_NAMES = {"adler32": "adler32", "md5": "md5", "sha256": "sha-256"}
_TAPE_LOCALITIES = ("TAPE", "DISK_AND_TAPE")


class SizeMismatchError(FileUnavailableError):
    """The door's response looks like the file, but has another size."""

    def __init__(self, url: str, size: int, expected_size: int) -> None:
        super().__init__(f"expected {expected_size} bytes, but GET {url} returned {size}")
        self.size = size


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


class ArchiveInfo(msgspec.Struct):
    locality: str | None = None
    error: str | None = None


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
        self._endpoint, self._is_endpoint_suspect = "", True
        self._certificate: bytes | None = None
        # urllib3 drops the token on a redirect to another host. dCache and EOS authorize those through the URL.
        retries = urllib3.Retry(total=None, connect=1, read=1, other=0, redirect=5, respect_retry_after_header=False)
        try:
            self._tls_context = _create_tls_context(options.ca_path)
            self._pool = urllib3.PoolManager(ssl_context=self._tls_context, timeout=options.timeout, retries=retries)
            self._load_credentials()
        except (OSError, AuthenticationError) as error:
            raise UsageError(f"invalid ca_path, certificate_file or token_file in tape.options: {error}") from None

    def _load_credentials(self) -> dict[str, str]:
        """Return the request headers. Tokens and proxies expire, so their files are read for each request."""
        if (path := self._options.certificate_file) and (certificate := Path(path).read_bytes()) != self._certificate:
            self._tls_context.load_cert_chain(path)
            self._pool.clear()  # An open connection keeps the certificate of its handshake.
            self._certificate = certificate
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
        except _REQUEST_ERRORS as error:
            self._is_endpoint_suspect = True
            raise DriveFailedError(f"{method} {url} failed: {error}") from None
        self._is_endpoint_suspect |= response.status >= 300
        if response.status in ignored_statuses:
            return None
        if response.status >= 300:
            raise DriveFailedError(_describe_refusal(method, url, response.status, response.data))
        return response.data

    def _get_endpoint(self) -> str:
        """The endpoint may have moved after any error. The known one remains in use while the discovery fails."""
        if self._is_endpoint_suspect or not self._endpoint:
            try:
                self._endpoint = self._discover_endpoint()
            except DriveFailedError:
                if not self._endpoint:
                    raise
            self._is_endpoint_suspect = False
        return self._endpoint

    def _discover_endpoint(self) -> str:
        url = urljoin(self._options.url, "/.well-known/wlcg-tape-rest-api")
        schemes = ("https:", self._options.url.partition("/")[0])
        endpoints = self._decode_body(url, self._send_request("GET", url), _Discovery).endpoints
        uris = [each.uri for each in endpoints if each.version == "v1" and each.uri.startswith(schemes)]
        if not uris:
            raise DriveFailedError(f"{url} lists no {schemes[1]}// endpoint of version v1: {endpoints}")
        return uris[0].rstrip("/")

    def _decode_body(self, url: str, body: bytes | None, body_type: type[BodyT]) -> BodyT:
        try:
            return msgspec.json.decode(body or b"", type=body_type)
        except (msgspec.DecodeError, ValueError, RecursionError) as error:
            self._is_endpoint_suspect = True
            raise DriveFailedError(f"invalid response from {url}: {error}") from None

    def check_service(self) -> None:
        # Discovery alone would not test the credentials.
        body = {"paths": [self._options.path_prefix or "/"]}
        self._send_request("POST", f"{self._get_endpoint()}/archiveinfo", body, _FILE_ERROR_STATUSES)

    def fetch_archive_info(self, path: str) -> ArchiveInfo:
        """This reads no tape."""
        url = f"{self._get_endpoint()}/archiveinfo"
        files = self._decode_body(url, self._send_request("POST", url, {"paths": [path]}), list[ArchiveInfo])
        return files[0] if files else ArchiveInfo()

    def submit_request(self, paths: list[str]) -> str:
        url, lifetime = f"{self._get_endpoint()}/stage", f"PT{self._options.disk_lifetime:.0f}S"
        body = {"files": [{"path": path, "diskLifetime": lifetime} for path in paths]}
        return quote(self._decode_body(url, self._send_request("POST", url, body), _StageReceipt).request_id, safe=":")

    def poll_request(self, request_id: str, paths: list[str]) -> list[StagedFile] | None:
        url = f"{self._get_endpoint()}/stage/{request_id}"
        body = self._send_request("GET", url, ignored_statuses=[HTTPStatus.NOT_FOUND])
        return None if body is None else self._decode_body(url, body, _StageStatus).files

    def release_files(self, request_id: str, paths: list[str]) -> None:
        url = f"{self._get_endpoint()}/release/{request_id}"
        self._send_request("POST", url, {"paths": paths}, _FILE_ERROR_STATUSES)

    def cancel_files(self, request_id: str, paths: list[str]) -> list[StagedFile] | None:
        url = f"{self._get_endpoint()}/stage/{request_id}/cancel"
        self._send_request("POST", url, {"paths": paths}, _FILE_ERROR_STATUSES)
        try:
            return self.poll_request(request_id, paths)
        except DriveFailedError:
            self.release_files(request_id, paths)  # The polls of a broken request never succeed.
            return None

    def delete_request(self, request_id: str) -> None:
        """This also cancels the request's unfinished files."""
        self._send_request("DELETE", f"{self._get_endpoint()}/stage/{request_id}", None, _FILE_ERROR_STATUSES)

    def build_url(self, path: str) -> str:
        return self._options.url.rstrip("/") + quote(path)

    def call_door(self, method: str, path: str, headers: dict[str, str]) -> urllib3.HTTPHeaderDict | None:
        """Return the response's headers, or None for a missing file. A refused write must not stop the recalls."""
        url = self.build_url(path)
        try:
            response = self._pool.request(method, url, headers=self._load_credentials() | headers)
        except _REQUEST_ERRORS as error:
            raise FileUnavailableError(f"{method} {url} failed: {getattr(error, 'reason', None) or error}") from None
        if response.status >= 300 and (response.status != HTTPStatus.NOT_FOUND or method == "MOVE"):
            raise FileUnavailableError(_describe_refusal(method, url, response.status, response.data))
        return None if response.status >= 300 else response.headers

    def stat_file(self, path: str, algorithm: str) -> StoredFile | None:
        if (headers := self.call_door("HEAD", path, {"Want-Digest": _DIGEST_NAMES[algorithm]})) is None:
            return None
        size, digests = headers.get("Content-Length", ""), headers.get("Digest", "")
        for digest in digests.split(",") if re.fullmatch("[0-9]{1,18}", size) else ():
            with contextlib.suppress(UsageError):
                if "=" in digest and get_algorithm(checksum := parse_checksum(digest)) == algorithm:
                    return StoredFile(int(size), checksum, self._is_on_tape(path, int(size)))
        raise FileUnavailableError(
            f"HEAD {self.build_url(path)} returned the length {size[:20]!r} and the digest {digests[:200]!r}: "
            f"expected those of a file, with {algorithm}"
        )

    def _is_on_tape(self, path: str, size: int) -> bool:
        try:
            info = self.fetch_archive_info(path)
        except DriveFailedError as error:
            raise FileUnavailableError(str(error)) from None
        if size and (info.locality == "LOST" or (info.error and info.locality not in _TAPE_LOCALITIES)):
            raise FileUnavailableError(
                f"archiveinfo gives {path} the locality {info.locality}: {(info.error or '')[:300]}"
            )
        return info.locality in _TAPE_LOCALITIES

    def upload_file(self, path: str, size: int, checksum: str, chunks: Iterable[bytes]) -> None:
        url, algorithm, digest = self.build_url(path), get_algorithm(checksum), get_digest(checksum)
        value = digest.hex() if algorithm == "adler32" else base64.b64encode(digest).decode()
        headers = {"Content-Length": str(size), "Digest": f"{_DIGEST_NAMES[algorithm]}={value}"}
        try:
            headers |= self._load_credentials() | {"Want-Digest": _DIGEST_NAMES[algorithm]}
        except _REQUEST_ERRORS as error:
            raise FileUnavailableError(f"PUT {url} failed: {error}") from None
        status, body = put_file(url, headers, chunks, self._tls_context, self._options.timeout)
        if status >= 300:
            raise FileUnavailableError(_describe_refusal("PUT", url, status, body))

    def confirm_size(self, path: str, size: int) -> bool:
        """Return False if the namespace contradicts a download's `size`, or the door serves a random name too."""
        url = self.build_url(path)
        try:
            headers = self._load_credentials()
            head = self._pool.request("HEAD", url, headers=headers)
            with self._pool.request(
                "GET", f"{url}.{secrets.token_hex(8)}", headers=headers, preload_content=False
            ) as control:
                is_contradicted = head.status == HTTPStatus.OK and head.headers.get("Content-Length") != str(size)
                return control.status in _FILE_ERROR_STATUSES and not is_contradicted
        except _REQUEST_ERRORS:
            return False

    def iterate_chunks(self, path: str, size: int, offset: int) -> Iterator[bytes]:
        """Download a staged file of `size` bytes from `offset`, or raise `FileUnavailableError`."""
        url = self.build_url(path)
        try:
            headers = self._load_credentials() | ({"Range": f"bytes={offset}-"} if offset else {})
            with self._pool.request("GET", url, headers=headers, preload_content=False) as response:
                if response.status not in (HTTPStatus.OK, HTTPStatus.PARTIAL_CONTENT):
                    message = _describe_refusal("GET", url, response.status, response.read(1000))
                    raise DownloadRefusedError(message, response.status)
                yield from _iterate_body(response, url, size, offset)
        except _REQUEST_ERRORS as error:
            # The text of a MaxRetryError has the URL of a redirect, whose query is a credential.
            raise FileUnavailableError(f"GET {url} failed: {getattr(error, 'reason', None) or error}") from None


def _iterate_body(response: urllib3.BaseHTTPResponse, url: str, size: int, offset: int) -> Iterator[bytes]:
    """Yield only bytes that the headers place in the file, so that an error page never reaches the spool."""
    position, actual_size = 0, response.length_remaining
    if response.status == HTTPStatus.PARTIAL_CONTENT:
        content_range = response.headers.get("Content-Range", f"bytes {offset}-0/*")
        match = re.fullmatch(r"bytes (\d+)-\d+/(\d+|\*)", content_range.strip())
        if not match or int(match[1]) > offset:
            raise FileUnavailableError(f"GET {url} from byte {offset} returned the range {content_range[:100]!r}")
        position, actual_size = int(match[1]), None if match[2] == "*" else int(match[2])
    if actual_size in (None, size):
        while chunk := response.read(CHUNK_SIZE, decode_content=False):
            start, position = position, position + len(chunk)
            if position == size or (position < size and (actual_size or len(chunk) == CHUNK_SIZE)):
                yield chunk[max(0, offset - start) :]
        if position == size:
            return
        # Without a length or chunks, the end of the body looks like a lost connection. A range may be cut short.
        is_chunked = "chunked" in response.headers.get("Transfer-Encoding", "").lower()
        if position < size and not (is_chunked and response.status == HTTPStatus.OK):
            raise FileUnavailableError(f"GET {url} ended at byte {position} of {size}")
        actual_size = position
    # A door redirects to a pool under the same file name.
    name, final_name = (unquote(urlsplit(each).path).rpartition("/")[2] for each in (url, response.url or url))
    if not actual_size or name != final_name or "html" in response.headers.get("Content-Type", ""):
        raise FileUnavailableError(f"GET {url} returned {actual_size} bytes that are not the file, which has {size}")
    raise SizeMismatchError(url, actual_size, size)


def _create_tls_context(ca_path: str | None) -> ssl.SSLContext:
    if ca_path and Path(ca_path).is_dir():
        return ssl.create_default_context(capath=ca_path)
    return ssl.create_default_context(cafile=ca_path)


def _describe_refusal(method: str, url: str, status: int, body: bytes) -> str:
    return f"{method} {url} returned status {status}: {' '.join(body[:300].decode(errors='replace').split())}"

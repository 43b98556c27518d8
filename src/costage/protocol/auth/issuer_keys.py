"""The signing keys of an external token issuer, found by OpenID Connect discovery."""

import logging
import threading
import time
from typing import Any, TypeVar

import jwt
import msgspec
import urllib3

from costage.model.errors import UnavailableError

REFRESH_INTERVAL = 600.0
MIN_FETCH_INTERVAL = 5.0
"""Anyone can send a token with an unknown key id, so this bounds the load on the issuer."""
MAX_KEY_AGE = 2 * 86400.0
"""The WLCG profile's recommended lifetime of cached keys, which is how long users outlast an outage of the issuer."""
_FETCH_TIMEOUT = 3.0
_MAX_DOCUMENT_SIZE = 2**20

_logger = logging.getLogger(__name__)
_DocumentT = TypeVar("_DocumentT")


class _Metadata(msgspec.Struct):
    issuer: str
    jwks_uri: str


class _KeySet(msgspec.Struct):
    keys: list[dict[str, Any]]


def _fetch_document(url: str, document_type: type[_DocumentT]) -> _DocumentT:
    if not url.startswith("https://"):
        raise ValueError(f"{url!r} is not an https URL")
    # Without retries, urllib3 follows no redirect either, so none can lead to plain HTTP.
    with (
        urllib3.PoolManager(timeout=_FETCH_TIMEOUT, retries=False) as pool,
        pool.request("GET", url, preload_content=False) as response,
    ):
        if response.status != 200:
            raise ValueError(f"{url} answers with the status {response.status}")
        return msgspec.json.decode(response.read(_MAX_DOCUMENT_SIZE), type=document_type)


def _fetch_keys(issuer: str) -> list[dict[str, Any]]:
    metadata = _fetch_document(f"{issuer.rstrip('/')}/.well-known/openid-configuration", _Metadata)
    if metadata.issuer != issuer:
        raise ValueError(f"its metadata names the issuer {metadata.issuer!r}")
    if keys := _fetch_document(metadata.jwks_uri, _KeySet).keys:
        jwt.PyJWKSet(keys)
    return keys


class DiscoveredKeys:
    """Only `fetch_keys` blocks. The other methods start it in a thread, because they run on a service's event loop."""

    def __init__(self, issuer: str) -> None:
        self._issuer = issuer
        self._keys: list[dict[str, Any]] = []
        self._fetched_at = self._attempted_at = -float("inf")
        self._error = ""
        self._thread: threading.Thread | None = None

    def fetch_keys(self) -> None:
        self._attempted_at = time.monotonic()
        try:
            self._keys = _fetch_keys(self._issuer)
        except (urllib3.exceptions.HTTPError, ValueError, msgspec.DecodeError, jwt.PyJWTError) as error:
            _logger.error("cannot fetch the keys of the token issuer %s: %s", self._issuer, error)
            self._error = str(error)
        else:
            self._fetched_at, self._error = time.monotonic(), ""

    def _refresh_keys(self, max_age: float) -> bool:
        """Return whether the keys are older than `max_age`."""
        now = time.monotonic()
        is_outdated = now - self._fetched_at >= max_age
        is_fetching = self._thread is not None and self._thread.is_alive()
        if is_outdated and not is_fetching and now - self._attempted_at >= MIN_FETCH_INTERVAL:
            self._thread = threading.Thread(target=self.fetch_keys, name="issuer-keys", daemon=True)
            self._thread.start()
        return is_outdated

    def get_keys(self) -> list[dict[str, Any]]:
        self._refresh_keys(REFRESH_INTERVAL)
        return self._keys if time.monotonic() - self._fetched_at < MAX_KEY_AGE else []

    def require_current_keys(self) -> None:
        """Raise an error that clients retry, unless the keys are recent enough to refuse a key id that they lack."""
        if self._refresh_keys(MIN_FETCH_INTERVAL):
            cause = self._error or "they are being fetched"
            raise UnavailableError(f"the current keys of the token issuer {self._issuer} are unknown: {cause}")

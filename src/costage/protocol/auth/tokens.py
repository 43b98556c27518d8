"""Issuing and verifying bearer tokens in the WLCG JWT profile."""

import contextlib
import datetime
import functools
import logging
import secrets
import time
from pathlib import Path
from typing import Annotated, Any

import jwt
import msgspec

from costage.model.errors import AuthenticationError, UsageError
from costage.model.identity import ADMIN_USER, Identity, UserName, derive_user_name
from costage.protocol.auth import tls
from costage.protocol.auth.issuer_keys import DiscoveredKeys
from costage.protocol.auth.pki import load_private_key, load_private_keys
from costage.protocol.auth.token_discovery import split_task_token

CLUSTER_ISSUER = "costage"
CLUSTER_AUDIENCE = "costage"
ANY_AUDIENCE = "https://wlcg.cern.ch/jwt/v1/any"
DEFAULT_LIFETIME = 86400.0
MAX_TOKEN_LENGTH = 8000
CLOCK_SKEW_ALLOWANCE = 60.0
VERIFICATION_CACHE_SIZE = 16384
ISSUER_RELOAD_INTERVAL = 1.0

_logger = logging.getLogger(__name__)

_Timestamp = Annotated[float, msgspec.Meta(ge=0, le=2e11)]


class _Claims(msgspec.Struct):
    exp: _Timestamp
    profile_version: Annotated[str, msgspec.Meta(pattern=r"^1\.")] = msgspec.field(name="wlcg.ver")
    nbf: _Timestamp = 0
    scope: str = ""
    groups: tuple[str, ...] = msgspec.field(name="wlcg.groups", default=())
    costage_scope_exp: _Timestamp | None = None
    """From this time, the token has no scopes: it reads only the dataset of its job."""


class _IssuerFile(msgspec.Struct, forbid_unknown_fields=True):
    """`security_directory/issuers/NAME.json`: an external issuer that the cluster trusts to name its users."""

    issuer: str
    keys: list[dict[str, Any]] | None = None
    """The `keys` of the issuer's JSON Web Key Set. None selects discovery."""
    audience: str = CLUSTER_AUDIENCE
    user_claim: str = "sub"

    def __post_init__(self) -> None:
        if self.keys is None and not self.issuer.startswith("https://"):
            raise ValueError(f"discovery needs an https URL as `issuer`, not {self.issuer!r}: list its `keys`")

    def load_keys(self) -> list[jwt.PyJWK]:
        return jwt.PyJWKSet(self.keys).keys if self.keys else []


class TokenIssuer:
    def __init__(self, security_directory: str | Path) -> None:
        self._key = _convert_key(load_private_key(Path(security_directory, tls.TOKEN_KEY_FILE)))
        self._service_tokens: dict[str, tuple[str, float]] = {}

    def issue_token(
        self,
        identity: Identity,
        lifetime: float = DEFAULT_LIFETIME,
        scopes_expire_at: float | None = None,
        reservation: object = None,
    ) -> str:
        """Return a token that verifies as `identity` for `lifetime` seconds, without scopes from `scopes_expire_at`."""
        now = time.time()
        claims = {
            "wlcg.ver": "1.0",
            "iss": CLUSTER_ISSUER,
            "aud": CLUSTER_AUDIENCE,
            "sub": identity.user,
            "jti": secrets.token_hex(8),
            "iat": int(now),
            "exp": int(now + lifetime) + 1,
            "scope": " ".join(identity.scopes),
            "costage": [identity.job_id, identity.is_service, identity.is_admin],
        }
        if identity.groups:
            claims["wlcg.groups"] = identity.groups
        if identity.job_id is not None:
            claims |= {"costage_attempt": identity.attempt, "costage_scope_exp": scopes_expire_at}
        if identity.retry_id is not None:
            claims["costage_retry"] = identity.retry_id
        if reservation:
            claims["costage_reservation"] = msgspec.to_builtins(reservation)
        return jwt.encode(claims, self._key, algorithm="ES256")

    def get_service_token(self, name: str) -> str:
        """Return the token of the service process `name`, renewed at half of its lifetime."""
        token, renewal_time = self._service_tokens.get(name, ("", 0.0))
        if time.time() >= renewal_time:
            token = self.issue_token(Identity(name, scopes=(), is_service=True))
            self._service_tokens[name] = token, time.time() + DEFAULT_LIFETIME / 2
        return token


class TokenVerifier:
    def __init__(self, security_directory: str | Path) -> None:
        private_keys = load_private_keys(Path(security_directory, tls.TOKEN_KEY_FILE))
        self._cluster_keys = [_convert_key(key.public_key()) for key in private_keys]
        self._issuer_directory = Path(security_directory, tls.ISSUERS_DIRECTORY)
        self._issuer_files: dict[Path, _IssuerFile] = {}
        self._discovered_keys: dict[str, DiscoveredKeys] = {}
        self._resolved_files: list[_IssuerFile] = []
        """With the discovered keys filled in."""
        self._issuers: dict[str, dict[str | None, tuple[_IssuerFile, jwt.PyJWK]]] = {}
        """By issuer and key id."""
        self._decode_cached = functools.lru_cache(VERIFICATION_CACHE_SIZE)(self._decode_token)
        self._load_errors = self._load_issuers()
        if self._load_errors:
            raise UsageError(self._load_errors[0])
        # Not in a thread: the first token finds the keys, and a gateway forks after this.
        for discovered_keys in self._discovered_keys.values():
            discovered_keys.fetch_keys()
        self._index_keys()

    def _load_issuers(self) -> list[str]:
        """Return an error message for each invalid file, whose previous content stays in effect."""
        self._loaded_at, files, messages = time.monotonic(), {}, []
        for path in sorted(self._issuer_directory.glob("*.json")):
            if path in self._issuer_files:
                files[path] = self._issuer_files[path]
            try:
                file = msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=_IssuerFile)
                if file != files.get(path):
                    file.load_keys()
                files[path] = file
            except (OSError, ValueError, msgspec.DecodeError, jwt.PyJWTError) as error:
                messages.append(f"{path}: {error}")
        self._issuer_files = files
        names = {file.issuer for file in files.values() if file.keys is None}
        self._discovered_keys = {name: self._discovered_keys.get(name) or DiscoveredKeys(name) for name in names}
        return messages

    def _index_keys(self) -> None:
        files = [
            msgspec.structs.replace(file, keys=self._discovered_keys[file.issuer].get_keys())
            if file.keys is None
            else file
            for file in self._issuer_files.values()
        ]
        if files != self._resolved_files:
            issuers: dict[str, dict[str | None, tuple[_IssuerFile, jwt.PyJWK]]] = {}
            for file in files:
                issuers.setdefault(file.issuer, {}).update({key.key_id: (file, key) for key in file.load_keys()})
            self._issuers = issuers
            # A new cache, so that a removed key stops working.
            self._decode_cached = functools.lru_cache(VERIFICATION_CACHE_SIZE)(self._decode_token)
            self._resolved_files = files

    def _find_key(self, issuer_name: str, key_id: str) -> tuple[_IssuerFile, jwt.PyJWK]:
        if key_id not in self._issuers[issuer_name] and (discovered_keys := self._discovered_keys.get(issuer_name)):
            self._index_keys()
            if key_id not in self._issuers[issuer_name]:
                discovered_keys.require_current_keys()
                self._index_keys()  # A fetch may have ended since the first call.
        if key_id not in self._issuers[issuer_name]:
            raise AuthenticationError(f"invalid token: the issuer {issuer_name!r} has no key {key_id!r}")
        return self._issuers[issuer_name][key_id]

    def verify_token(self, token: str) -> Identity:
        if time.monotonic() - self._loaded_at >= ISSUER_RELOAD_INTERVAL:
            logged_errors, self._load_errors = self._load_errors, self._load_issuers()
            for message in set(self._load_errors).difference(logged_errors):
                _logger.error("keeping the previous keys of the token issuer: %s", message)
            self._index_keys()
        if len(token) > MAX_TOKEN_LENGTH:
            raise AuthenticationError(f"invalid token: {len(token)} characters exceed the limit of {MAX_TOKEN_LENGTH}")
        try:
            identity, claims = self._decode_cached(split_task_token(token)[0])
        except (jwt.PyJWTError, msgspec.ValidationError, ValueError, TypeError, KeyError, RecursionError) as error:
            raise AuthenticationError(f"invalid token: {error}") from None
        now = time.time()
        if now >= claims.exp:
            raise AuthenticationError(f"the token of {identity.user} expired at {_format_timestamp(claims.exp)}")
        if now + CLOCK_SKEW_ALLOWANCE < claims.nbf:
            raise AuthenticationError(f"the token of {identity.user} is invalid until {_format_timestamp(claims.nbf)}")
        if claims.costage_scope_exp is not None and now >= claims.costage_scope_exp:
            return msgspec.structs.replace(identity, scopes=())
        return identity

    def verify_header(self, authorization: str | None) -> Identity:
        """Verify the value of an HTTP `Authorization` header."""
        return self.verify_token(parse_bearer_header(authorization))

    def _verify_cluster_signature(self, token: str) -> dict[str, Any]:
        for key in self._cluster_keys[:-1]:
            with contextlib.suppress(jwt.InvalidSignatureError):
                return _verify_signature(token, key, ["ES256"], CLUSTER_AUDIENCE)
        return _verify_signature(token, self._cluster_keys[-1], ["ES256"], CLUSTER_AUDIENCE)

    def _decode_token(self, token: str) -> tuple[Identity, _Claims]:
        """Check everything that does not depend on the time, so that the result can be cached."""
        issuer_name = jwt.decode(token, options={"verify_signature": False}).get("iss")
        if issuer_name == CLUSTER_ISSUER:
            payload = self._verify_cluster_signature(token)
            user, privileges = payload["sub"], (*payload["costage"], payload.get("costage_attempt", 0))
        elif issuer_name in self._issuers:
            issuer, key = self._find_key(issuer_name, jwt.get_unverified_header(token).get("kid", ""))
            payload = _verify_signature(token, key, ["ES256", "RS256"], issuer.audience)
            user, privileges = derive_user_name(msgspec.convert(payload.get(issuer.user_claim), str)), ()
            if user == ADMIN_USER:
                raise AuthenticationError(f"invalid token: the user name {user!r} is reserved for operator commands")
        else:
            raise AuthenticationError(f"invalid token: the issuer {issuer_name!r} is not trusted")
        claims = msgspec.convert(payload, _Claims)
        if msgspec.convert(user, UserName).endswith("\n"):
            raise AuthenticationError(f"invalid token: {user!r} is not a user name")
        for scope in claims.scope.split():
            if scope.startswith("storage.") and not scope.partition(":")[2].startswith("/"):
                raise AuthenticationError(f"invalid token: the scope {scope!r} has no absolute path")
        identity = Identity(user, tuple(claims.scope.split()), *privileges)
        retry_id = None if identity.job_id is None else payload.get("costage_retry")
        return msgspec.structs.replace(identity, groups=claims.groups, retry_id=retry_id), claims


def get_token_expiry(verified_token: str) -> float:
    return float(jwt.decode(split_task_token(verified_token)[0], options={"verify_signature": False})["exp"])


def parse_bearer_header(authorization: str | None) -> str:
    scheme, _, token = (authorization or "").partition(" ")
    if scheme.lower() != "bearer" or not token.strip():
        raise AuthenticationError("the request has no bearer token")
    return token.strip()


def _convert_key(key: Any) -> jwt.PyJWK:
    return jwt.PyJWK(jwt.get_algorithm_by_name("ES256").to_jwk(key, as_dict=True), "ES256")


def _verify_signature(token: str, key: jwt.PyJWK, algorithms: list[str], audience: str) -> dict[str, Any]:
    return jwt.decode(
        token,
        key,
        algorithms=algorithms,
        audience=[audience, ANY_AUDIENCE],
        options={"verify_exp": False, "verify_nbf": False, "verify_iat": False},
    )


def _format_timestamp(timestamp: float) -> str:
    return datetime.datetime.fromtimestamp(timestamp, datetime.UTC).isoformat(timespec="seconds")

"""A user's settings, and control calls that fail over between the sites' agents."""

import base64
import contextlib
import functools
import itertools
import os
import ssl
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextvars import ContextVar
from pathlib import Path
from typing import Any

import msgspec

from costage.client.worker_share import get_run_index, get_task_index, get_worker_id
from costage.model.config import ProcessConfig, load_config
from costage.model.errors import (
    AccessDeniedError,
    AuthenticationError,
    CostageError,
    QuotaExceededError,
    ReservationRevokedError,
    SupersededError,
    TaskOverwriteError,
    UnavailableError,
    UsageError,
)
from costage.model.imports import deferred_import_lock
from costage.protocol.api.user_api import MAX_QUICK_STAT_PATH_COUNT, StatPaths
from costage.protocol.auth.token_discovery import (
    discover_token,
    parse_run_index,
    split_task_token,
    validate_token_syntax,
)
from costage.protocol.incidents import record_incident
from costage.protocol.rpc.base import BrokerRequest, ChangeRequest, ConditionalRequest, GetRevision, ReplyT, Request
from costage.protocol.rpc.conditions import Revision
from costage.protocol.rpc.sync_client import RpcClient, TransportError, get_boot_time

REFUSAL_ERRORS = (AccessDeniedError, AuthenticationError, QuotaExceededError, ReservationRevokedError)
DEFAULT_CALL_TIMEOUT = 30.0
LOOKUP_ATTEMPT_TIMEOUT = 2.0
BROKER_ATTEMPT_TIMEOUT = 6.0
"""Covers a broker failover. Both attempt timeouts grow with each round over the agents."""
FAILURE_PENALTY_TIME = 20.0
"""How long an agent that sent no reply is tried last."""

current_caller_check: ContextVar[Callable[[bool], None]] = ContextVar("caller_check", default=lambda is_final: None)
"""Set by a process that acts for another, such as the gateway. It raises if that caller no longer waits.

Its argument tells a change that users can see from a step that only prepares one.
"""

current_revision_check: ContextVar[Callable[[Revision, bool], Revision] | None] = ContextVar(
    "revision_check", default=None
)
"""Likewise for a visible change: it returns a revision, at most its argument, at which the caller still waited.

Its second argument tells whether the previous one was superseded.
"""


class _UnverifiedClaims(msgspec.Struct):
    sub: str = ""
    costage: tuple[int | None, bool, bool] = (None, False, False)
    costage_reservation: dict[str, Any] | None = None


class _Cluster:
    """What the sessions of one configuration file share."""

    def __init__(self, config_path: Path) -> None:
        self.config_path = config_path
        self.config = load_config(config_path)
        self.rpc_client = RpcClient(self.config.security_directory)
        self.penalty_deadlines: dict[str, float] = {}


# By process id, so that a fork inherits no held lock. Workers that start together must not all parse the file.
_load_locks: dict[int, threading.Lock] = {}


@functools.lru_cache(maxsize=8)
def _load_cluster(config_path: str, modification_time: int) -> _Cluster:
    return _Cluster(Path(config_path))


class Session:
    """Cheap to create, thread-safe, fork-safe and picklable.

    `config` defaults to $COSTAGE_CONFIG and `token` to WLCG token discovery. `site` is where this process runs: it
    defaults to $COSTAGE_SITE, and None means outside every site.
    """

    allow_incomplete = False
    """Whether the user has asked for incomplete outputs, and for the outputs of unfinished jobs."""

    def __init__(self, config: str | Path | None = None, site: str | None = None, token: str | None = None) -> None:
        config = config or os.environ.get("COSTAGE_CONFIG")
        if not config:
            raise UsageError("COSTAGE_CONFIG is not set: it must name the cluster's configuration file")
        # Each open creates a session, and `pathlib` would take half of that time.
        config_path = os.fspath(config if os.path.isabs(config) else Path(config).absolute())
        try:
            modification_time = os.stat(config_path).st_mtime_ns
            with _load_locks.setdefault(os.getpid(), threading.Lock()):
                self._cluster = _load_cluster(config_path, modification_time)
        except OSError as error:
            raise UsageError(f"cannot read the configuration file {config}: {error.strerror}") from None
        self.config_path, self.config = self._cluster.config_path, self._cluster.config
        self.penalty_deadlines = self._cluster.penalty_deadlines
        """By address, the monotonic time until which an agent is tried last."""
        self.site = site or os.environ.get("COSTAGE_SITE") or None
        if self.site is not None:
            self.config.get_site(self.site)
        self._explicit_site = site
        self._explicit_token = token
        task_token = discover_token() if token is None else validate_token_syntax(token, "the token argument")
        self.token, self._token_task_index = split_task_token(task_token)
        self._token_run_index = parse_run_index(task_token)
        claims = _decode_claims(self.token)
        self.job_id = claims.costage[0]
        self._nearest_site = self.site or self.config.get_user(claims.sub).site
        # An explicit token is compared whole, because nothing has verified its claims yet.
        token_source = os.environ.get("BEARER_TOKEN"), os.environ.get("BEARER_TOKEN_FILE"), claims.sub
        self.key = (self.config_path, self.site, self.token if token else token_source, self.job_id)

    def __reduce__(self) -> tuple[Any, ...]:
        # A discovered token stays out of the pickle: the receiving process discovers its own.
        return (
            Session,
            (self.config_path, self._explicit_site, self._explicit_token),
            {"allow_incomplete": self.allow_incomplete},
        )

    def get_ssl_context(self) -> ssl.SSLContext:
        return self._cluster.rpc_client.ssl_context

    def get_status_page_url(self) -> str:
        return f"https://{self._rank_agents(None)[0]}/status"

    def find_nearest_gateway(self) -> ProcessConfig | None:
        get_distance = functools.partial(self.config.get_distance, self._nearest_site)
        return min(self.config.gateways, key=lambda gateway: get_distance(gateway.site), default=None)

    def list_relay_gateways(self) -> Sequence[ProcessConfig]:
        """Return those that may carry block connections. A fault must not move a site's or a job's traffic there."""
        return self.config.gateways if self.site is None and self.job_id is None else ()

    def get_task_index(self) -> int | None:
        """Return the task of the token's job for which the calling thread acts."""
        is_worker = os.environ.get("COSTAGE_JOB_ID") == str(self.job_id)
        task_index = get_task_index(get_worker_id()) if is_worker else None
        return self._token_task_index if task_index is None else task_index

    def get_run_index(self) -> int:
        """Return how many runs of a `{file}` command have preceded the caller's in its task."""
        return self._token_run_index or get_run_index(self.get_task_index())

    def call(
        self, request: Request[ReplyT], *, timeout: float = DEFAULT_CALL_TIMEOUT, site: str | None = None
    ) -> ReplyT:
        """Send `request` to the nearest agent that answers, or only to the agent of `site`.

        Retries for `timeout` seconds, and then raises UnavailableError with each agent's failure.
        """
        deadline = time.monotonic() + timeout
        is_bulk = isinstance(request, StatPaths) and len(request.paths) > MAX_QUICK_STAT_PATH_COUNT
        is_slow = is_bulk or isinstance(request, BrokerRequest | ConditionalRequest)
        attempt_timeout = BROKER_ATTEMPT_TIMEOUT if is_slow else LOOKUP_ATTEMPT_TIMEOUT
        failures: dict[str, str] = {}
        for round_number in itertools.count(1):
            for address in self._rank_agents(site):
                remaining_time = deadline - time.monotonic()
                if remaining_time <= 0:
                    causes = "; ".join(failures.values())
                    raise UnavailableError(f"no agent completed {type(request).__name__} in {timeout:.3g} s: {causes}")
                try:
                    return self._call_conditionally(
                        address, request, min(attempt_timeout * round_number, remaining_time)
                    )
                except TaskOverwriteError as error:
                    self.fail_task(str(error))
                    raise
                except UnavailableError as error:
                    failures.setdefault(address, str(error))
                    if isinstance(error, TransportError):
                        self._cluster.penalty_deadlines[address] = time.monotonic() + FAILURE_PENALTY_TIME
            time.sleep(max(0.0, min(0.1 * round_number, 1.0, deadline - time.monotonic())))
        raise AssertionError("unreachable")

    @contextlib.contextmanager
    def record_refusal(self) -> Iterator[None]:
        """Fail the caller's task if a quota or its token refuses an output, since programs ignore such errors."""
        try:
            yield
        except REFUSAL_ERRORS as error:
            self.fail_task(str(error))
            raise

    def fail_task(self, message: str) -> None:
        """ROOT continues after a failed `unlink`, and `curl` exits with 0 after an error status."""
        # Deferred: it would slow every command's start.
        with deferred_import_lock:
            from costage.protocol.api.worker_api import ReportReadFailure

        if not record_incident("output_failed", message, self.get_task_index()) and self.job_id is not None:
            # The report fails once the attempt has ended or its site is lost, and then no task finishes any more.
            with contextlib.suppress(CostageError):
                self.call(ReportReadFailure(self.get_task_index(), message), timeout=self.config.server_lost_timeout)

    def _call_conditionally(self, address: str, request: Request[ReplyT], timeout: float) -> ReplyT:
        """Quote the latest revision in a request that has a condition, and again whenever that is superseded."""
        if not isinstance(request, ConditionalRequest):
            return self._call_agent(address, request, timeout)
        deadline = time.monotonic() + timeout
        for retry_count in itertools.count():
            revision = self.get_cached_revision() or self._call_agent(address, GetRevision(), timeout)
            # In this order, the revision proves that the caller still waited for the change when it was issued.
            is_final = isinstance(request, ChangeRequest) and request.needs_receipt()
            current_caller_check.get()(is_final)
            if is_final and (confirm_revision := current_revision_check.get()):
                revision = confirm_revision(revision, retry_count > 0)
            if (remaining_time := deadline - time.monotonic()) <= 0:
                raise UnavailableError(f"{type(request).__name__} was superseded by other changes for {timeout:.3g} s")
            request.condition.renew(revision)
            with contextlib.suppress(SupersededError):
                reply: ReplyT = self._call_agent(address, request, remaining_time)
                return reply
        raise AssertionError("unreachable")

    def get_cached_revision(self) -> Revision | None:
        return self._cluster.rpc_client.revisions.get_revision(get_boot_time())

    def _call_agent(self, address: str, request: Request[ReplyT], timeout: float) -> ReplyT:
        token = self.token
        try:
            return self._cluster.rpc_client.call(address, request, token=token, timeout=timeout)
        except AuthenticationError:
            # The token file may have been renewed since it was read.
            self.token, _ = split_task_token(self._explicit_token or discover_token())
            if self.token == token:
                raise
        return self._cluster.rpc_client.call(address, request, token=self.token, timeout=timeout)

    def _rank_agents(self, site: str | None) -> list[str]:
        agents = [agent for agent in self.config.agents if site in (None, agent.site)]
        if not agents:
            raise UsageError(f"site {site!r} has no agent")
        now = time.monotonic()
        deadlines = self._cluster.penalty_deadlines
        agents.sort(key=lambda agent: self.config.get_distance(self._nearest_site, agent.site))
        agents.sort(key=lambda agent: max(deadlines.get(agent.address, now), now))
        return [agent.address for agent in agents]


@functools.lru_cache(maxsize=8)
def _decode_claims(token: str) -> _UnverifiedClaims:
    try:
        return msgspec.json.decode(base64.urlsafe_b64decode(token.split(".")[1] + "=="), type=_UnverifiedClaims)
    except (IndexError, ValueError, RecursionError, msgspec.DecodeError):
        raise AuthenticationError("invalid token: it is not a JSON Web Token") from None


def decode_reservation_claim(token: str) -> dict[str, Any] | None:
    return _decode_claims(token).costage_reservation

"""Jobs' environments, which may hold passwords. Each is encrypted, in its own etcd key outside the log."""

import contextlib
import hmac
import os
from collections.abc import Mapping, Sequence

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec.structs import replace

from costage.model.errors import IntegrityError
from costage.model.jobs import Job, JobState, JobStatus
from costage.model.paths import SNAPSHOT_VARIABLE
from costage.protocol.auth.capabilities import load_cluster_keys
from costage.protocol.auth.tls import CAPABILITY_KEY_FILE
from costage.store.codec import decode_value, encode_value
from costage.store.etcd.client import EtcdClient, RangeReply, get_prefix_end

ENVIRONMENT_PREFIX = b"/costage/environment/"
RETRY_WINDOW = 30 * 86400.0
"""How long a job that ended without success keeps its environment, and so can be retried."""
_NONCE_SIZE = 12


def may_run_again(now: float, status: JobStatus) -> bool:
    return status.state is not JobState.COMPLETED and (
        not status.state.is_final or now - (status.ended_at or now) < RETRY_WINDOW
    )


def get_environment_key(job: Job) -> bytes:
    # A job id is used again after a submission that was not committed, and after a restore.
    return ENVIRONMENT_PREFIX + b"%d-%r" % (job.job_id, job.submitted_at)


def parse_job_id(key: bytes) -> int:
    return int(key.removeprefix(ENVIRONMENT_PREFIX).partition(b"-")[0])


def _decrypt_value(ciphers: list[AESGCM], key: bytes, value: bytes) -> bytes | None:
    for cipher in ciphers:
        with contextlib.suppress(InvalidTag):
            return cipher.decrypt(value[:_NONCE_SIZE], value[_NONCE_SIZE:], key)
    return None


class EnvironmentCipher:
    def __init__(self, content_key: bytes, encryption_keys: Sequence[bytes] = ()) -> None:
        """The first of `encryption_keys`, by default `content_key`, encrypts."""
        keys = encryption_keys or [content_key]
        self._ciphers = [AESGCM(hmac.digest(key, b"environment encryption", "sha256")) for key in keys]
        self._digest_key = hmac.digest(content_key, b"environment digest", "sha256")
        self.is_rotating = len(keys) > 1

    def _encrypt_value(self, key: bytes, data: bytes) -> bytes:
        nonce = os.urandom(_NONCE_SIZE)
        return nonce + self._ciphers[0].encrypt(nonce, data, key)

    def reencrypt_entries(self, entries: Mapping[bytes, bytes]) -> dict[bytes, bytes]:
        """Return a new value for each of the etcd `entries` that another key than the first has encrypted."""
        contents = {key: _decrypt_value(self._ciphers[1:], key, value) for key, value in entries.items()}
        return {key: self._encrypt_value(key, data) for key, data in contents.items() if data}

    def compute_digest(self, text: str) -> int:
        return int.from_bytes(hmac.digest(self._digest_key, text.encode(), "sha256")[:8])

    def compute_digests(self, environment: Mapping[str, str]) -> dict[int, int]:
        """Return `Job.environment_digests`."""
        return {self.compute_digest(name): self.compute_digest(f"{name}={text}") for name, text in environment.items()}

    def detach_environment(self, job: Job) -> tuple[Job, dict[bytes, bytes]]:
        """Return the job without its environment, and the etcd entries to store before that job is committed."""
        if not (environment := job.spec.environment):
            return job, {}
        key = get_environment_key(job)
        digests = self.compute_digests(environment) if job.spec.name else {}
        job = replace(job, spec=replace(job.spec, environment={}), has_environment=True, environment_digests=digests)
        if (reference := environment.get(SNAPSHOT_VARIABLE, "")).startswith("/"):
            job = replace(job, snapshot_path=reference)
        return job, {key: self._encrypt_value(key, encode_value(environment))}

    def attach_environment(self, job: Job, value: bytes) -> Job:
        if not (data := _decrypt_value(self._ciphers, get_environment_key(job), value)):
            raise IntegrityError(
                f"the environment of job {job.job_id} was encrypted with another {CAPABILITY_KEY_FILE}: submit it again"
            )
        return replace(job, spec=replace(job.spec, environment=decode_value(data, dict[str, str])))


async def fetch_environment(etcd: EtcdClient, security_directory: str, job: Job) -> Job:
    """Return `job` with the environment in its specification."""
    if not job.has_environment:
        return job
    key = get_environment_key(job)
    # The value never changes, so the nearest member's copy saves a round trip to etcd's leader.
    entries = list((await etcd.call("kv/range", {"key": key, "serializable": True}, RangeReply)).kvs)
    if not (entries := entries or await etcd.scan(key, key + b"\0")):
        raise IntegrityError(f"etcd has lost the environment of job {job.job_id}: submit it again")
    cipher = EnvironmentCipher(*load_cluster_keys(security_directory))
    return cipher.attach_environment(job, entries[0].value)


async def scan_environments(etcd: EtcdClient, revision: int = 0, *, keys_only: bool = False) -> dict[bytes, bytes]:
    entries = await etcd.scan(ENVIRONMENT_PREFIX, get_prefix_end(ENVIRONMENT_PREFIX), revision, keys_only=keys_only)
    return {entry.key: entry.value for entry in entries}

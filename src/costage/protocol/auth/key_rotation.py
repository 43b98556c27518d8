"""Replaces the keys in `security_directory` in three steps. Processes of adjacent steps trust each other.

During a rotation, the subdirectories `previous` and `next` have the two sets, so an interrupted step can be repeated.
"""

import shutil
from collections.abc import Iterable
from pathlib import Path

from costage.model.durable import create_directory, write_file
from costage.model.errors import ConflictError
from costage.protocol.auth import pki, tls
from costage.protocol.auth.capabilities import KEY_SIZE

STEPS = ("prepare", "activate", "retire")
_ROTATED_FILES = (tls.CA_CERTIFICATE_FILE, tls.CA_KEY_FILE, tls.TOKEN_KEY_FILE, tls.CAPABILITY_KEY_FILE)


class KeyRotation:
    def __init__(self, security_directory: str | Path, hosts: Iterable[str]) -> None:
        self._directory = Path(security_directory)
        self._hosts = list(hosts)
        self._step_path = self._directory / "rotation/step"
        self._previous_directory = self._directory / "rotation/previous"
        self.next_directory = self._directory / "rotation/next"

    def get_step(self) -> str | None:
        """Return the latest step that has begun, or None outside a rotation."""
        return self._step_path.read_text() if self._step_path.exists() else None

    def check_order(self, step: str) -> None:
        latest_step = self.get_step()
        expected_step = STEPS[min(STEPS.index(latest_step) + 1, len(STEPS) - 1)] if latest_step else STEPS[0]
        if step not in (latest_step, expected_step):
            raise ConflictError(f"the next step of the rotation is `{expected_step}`, not `{step}`")

    def prepare_keys(self) -> None:
        """Create the new keys, and trust them."""
        if self.get_step() is None:
            contents = {name: (self._directory / name).read_bytes() for name in _ROTATED_FILES}
            shutil.rmtree(self._step_path.parent, ignore_errors=True)
            create_directory(self._previous_directory)
            for name, content in contents.items():
                write_file(self._previous_directory / name, content)
            pki.create_security_directory(self.next_directory, self._hosts)
        write_file(self._step_path, b"prepare")
        self._install_keys(self._previous_directory, self.next_directory)
        # The reissued certificate shows which processes have loaded this step's files.
        pki.create_security_directory(self._directory, self._hosts)

    def activate_keys(self) -> None:
        """Sign with the new keys, and still trust the previous ones."""
        write_file(self._step_path, b"activate")
        self._install_keys(self.next_directory, self._previous_directory)
        for name in (tls.CA_KEY_FILE, tls.SERVICE_KEY_FILE):
            write_file(self._directory / name, (self.next_directory / name).read_bytes())
        pki.create_security_directory(self._directory, self._hosts)

    def retire_keys(self, *, keeps_token_key: bool) -> None:
        write_file(self._step_path, b"retire")
        self._install_keys(self.next_directory, keeps_token_key=keeps_token_key)
        if not keeps_token_key:
            self._step_path.unlink()
            shutil.rmtree(self._step_path.parent)

    def _install_keys(self, *sources: Path, keeps_token_key: bool = False) -> None:
        """The keys of the first of `sources` sign."""

        def read_files(name: str) -> list[bytes]:
            return [(source / name).read_bytes() for source in sources]

        write_file(self._directory / tls.CA_CERTIFICATE_FILE, b"".join(read_files(tls.CA_CERTIFICATE_FILE)), 0o644)
        if not keeps_token_key:
            write_file(self._directory / tls.TOKEN_KEY_FILE, b"".join(read_files(tls.TOKEN_KEY_FILE)))
        content_key = (self._previous_directory / tls.CAPABILITY_KEY_FILE).read_bytes()[:KEY_SIZE]
        keys = [content[-KEY_SIZE:] for content in read_files(tls.CAPABILITY_KEY_FILE)]
        write_file(self._directory / tls.CAPABILITY_KEY_FILE, b"".join([content_key, *keys]))

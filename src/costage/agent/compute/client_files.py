"""The configuration and the CA certificates that pilots get, because their nodes may see none of the agent's files."""

import contextlib
import tomllib
from pathlib import Path

import msgspec
import tomli_w

from costage.model.config import load_config
from costage.model.errors import UsageError
from costage.protocol.api.pilot_api import ClientFiles
from costage.protocol.auth.tls import CA_CERTIFICATE_FILE


class ClientFileCache:
    def __init__(self, config_path: Path, security_directory: str) -> None:
        self._paths = config_path, Path(security_directory, CA_CERTIFICATE_FILE)
        self._versions = self._list_versions()
        self.files = self._load_files()
        """The same object until a file changes."""

    def _list_versions(self) -> list[tuple[int, int]]:
        return [(status.st_mtime_ns, status.st_size) for status in map(Path.stat, self._paths)]

    def _load_files(self) -> ClientFiles:
        config_path, authority_path = self._paths
        config, table = load_config(config_path), tomllib.loads(config_path.read_text(encoding="utf-8-sig"))
        table.pop("security_directory", None)
        return ClientFiles(tomli_w.dumps(table), msgspec.msgpack.encode(config), authority_path.read_text())

    def refresh_files(self) -> None:
        # The agent keeps launching jobs while an operator's edit is invalid.
        with contextlib.suppress(OSError, UsageError, ValueError):
            if (versions := self._list_versions()) != self._versions:
                self._versions = versions
                self.files = self._load_files()

"""A pilot's own directory on its node. Neither the agent nor another pilot reads it."""

import contextlib
import os
import tempfile
import time
from pathlib import Path

import msgspec

from costage.model.config import SNAPSHOT_FILE_VARIABLE, ClusterConfig, encode_snapshot
from costage.protocol.api.pilot_api import AgentFrame, ClientFiles, Ticket
from costage.protocol.auth.tls import CA_CERTIFICATE_FILE
from costage.worker.directory_trees import remove_tree

RETENTION_TIME = 7 * 86400.0
"""Of a failed task's working directory, and of what a killed pilot has left. The account's next pilot removes them."""
_PREFIX = "costage-pilot-"


class PilotDirectory:
    def __init__(self, ticket: Ticket) -> None:
        sandbox = None if ticket.scratch_directory else os.environ.get("_CONDOR_SCRATCH_DIR")
        parent = ticket.scratch_directory or sandbox or tempfile.gettempdir()
        self._is_transient = bool(sandbox)
        try:
            self.path = Path(tempfile.mkdtemp(prefix=_PREFIX, dir=parent))
        except OSError as error:
            raise OSError(
                f"cannot use the scratch directory {parent} on {os.uname().nodename}: {error.strerror}"
            ) from None
        self._is_remote = ticket.is_remote
        self.token = ""
        self.token_path = self.path / "token"
        self.gateway_names: tuple[str, ...] = ()
        """The gateways that the job has used."""
        self._config_path = self.path / "costage.toml"
        self._snapshot_path = self.path / "config"
        self._locations_path = self.path / "locations"
        self._client_files: ClientFiles | None = None

    def get_variables(self) -> dict[str, str]:
        return {
            "BEARER_TOKEN_FILE": str(self.token_path),
            "COSTAGE_CONFIG": str(self._config_path),
            "COSTAGE_LOCATION_FILE": str(self._locations_path),
            SNAPSHOT_FILE_VARIABLE: str(self._snapshot_path),
        }

    def get_task_path(self, task_index: int, suffix: str) -> Path:
        return self.path / f"{task_index}.{suffix}"

    def describe_kept_files(self, path: Path | None) -> str:
        """Return text for the end of a failure's reason. `path` holds the failed run's files."""
        is_inside = path and path.is_relative_to(self.path)
        if not path or (is_inside and self._is_transient):
            return ""
        return f"; its files are in {path}" + (f" on {os.uname().nodename}" if is_inside and self._is_remote else "")

    def is_lost(self) -> bool:
        return not self.token_path.exists()

    def apply_frame(self, frame: AgentFrame) -> None:
        if frame.settings:
            self.gateway_names = frame.settings.gateway_names
            if frame.settings.token:
                self.token = frame.settings.token
                _replace_file(self.token_path, self.token.encode())
        if frame.locations:
            _replace_file(self._locations_path, frame.locations)
        if (files := frame.client_files) and files != self._client_files:
            source = b"security_directory = %s\n%s" % (msgspec.json.encode(str(self.path)), files.config_text.encode())
            config = msgspec.msgpack.decode(files.parsed_config, type=ClusterConfig)
            config = msgspec.structs.replace(config, security_directory=str(self.path))
            _replace_file(self.path / CA_CERTIFICATE_FILE, files.authority.encode())
            _replace_file(self._snapshot_path, encode_snapshot(source, config))
            _replace_file(self._config_path, source)
            self._client_files = files

    def close(self) -> None:
        """Keep only the working directories of failed tasks."""
        with contextlib.suppress(OSError):
            for entry in os.scandir(self.path):
                if not entry.is_dir(follow_symlinks=False):
                    os.unlink(entry.path)
                elif not entry.name.endswith(".work"):
                    remove_tree(Path(entry.path))
            self.path.rmdir()
        for path in self.path.parent.glob(f"{_PREFIX}*"):
            with contextlib.suppress(OSError):
                # Each renewal of the token changes the directory of a running pilot.
                if (status := path.lstat()).st_uid == os.getuid() and status.st_mtime < time.time() - RETENTION_TIME:
                    remove_tree(path)


def _replace_file(path: Path, content: bytes) -> None:
    (temporary_path := path.with_suffix(".new")).write_bytes(content)
    temporary_path.chmod(0o600)
    temporary_path.replace(path)

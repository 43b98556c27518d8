"""Real XRootD servers, tuned as journal/full-rate-xcache.md explains."""

import os
import shutil
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

from costage.model.config import split_address
from costage.model.errors import CostageError, UsageError
from costage.testbed import wait_until

SERVICE_ACCOUNT = "nobody"
DISK_READ_AHEAD_SIZE = 16 * 2**20
_COMMON_SETTINGS = """
xrd.port {port}
xrd.network nodnr
xrd.sched mint 8 maxt 2048 avlt 512
xrootd.async off
oss.preread 128 qsize 1024
all.adminpath {directory}
all.pidpath {directory}
oss.localroot {data_directory}
"""
DATA_SERVER_SETTINGS = "all.export / r/o\n"
CACHE_SETTINGS = """
all.export /
ofs.osslib libXrdPss.so
pss.cachelib libXrdPfc.so
pss.origin {origin}
pfc.blocksize 4m
pfc.ram 1g
pfc.cschk off
pfc.prefetch 8
pfc.writequeue 16 1
pfc.diskusage 0.98 0.99
"""

StartCommand = Callable[..., subprocess.Popen]
"""Like `subprocess.Popen`, on some host."""


def get_executable(name: str) -> Path:
    path = Path(os.environ.get("XROOTD_PREFIX", "/nonexistent"), "bin", name)
    if not path.exists():
        raise UsageError(
            "set XROOTD_PREFIX to a directory made by "
            "`micromamba create -p DIRECTORY -c conda-forge xrootd python=3.11 msgspec python-xxhash`"
        )
    return path


class XrootdServer:
    """XRootD drops from root to `SERVICE_ACCOUNT`, which must be able to reach both directories.

    `directory` gets the configuration, the log and a socket, so its path must be short.
    """

    def __init__(
        self,
        start_command: StartCommand,
        address: str,
        directory: Path,
        data_directory: Path,
        settings: str = DATA_SERVER_SETTINGS,
    ) -> None:
        self.address = address
        self.data_directory = data_directory
        self._start_command = start_command
        self._port = split_address(address)[1]
        self._config_path = directory / "xrootd.cfg"
        self._log_path = directory / "xrootd.log"
        for path in (directory, data_directory):
            path.mkdir(parents=True, exist_ok=True)
            shutil.chown(path, SERVICE_ACCOUNT)
        common_settings = _COMMON_SETTINGS.format(port=self._port, directory=directory, data_directory=data_directory)
        self._config_path.write_text(common_settings + settings)

    def start(self) -> None:
        command = [get_executable("xrootd"), "-I", "v4", "-R", SERVICE_ACCOUNT, "-c", self._config_path]
        with self._log_path.open("w") as log:
            self.process = self._start_command(command, stdout=log, stderr=subprocess.STDOUT, start_new_session=True)
        wait_until(self._is_ready)

    def _is_ready(self) -> bool:
        if self.process.poll() is not None:
            raise CostageError(f"XRootD exited at {self.address}: {self._log_path.read_text()[-500:]}")
        return f":{self._port} initialization completed" in self._log_path.read_text()

    def pause(self) -> None:
        self.process.send_signal(signal.SIGSTOP)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def get_local_path(self, path: str) -> Path:
        return self.data_directory / path.lstrip("/")

"""Real XRootD servers, tuned, on the hosts of a testbed."""

import os
import shutil
import subprocess
from pathlib import Path

from costage.model.config import split_address
from costage.model.errors import CostageError, UsageError
from costage.testbed import Testbed, wait_until

PORT = 1094
SERVICE_ACCOUNT = "nobody"
_COMMON_SETTINGS = """
xrd.port {port}
xrd.network nodnr
xrd.sched mint 32 maxt 2048 avlt 512
xrootd.async off
all.adminpath {directory}
all.pidpath {directory}
oss.localroot {directory}/data
"""
_ORIGIN_SETTINGS = "all.export / r/o\n"
_CACHE_SETTINGS = """
all.export /
ofs.osslib libXrdPss.so
pss.cachelib libXrdPfc.so
pss.origin {origin}
pfc.blocksize 1m
pfc.ram 4g
pfc.prefetch 16
pfc.writequeue 16 4
pfc.diskusage 0.98 0.99
"""


def get_executable(name: str) -> Path:
    path = Path(os.environ.get("XROOTD_PREFIX", "/nonexistent"), "bin", name)
    if not path.exists():
        raise UsageError(
            "set XROOTD_PREFIX to a directory made by "
            "`micromamba create -p DIRECTORY -c conda-forge xrootd python=3.11 msgspec python-xxhash`"
        )
    return path


class XrootdServer:
    """An origin, or with `origin` an XCache, on the host of the testbed's process `name`.

    XRootD drops from root to `SERVICE_ACCOUNT`, which must be able to reach `directory`.
    """

    def __init__(
        self, testbed: Testbed, name: str, directory: Path, origin: str | None = None, port: int = PORT
    ) -> None:
        self.name = name
        self.address = f"{split_address(testbed.get_process(name).address)[0]}:{port}"
        self.data_directory = directory / "data"
        self._port = port
        self._testbed = testbed
        self._config_path = directory / "xrootd.cfg"
        self._log_path = testbed.directory / "logs" / f"xrootd-{name}.log"
        for path in (directory, self.data_directory):
            path.mkdir()
            shutil.chown(path, SERVICE_ACCOUNT)
        settings = _COMMON_SETTINGS + (_CACHE_SETTINGS if origin else _ORIGIN_SETTINGS)
        self._config_path.write_text(settings.format(port=port, directory=directory, origin=origin))

    def start(self) -> None:
        command = [get_executable("xrootd"), "-I", "v4", "-R", SERVICE_ACCOUNT, "-c", self._config_path]
        with self._log_path.open("w") as log:
            self.process = self._testbed.start_command(
                self.name, command, stdout=log, stderr=subprocess.STDOUT, start_new_session=True
            )
        wait_until(self._is_ready)

    def _is_ready(self) -> bool:
        if self.process.poll() is not None:
            raise CostageError(f"XRootD exited on {self.name}: {self._log_path.read_text()[-500:]}")
        return f":{self._port} initialization completed" in self._log_path.read_text()

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def get_local_path(self, path: str) -> Path:
        return self.data_directory / path.lstrip("/")

"""Records which intact blocks are on the block servers' disks, by reading their files."""

import os
import threading
import time
from contextlib import suppress
from pathlib import Path

from tests.history.content import find_intact_blocks

SCAN_INTERVAL = 0.2


class DiskObserver:
    def __init__(self, recorder, servers):
        """`servers` has the `site` and `data_directory` of each server name."""
        self._recorder = recorder
        self._servers = servers
        self._signatures = {name: {} for name in servers}
        self._previous_scan_start = None
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._scan_repeatedly, daemon=True)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._is_stopped.set()
        self._thread.join()
        self._scan_disks()

    def _scan_repeatedly(self):
        self._recorder.record_event("observer_start", servers=list(self._servers))
        while not self._is_stopped.wait(SCAN_INTERVAL):
            self._scan_disks()

    def _scan_disks(self):
        start = time.time()
        for name, server in self._servers.items():
            self._scan_disk(name, server["site"], Path(server["data_directory"], "pieces"))
        self._recorder.record_event("scan", start=start)
        self._previous_scan_start = start

    def _scan_disk(self, server, site, directory):
        previous, current = self._signatures[server], {}
        with suppress(FileNotFoundError), os.scandir(directory) as entries:
            for entry in entries:
                with suppress(FileNotFoundError):
                    status = entry.stat()
                    signature = status.st_ino, status.st_size, status.st_ctime_ns
                    if previous.get(entry.name) != signature:
                        blocks = find_intact_blocks(Path(entry).read_bytes())
                        # The earliest time at which the file can have had this content.
                        start = min(self._previous_scan_start or status.st_mtime, status.st_ctime)
                        fields = {"server": server, "site": site, "file": entry.name, "blocks": blocks}
                        self._recorder.record_event("piece", start=start, **fields)
                    current[entry.name] = signature
        for name in previous.keys() - current.keys():
            self._recorder.record_event("piece", server=server, site=site, file=name, blocks=[])
        self._signatures[server] = current

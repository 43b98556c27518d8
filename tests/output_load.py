"""Writers that save outputs continuously, and checks of everything that was acknowledged to them."""

import asyncio
import itertools
import zlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

import costage
from costage.blockserver.disk.store import parse_piece_name
from costage.client.write import upload
from costage.store.etcd.client import connect_etcd
from costage.store.log.deltas import load_image, read_image, read_log_status
from costage.testbed import wait_until
from costage.testbed.tape_content import generate_content

SIZES = (0, 1, 70_000, 2**20 + 5, 300)
"""Empty, provisional and reserved uploads."""


def get_content(path):
    """The content of an output follows from its path, whose name is a number."""
    return generate_content(path, 0, SIZES[int(path.rpartition("/")[2]) % len(SIZES)])


def save_outputs(paths, timeout=None):
    for path in paths:
        with costage.open(path, "xb", timeout=timeout) as file:
            file.write(get_content(path))


def check_outputs(paths):
    client = costage.Client()
    entries = {entry.path: entry for entry in client.list_directory("/outputs/demo", recursive=True)}

    def check_output(path):
        content, entry = get_content(path), entries[path]
        assert (entry.size, entry.checksum) == (len(content), f"adler32:{zlib.adler32(content):08x}"), entry
        assert entry.is_complete, entry
        with client.open(path, timeout=60) as file:
            assert file.read() == content, path

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(check_output, paths))


def wait_for_two_replicas(sites):
    """Wait until every output is sealed at two of `sites`."""
    client = costage.Client()

    def is_replicated():
        entries = client.list_directory("/outputs/demo", recursive=True)
        return all(len(set(entry.sites) & set(sites)) >= 2 for entry in entries)

    wait_until(is_replicated, timeout=90, interval=0.3)


def write_until_stopped(directory, log_path):
    with log_path.open("a", buffering=1) as log:
        for number in itertools.count():
            save_outputs([f"{directory}/{number}"])
            log.write(f"{directory}/{number}\n")
            if log_path.with_suffix(".stop").exists():
                return


class Writer:
    """Logs each acknowledged path outside the site's disks, so that the log survives the site."""

    def __init__(self, testbed, site, name):
        self._log_path = testbed.directory / f"{name}-{site}.acknowledged"
        self._log_path.touch()
        self._call = testbed.start_function(site, write_until_stopped, f"/outputs/demo/{name}/{site}", self._log_path)

    def list_paths(self):
        return self._log_path.read_text().split()

    def wait_for_saves(self, count):
        expected_count = len(self.list_paths()) + count
        wait_until(lambda: len(self.list_paths()) >= expected_count or not self._call.is_running(), timeout=60)
        if not self._call.is_running():
            self._call.wait_for_result()

    def stop(self):
        """Return the acknowledged paths, or raise the error of a save."""
        self._log_path.with_suffix(".stop").touch()
        self._call.wait_for_result(timeout=60)
        return self.list_paths()


def start_writers(testbed, sites, name):
    writers = {site: Writer(testbed, site, name) for site in sites}
    for writer in writers.values():
        writer.wait_for_saves(len(SIZES))
    return writers


def get_log_status(testbed, site):
    config = testbed.config

    async def read_status():
        async with connect_etcd(config, site) as etcd:
            return await read_log_status(etcd, timeout=30)

    return testbed.run_function(site, lambda: asyncio.run(read_status()))


def load_state(config):
    async def read_state():
        async with connect_etcd(config, "") as etcd:
            return load_image(await read_image(etcd, await read_log_status(etcd, timeout=30))).state

    return asyncio.run(read_state())


def find_leader_site(testbed, site="east"):
    return wait_until(lambda: get_log_status(testbed, site).leader.broker).removeprefix("broker-")


def disable_inline_commits():
    """Make this process reserve an upload for each save, as it does for a large one or after a declined commit."""
    upload.MAX_INLINE_SIZE = -1


def count_sites_by_content(testbed):
    """Return, by content id, the number of sites that have a piece on a disk."""
    replicas = {
        (key.content_id, server.site)
        for server in testbed.config.servers
        for path in Path(server.data_directory, "pieces").rglob("*")
        if (key := parse_piece_name(path.name))
    }
    return Counter(content_id for content_id, _ in replicas)


def wait_for_etcd_member(testbed, site):
    """Wait until the launcher has become etcd, which it does once the member may vote."""
    process = psutil.Process(testbed.get_process(f"etcd-{site}").pid)
    wait_until(lambda: process.name() == "etcd", timeout=60)

"""Real TTree, RNTuple and HDF5 files of 1 GB through fsspec and the mount, near and far, against a local file.

python -m benchmarks.reading.formats [--formats ttree] [--size 300MB]
"""

import argparse
import importlib
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import fsspec
import h5py
import numpy as np
import uproot

from costage.model.units import parse_size
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Testbed, Topology
from costage.testbed.interfaces import run_mount

COLUMNS = [f"column{index}" for index in range(120)]
READ_COLUMNS = COLUMNS[::3]
GROUP_ENTRY_COUNT = 25_000
"""A basket, page or chunk has 200 kB, and a group of all columns 24 MB."""
OBJECT_PATH = "analysis/Events"
FORMATS = ("ttree", "rntuple", "hdf5")
SITES = ("near", "far")


def iterate_groups(size: int) -> Iterator[dict[str, np.ndarray]]:
    generator = np.random.default_rng(0)
    for _ in range(-(-size // (8 * GROUP_ENTRY_COUNT * len(COLUMNS)))):
        yield {name: generator.integers(2**62, size=GROUP_ENTRY_COUNT) for name in COLUMNS}


def write_file(file_format: str, path: Path, size: int) -> None:
    if file_format == "hdf5":
        with h5py.File(path, "w", rdcc_nbytes=0) as file:
            for name in COLUMNS:
                file.create_dataset(name, (0,), "i8", maxshape=(None,), chunks=(GROUP_ENTRY_COUNT,))
            for group in iterate_groups(size):
                for name, values in group.items():
                    file[name].resize((len(file[name]) + GROUP_ENTRY_COUNT,))
                    file[name][-GROUP_ENTRY_COUNT:] = values
        return
    with uproot.recreate(path, compression=None) as file:
        create_object = file.mktree if file_format == "ttree" else file.mkrntuple
        events = create_object(OBJECT_PATH, dict.fromkeys(COLUMNS, np.int64))
        for group in iterate_groups(size):
            events.extend(group)


def iterate_arrays(file_format: str, url: str) -> Iterator[np.ndarray]:
    if file_format == "hdf5":
        with fsspec.open(url) as source, h5py.File(source if "://" in url else url) as file:
            datasets = [file[name] for name in READ_COLUMNS]
            for start in range(0, len(datasets[0]), GROUP_ENTRY_COUNT):
                yield from (dataset[start : start + GROUP_ENTRY_COUNT] for dataset in datasets)
        return
    with uproot.open({url: OBJECT_PATH}) as events:
        for arrays in events.iterate(READ_COLUMNS, step_size=GROUP_ENTRY_COUNT, library="np"):
            yield from (np.asarray(arrays[name]) for name in READ_COLUMNS)


def analyze_file(file_format: str, url: str, rate: float) -> tuple[float, int]:
    """Read and compute in turn. Return the duration, and a digest of the values and their order."""
    start_time, sums = time.monotonic(), []
    for array in iterate_arrays(file_format, url):
        sums.append(int(array.sum()))
        time.sleep(array.nbytes / rate)
    return time.monotonic() - start_time, hash(tuple(sums))


def measure_format(testbed: Testbed, file_format: str, size: int, rate: float) -> None:
    local_path, path = testbed.directory / file_format, f"/data/{file_format}"
    write_file(file_format, local_path, size)
    testbed.archive_files([ArchiveFile(path, content=local_path)])
    testbed.run_command("near", ["costage", "stage", path, "--wait"], check=True)
    local_time, expected_digest = testbed.run_function("near", analyze_file, file_format, str(local_path), rate)
    figures = []
    for site in SITES:
        mount_directory = testbed.directory / f"mount-{site}-{file_format}"
        with run_mount(testbed, site, mount_directory):
            for interface, prefix in (("fsspec", "costage://"), ("mount", str(mount_directory))):
                duration, digest = testbed.run_function(site, analyze_file, file_format, prefix + path, rate)
                assert digest == expected_digest
                figures.append(f"{site} {interface} {duration / local_time:.2f}x")
    print(f"{file_format}: local file {local_time:.1f} s, {', '.join(figures)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.reading.formats", description=__doc__)
    parser.add_argument("--formats", nargs="+", choices=FORMATS, default=FORMATS)
    parser.add_argument("--size", type=parse_size, default="1GB")
    parser.add_argument("--rate", type=float, default=50e6, help="of the analysis, in bytes a second")
    options = parser.parse_args()
    servers = Server(10, rate=1e9, capacity=len(FORMATS) * options.size)
    sites = Site("near", 1, (servers,)), Site("far", 1), Site("other", servers=(Server(2, capacity=20 * 10**6),))
    link = LinkConditions(round_trip=0.03, rate=625e6)
    topology = Topology(sites, default_link=link, tape=Tape(mount_time=0, seek_time=0))
    with tempfile.TemporaryDirectory() as directory, Testbed.start(directory, topology) as testbed:
        for file_format in options.formats:
            measure_format(testbed, file_format, options.size, options.rate)


if __name__ == "__main__":
    # Other processes import this module's functions by name, which they cannot do from `__main__`.
    importlib.import_module("benchmarks.reading.formats").main()

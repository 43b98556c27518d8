"""Import a generated catalog with `costage admin catalog import`, check samples, and print the rate last."""

import argparse
import random
import shutil
import subprocess
import tempfile
import time
import zlib
from pathlib import Path

import costage
from costage.model.units import format_size
from costage.testbed import Server, Site, Tape, Testbed, Topology

FILES_PER_DATASET = 1500
FILES_PER_CARTRIDGE = 10_000
MEAN_FILE_SIZE = 1_700_000_000


def get_dataset_path(dataset_index: int) -> str:
    return f"/data/run{dataset_index // 200:04}/set{dataset_index:06}"


def describe_file(index: int) -> tuple[str, int, str]:
    """Return a path, a size and an adler32. The paths ascend, so an import gives the file the id `index`."""
    path = f"{get_dataset_path(index // FILES_PER_DATASET)}/events-{index % FILES_PER_DATASET:04}.root"
    number = zlib.crc32(path.encode())
    return path, MEAN_FILE_SIZE // 2 + (number * MEAN_FILE_SIZE >> 32), f"{number:08x}"


def get_peak_memory(pid: int) -> int:
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0])


def verify_samples(file_count: int) -> None:
    for index in [0, file_count - 1, *random.sample(range(file_count), 1000)]:
        path, size, adler32 = describe_file(index)
        entry = costage.Client().stat(path)
        assert (entry.size, entry.checksum) == (size, f"adler32:{adler32}"), entry


def import_catalog(directory: Path, file_count: int, kept_directory: Path | None = None) -> float:
    """Return the duration. `kept_directory` receives the agent's catalog and segments."""
    topology = Topology(sites=tuple(Site(name, servers=(Server(),)) for name in "ab"), tape=Tape(drives=0))
    with Testbed.start(directory, topology) as testbed:
        # Each broker and agent builds its own index, and here they share one disk. Two sites are the minimum.
        testbed.faults.kill_process("broker-b")
        testbed.faults.kill_process("agent-a")
        cartridges = list(range(0, file_count, FILES_PER_CARTRIDGE))
        random.Random(0).shuffle(cartridges)
        started_at = time.monotonic()
        command = ["costage", "admin", "catalog", "import", "-"]
        with testbed.start_command("a", command, user="admin", stdin=subprocess.PIPE) as process:
            process.stdin.write("path,size,adler32,cartridge,position\n")
            for start in cartridges:
                indexes = range(start, min(start + FILES_PER_CARTRIDGE, file_count))
                suffix = f"T{start // FILES_PER_CARTRIDGE:05}"
                rows = ("{},{},{},{},{}\n".format(*describe_file(index), suffix, index - start) for index in indexes)
                process.stdin.write("".join(rows))
            reading_time, command_memory = time.monotonic() - started_at, get_peak_memory(process.pid)
        duration = time.monotonic() - started_at
        assert process.returncode == 0
        testbed.run_function("b", verify_samples, file_count)
        broker, agent = map(testbed.get_process, ("broker-a", "agent-b"))
        store = Path(agent.data_directory, "store")
        print(f"import of {file_count:,} files: {duration:.0f} s, of which {reading_time:.0f} s reading")
        print(f"peak memory: command {format_size(command_memory)}, broker {format_size(get_peak_memory(broker.pid))}")
        for name, pattern in (("index", "catalog-*"), ("segments", "segments/*")):
            print(
                f"{name} on disk: {format_size(sum(path.stat().st_size for path in store.glob(pattern)))}", flush=True
            )
    if kept_directory:
        shutil.move(store, kept_directory)
    return duration


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=5_000_000)
    parser.add_argument(
        "--keep", type=Path, help="a new directory for the result, as `--catalog` of the scale benchmark"
    )
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        duration = import_catalog(Path(directory), arguments.files, arguments.keep)
    print(f"catalog import: {arguments.files / duration:.0f} files/s")


if __name__ == "__main__":
    main()

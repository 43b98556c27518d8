"""Compare the ways in which a block server could read a run from a modelled hard disk. It needs root.

Each reads runs of 16 MiB in random order, one at a time, and sends a share of their bytes to a loopback socket.
"""

import mmap
import os
import random
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from xxhash import xxh3_64

from costage.blockserver.disk.meter import RUN_SIZE, Segment
from costage.model.striping.geometry import BLOCK_SIZE
from costage.testbed.hard_disk import HardDisk

RUN_COUNT = 16
RANGE_SIZE = 2**17
COVERAGES = (1.0, 0.35, 0.02)


def send_from_buffer(path: Path, runs: dict[int, list[Segment]], sink: socket.socket) -> None:
    memory = mmap.mmap(-1, RUN_SIZE, mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_HUGEPAGE)
    with open(os.open(path, os.O_RDONLY | os.O_DIRECT), "rb", buffering=0) as file:
        for start, ranges in runs.items():
            os.preadv(file.fileno(), [memory], start)
            for offset, length in ranges:
                sink.sendall(memoryview(memory)[offset - start :][:length])


def _send_from_page_cache(path: Path, runs: dict[int, list[Segment]], sink: socket.socket, *, skips: bool) -> None:
    with path.open("rb", buffering=0) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
        for start, ranges in runs.items():
            blocks = [(offset, BLOCK_SIZE) for offset in range(start, start + RUN_SIZE, BLOCK_SIZE)]
            for offset, length in ranges if skips else blocks:
                os.posix_fadvise(file.fileno(), offset, length, os.POSIX_FADV_WILLNEED)
            for offset, length in ranges:
                os.sendfile(sink.fileno(), file.fileno(), offset, length)
            # A full page cache has to free as many pages.
            os.posix_fadvise(file.fileno(), start, RUN_SIZE, os.POSIX_FADV_DONTNEED)


METHODS = {
    "own buffers, reading through": send_from_buffer,
    "page cache, reading through": lambda *arguments: _send_from_page_cache(*arguments, skips=False),
    "page cache, skipping known ranges": lambda *arguments: _send_from_page_cache(*arguments, skips=True),
}


def choose_ranges(coverage: float) -> dict[int, list[Segment]]:
    length, runs = BLOCK_SIZE if coverage == 1 else RANGE_SIZE, {}
    for start in random.sample(range(0, RUN_COUNT * RUN_SIZE, RUN_SIZE), RUN_COUNT):
        offsets = range(start, start + RUN_SIZE, length)
        runs[start] = [(offset, length) for offset in sorted(random.sample(offsets, round(coverage * len(offsets))))]
    return runs


def receive_digest(source: socket.socket) -> bytes:
    digest, buffer = xxh3_64(), memoryview(bytearray(BLOCK_SIZE))
    with source:
        while count := source.recv_into(buffer):
            digest.update(buffer[:count])
    return digest.digest()


def measure_method(name: str, path: Path, content: bytes, runs: dict[int, list[Segment]]) -> str:
    expected = b"".join(content[offset : offset + length] for ranges in runs.values() for offset, length in ranges)
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
        with socket.create_connection(listener.getsockname()) as sink:
            digest = pool.submit(receive_digest, listener.accept()[0])
            start_time, start_cpu_time = time.monotonic(), time.thread_time()
            METHODS[name](path, runs, sink)
            duration, cpu_time = time.monotonic() - start_time, time.thread_time() - start_cpu_time
        if digest.result() != xxh3_64(expected).digest():
            raise SystemExit(f"{name}: the received bytes differ from the file's")
    return f"{len(expected) / duration / 1e6:.1f} MB/s, {cpu_time / len(expected) * 1e9:.2f} CPU s/GB"


def main() -> None:
    content = os.urandom(RUN_COUNT * RUN_SIZE)
    with tempfile.TemporaryDirectory(prefix="costage-", dir="/dev/shm") as directory:
        disk = HardDisk(Path(directory, "image"), Path(directory, "disk")).attach(2 * len(content))
        try:
            (path := disk.mount_directory / "piece").write_bytes(content)
            for coverage in COVERAGES:
                runs = choose_ranges(coverage)
                for name in METHODS:
                    disk.drop_page_cache()
                    print(f"{coverage:.0%}, {name}: {measure_method(name, path, content, runs)}")
        finally:
            disk.detach()


if __name__ == "__main__":
    main()

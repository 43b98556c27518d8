"""The least that a scan through FUSE costs: a minimal Python server answers from memory, without a cluster.

Usage: python -m benchmarks.scans.roofline. It prints the CPU time of filling the page cache, and the wait of a worker
at 50 MB/s that reads from the filled cache, or sends each read to the server.
"""

import mmap
import multiprocessing
import os
import select
import stat
import tempfile
import time
from collections.abc import Callable

import psutil

from benchmarks.goodput.access import iterate_scan_requests
from costage.access.mount import abi
from costage.access.mount.abi import Feature, Opcode
from costage.access.mount.channel import open_device

FILE_SIZE, WORKER_RATE, COVERAGE = 2**29, 50e6, 0.1
_REQUEST_SIZE = 1 << 18
_MADV_POPULATE_READ = 22
_VALID_TIME = 3600


def _encode_attributes(node_id: int) -> bytes:
    mode = stat.S_IFDIR | 0o755 if node_id == abi.ROOT_NODE_ID else stat.S_IFREG | 0o644
    return abi.ATTRIBUTES.pack(node_id, FILE_SIZE, *[0] * 7, mode, 1, os.getuid(), os.getgid(), mmap.PAGESIZE)


def _serve_requests(device: int, should_poll: bool) -> None:
    """Serve one file under any name. O_DIRECT bypasses the page cache."""
    content, buffer = memoryview(b"x" * FILE_SIZE), bytearray(abi.MAX_TRANSFER_SIZE + mmap.PAGESIZE)
    poller = select.poll()
    poller.register(device, select.POLLIN)
    while True:
        while should_poll and not poller.poll(0):
            pass
        os.readv(device, [buffer])
        opcode, request_id, node_id, _ = abi.IN_HEADER.unpack_from(buffer)
        if opcode == Opcode.READ:
            _, offset, length = abi.TRANSFER_IN.unpack_from(buffer, abi.IN_HEADER.size)
            reply = content[offset : offset + length]
        elif opcode == Opcode.INIT:
            reply = abi.INIT_OUT.pack(
                *abi.VERSION,
                1 << 17,
                Feature.ASYNC_READ | Feature.MAX_PAGES,
                1024,
                1024,
                abi.MAX_TRANSFER_SIZE,
                1,
                256,
                0,
            )
        elif opcode == Opcode.LOOKUP:
            reply = abi.ENTRY_OUT.pack(2, _VALID_TIME, _VALID_TIME, 0) + _encode_attributes(2)
        elif opcode == Opcode.GETATTR:
            reply = abi.ATTR_OUT.pack(_VALID_TIME, 0) + _encode_attributes(node_id)
        elif opcode == Opcode.OPEN:
            is_direct = bool(abi.OPEN_IN.unpack_from(buffer, abi.IN_HEADER.size)[0] & os.O_DIRECT)
            reply = abi.OPEN_OUT.pack(0, abi.FOPEN_KEEP_CACHE | abi.FOPEN_NOFLUSH | abi.FOPEN_DIRECT_IO * is_direct)
        elif opcode in (Opcode.FORGET, Opcode.BATCH_FORGET, Opcode.INTERRUPT):
            continue
        else:
            reply = b""
        os.writev(device, [abi.OUT_HEADER.pack(abi.OUT_HEADER.size + len(reply), 0, request_id), reply])


def _fill_page_cache(descriptor: int, mapping: mmap.mmap | None) -> None:
    for advice in (os.POSIX_FADV_SEQUENTIAL, os.POSIX_FADV_RANDOM):
        os.posix_fadvise(descriptor, 0, 0, advice)
    for start in range(0, FILE_SIZE, batch_size := 8 << 20):
        for offset in range(start, start + batch_size, _REQUEST_SIZE):
            os.posix_fadvise(descriptor, offset, _REQUEST_SIZE, os.POSIX_FADV_WILLNEED)
        if mapping:
            mapping.madvise(_MADV_POPULATE_READ, start, batch_size)
        else:
            os.pread(descriptor, 1, start + batch_size - 1)


def _read_sequentially(descriptor: int) -> None:
    """The kernel's own read-ahead is the only path that may allocate large folios."""
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_SEQUENTIAL)
    with open(os.devnull, "wb") as null:
        os.sendfile(null.fileno(), descriptor, 0, FILE_SIZE)


def _format_cost(server: psutil.Process, function: Callable[[], object]) -> str:
    def read_times() -> tuple[float, float, float]:
        return time.monotonic(), time.process_time(), sum(server.cpu_times()[:2])

    start_times = read_times()
    function()
    wall, own, served = ((end - start) * 1e9 / FILE_SIZE for start, end in zip(start_times, read_times(), strict=True))
    return f"{1 / wall:.1f} GB/s; CPU s/GB: caller {own:.2f}, server {served:.2f}"


def _measure_wait(descriptor: int) -> str:
    wait_time = busy_time = 0.0
    for ranges in iterate_scan_requests("roofline", FILE_SIZE, COVERAGE):
        start_time = time.monotonic()
        parts = [os.pread(descriptor, length, offset) for offset, length in ranges]
        wait_time += time.monotonic() - start_time
        time.sleep(duration := sum(map(len, parts)) / WORKER_RATE)
        busy_time += duration
    return f"waits {wait_time / (wait_time + busy_time):.1%}"


def _measure_designs(path: str, server: psutil.Process, should_poll: bool) -> None:
    with open(path, "rb", buffering=0, opener=lambda name, flags: os.open(name, flags | os.O_DIRECT)) as file:
        print(f"A request for each read, {should_poll=}: {_measure_wait(file.fileno())}")
    if should_poll:
        return
    with open(path, "rb", buffering=0) as file:
        descriptor = file.fileno()

        def drop_pages() -> None:
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)

        print(f"Fill by advice: {_format_cost(server, lambda: _fill_page_cache(descriptor, None))}")
        print(f"  Hits: {_measure_wait(descriptor)}\n  Eviction: {_format_cost(server, drop_pages)}")
        with mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping:
            print(f"The same, mapped: {_format_cost(server, lambda: _fill_page_cache(descriptor, mapping))}")
            print(f"  Unmapping: {_format_cost(server, mapping.close)}")
        print(f"  Hits: {_measure_wait(descriptor)}\n  Eviction: {_format_cost(server, drop_pages)}")
        print(f"Fill by the kernel's read-ahead: {_format_cost(server, lambda: _read_sequentially(descriptor))}")
        print(f"  Hits: {_measure_wait(descriptor)}\n  Eviction: {_format_cost(server, drop_pages)}")


def main() -> None:
    for should_poll in (False, True):
        with tempfile.TemporaryDirectory() as directory, open_device(directory) as device:
            (server := multiprocessing.Process(target=_serve_requests, args=[device, should_poll])).start()
            try:
                for _ in range(3):
                    _measure_designs(f"{directory}/file", psutil.Process(server.pid), should_poll)
            finally:
                server.kill()


if __name__ == "__main__":
    main()

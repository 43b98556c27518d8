"""Small reads of cached files through one gateway, by many clients. Run as `python -m benchmarks.gateway_reads`.

Each client has one HTTPS connection, reads a random range of a file chosen by a Zipf law, and checks its bytes.
"""

import argparse
import asyncio
import importlib
import os
import random
import re
import statistics
import tempfile
import time

import psutil
import uvloop

import costage
from costage.model.config import split_address
from costage.testbed import ArchiveFile, Server, Site, Testbed, Topology
from costage.testbed.interfaces import get_gateway_address
from costage.testbed.tape_content import generate_content, matches_content

FILE_COUNT, FILE_SIZE, READ_SIZE = 20, 20_000_000, 16_000
START_DELAY, WARM_UP_TIME = 4.0, 3.0


def save_outputs(paths):
    for path in paths:
        with costage.open(path, "wb") as file:
            file.write(generate_content(path, 0, FILE_SIZE))


async def run_client(session, paths, start_time, end_time):
    """Return the latency of each read that ends between the two times."""
    address, latencies = get_gateway_address(session.config, "east"), []
    reader, writer = await asyncio.open_connection(*split_address(address), ssl=session.get_ssl_context())
    weights = [1 / rank for rank in range(1, len(paths) + 1)]
    await asyncio.sleep(start_time - WARM_UP_TIME - time.time())
    while (sent_at := time.time()) < end_time:
        (path,), offset = random.choices(paths, weights), random.randrange(FILE_SIZE - READ_SIZE)
        writer.write(
            f"GET {path} HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {session.token}\r\n"
            f"Range: bytes={offset}-{offset + READ_SIZE - 1}\r\n\r\n".encode()
        )
        headers = await reader.readuntil(b"\r\n\r\n")
        assert re.match(rb"HTTP/1.1 206 .*Content-Length: %d\r" % READ_SIZE, headers, re.DOTALL), headers
        assert matches_content(path, offset, await reader.readexactly(READ_SIZE))
        if start_time <= (now := time.time()) < end_time:
            latencies.append(now - sent_at)
    return latencies


def run_clients(client_count, *arguments):
    async def gather_latencies():
        session = costage.Client().session
        results = await asyncio.gather(*(run_client(session, *arguments) for _ in range(client_count)))
        return [latency for latencies in results for latency in latencies]

    return uvloop.run(gather_latencies())


def measure_reads(testbed, paths, client_count, duration):
    process_count = min(client_count, max(len(os.sched_getaffinity(0)) // 4, 1))
    start_time = time.time() + START_DELAY + WARM_UP_TIME
    counts = [len(range(index, client_count, process_count)) for index in range(process_count)]
    calls = [testbed.start_function("east", run_clients, n, paths, start_time, start_time + duration) for n in counts]
    gateway = psutil.Process(testbed.get_process("gateway-east").pid)
    processes, cpu_times = [gateway, *gateway.children()], []
    for sample_time in (start_time, start_time + duration):
        time.sleep(max(sample_time - time.time(), 0))
        cpu_times.append(sum(sum(process.cpu_times()[:2]) for process in processes))
    latencies = [latency for call in calls for latency in call.wait_for_result()]
    percentiles = statistics.quantiles(latencies, n=100)
    return (
        f"median {percentiles[49] * 1e3:.1f} ms, slowest 1% {percentiles[98] * 1e3:.0f} ms, "
        f"{(cpu_times[1] - cpu_times[0]) / len(latencies) * 1e3:.2f} ms of gateway CPU a read, "
        f"{len(processes)} processes of at most {max(each.memory_info().rss for each in processes) / 1e6:.0f} MB, "
        f"{len(latencies) / duration:.0f} reads/s"
    )


def main():
    parser = argparse.ArgumentParser("python -m benchmarks.gateway_reads", description=__doc__)
    parser.add_argument("--clients", type=int, nargs="+", default=[4, 40, 400])
    parser.add_argument("--seconds", type=float, default=10.0)
    options = parser.parse_args()
    servers = (Server(count=5, rate=1250e6),)
    topology = Topology(sites=(Site("archive", servers=servers), Site("east", 1, servers, gateway=True)))
    directories = {"outputs": "/outputs/demo", "archive files": "/data"}
    paths = {name: [f"{each}/{index}" for index in range(FILE_COUNT)] for name, each in directories.items()}
    with tempfile.TemporaryDirectory() as directory, Testbed.start(directory, topology) as testbed:
        testbed.archive_files(ArchiveFile(path, FILE_SIZE) for path in paths["archive files"])
        testbed.run_command("east", ["costage", "stage", "/data", "--wait"], check=True)
        testbed.run_function("east", save_outputs, paths["outputs"])
        for name, count in [("outputs", options.clients[-1]), *(("archive files", each) for each in options.clients)]:
            print(f"{name}, {count} clients: {measure_reads(testbed, paths[name], count, options.seconds)}", flush=True)


if __name__ == "__main__":
    # Other processes import this module's functions by name, which they cannot do from `__main__`.
    importlib.import_module("benchmarks.gateway_reads").main()

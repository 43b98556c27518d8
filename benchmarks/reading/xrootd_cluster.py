"""XRootD data servers with whole files, on the rate-capped hosts of a testbed's block servers."""

import pickle
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from benchmarks.reading.cluster import FaultPlan, Outcome, measure_workers
from benchmarks.reading.worker import Load, Trace
from benchmarks.xrootd import XrootdServer, get_executable
from costage.testbed import Testbed
from costage.testbed.tape_content import generate_content

_REPOSITORY = Path(__file__).parents[2]
_CLIENT_SETTINGS = {
    "PYTHONPATH": f"{_REPOSITORY}:{_REPOSITORY / 'src'}",
    "XRD_STREAMTIMEOUT": "2",
    "XRD_TIMEOUTRESOLUTION": "1",
    "XRD_WORKERTHREADS": "1",
}


@contextmanager
def start_xrootd(
    testbed: Testbed, site: str, sizes: dict[str, int]
) -> Iterator[Callable[[int, Load, FaultPlan], Outcome]]:
    """Yield a function that runs a load on one or two copies. The workers' current files are spread evenly."""
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        Path(directory).chmod(0o755)
        names = [process.name for process in testbed.list_processes("blockserver", site)]
        servers = [XrootdServer(testbed, name, Path(directory, name)) for name in names]
        addresses = {}
        for index, path in enumerate(sorted(sizes)):
            pair = [servers[(index + step) % len(servers)] for step in (0, 11 + index // len(servers))]
            addresses[path] = [server.address for server in pair]
            first_path, second_path = (server.get_local_path(path) for server in pair)
            for local_path in (first_path, second_path):
                local_path.parent.mkdir(parents=True, exist_ok=True)
            first_path.write_bytes(generate_content(path, 0, sizes[path]))
            second_path.hardlink_to(first_path)
        for server in servers:
            server.start()
            stack.callback(server.kill)

        def run_load(copy_count: int, load: Load, faults: FaultPlan) -> Outcome:
            def run_workers(start_time: float) -> list[Trace]:
                arguments = load, {path: pair[:copy_count] for path, pair in addresses.items()}, start_time
                command = [get_executable("python"), "-m", "benchmarks.reading.xrootd_worker"]
                options = {"input": pickle.dumps(arguments), "env": _CLIENT_SETTINGS, "text": False}
                return pickle.loads(testbed.run_command(site, command, check=True, **options).stdout)

            return measure_workers(testbed, load, run_workers, faults)

        yield run_load

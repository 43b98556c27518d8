"""`benchmarks.control.scale` with one host for each site. Give the same options to each step.

topology: print the topology from which to create the deployment.
run: on all hosts at once, empty the data directories, run the site's processes, and print the figures.
"""

import argparse
import asyncio
import contextlib
import itertools
import multiprocessing
import shutil
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import numpy as np
import psutil

from benchmarks.control.catalog_import import get_peak_memory
from benchmarks.control.failover import find_leader_site
from benchmarks.control.scale import clients, emulators
from benchmarks.control.scale.initial_state import SITES, Scale, create_catalog
from benchmarks.control.scale.setup import add_scale_options, build_scale, build_topology, print_durations, seed_state
from costage.model.config import ProcessConfig, format_toml, load_config
from costage.model.errors import UnavailableError
from costage.model.roles import get_roles
from costage.model.units import format_size
from costage.store.etcd.client import build_put, connect_etcd, get_prefix_end
from costage.testbed import wait_until
from costage.testbed.configuration import DirectoryLayout

_START_DELAY = 2.0
_SPAWN_CONTEXT = multiprocessing.get_context("spawn")


class SiteRun(contextlib.ExitStack):
    def __init__(self, config_path: Path, site: str, scale: Scale, log_directory: Path) -> None:
        super().__init__()
        self._config_path, self._site, self._scale, self._log_directory = config_path, site, scale, log_directory
        self._config = config = load_config(config_path)
        own_processes = [each for each in (*config.etcd, *config.agents, *config.brokers) if each.site == site]
        self._services: dict[str, ProcessConfig] = {get_roles(config)[each.name]: each for each in own_processes}
        self._processes: dict[str, subprocess.Popen] = {}
        self._directory = Path(self._services["agent"].data_directory)
        self._barrier_numbers = itertools.count()
        # Supervisors outlive their agent, and end without their job directories.
        self.callback(shutil.rmtree, self._directory / "jobs", ignore_errors=True)
        self.callback(self._kill_services, *self._services)

    def _start_services(self, *roles: str) -> None:
        for role in self._services.keys() & roles:
            name = self._services[role].name
            command = [sys.executable, "-m", "costage", "serve", role, "--config", self._config_path, "--name", name]
            with (self._log_directory / f"{name}.log").open("a") as log_file:
                self._processes[role] = subprocess.Popen(command, stderr=log_file)

    def _kill_services(self, *roles: str) -> None:
        for role in self._processes.keys() & roles:
            self._processes[role].kill()
            self._processes.pop(role).wait()

    def _start_emulator(self, function, *arguments) -> multiprocessing.Process:
        (process := _SPAWN_CONTEXT.Process(target=function, args=arguments)).start()
        self.callback(process.kill)
        return process

    def _run_client(self, function, *arguments):
        return clients.run_client(function, self._config, *arguments)

    def gather_values(self, values: list[float]) -> list[float]:
        """Wait until every site has given its `values`, and return all of them."""
        prefix = b"/benchmark/%d/" % next(self._barrier_numbers)

        async def exchange_values() -> list[float]:
            async with connect_etcd(self._config, self._site) as etcd:
                while True:
                    with contextlib.suppress(UnavailableError):
                        await etcd.transact([], [build_put(prefix + self._site.encode(), msgspec.json.encode(values))])
                        while len(entries := await etcd.scan(prefix, get_prefix_end(prefix))) < len(SITES):
                            await asyncio.sleep(_START_DELAY / 4)
                        return [value for entry in entries for value in msgspec.json.decode(entry.value)]

        return asyncio.run(exchange_values())

    def _start_phase(self) -> float:
        """Return at the same moment on all hosts, with its monotonic time."""
        delay = max(self.gather_values([time.time()])) + _START_DELAY - time.time()
        time.sleep(max(delay, 0))
        return time.monotonic() + min(delay, 0)

    def load_state(self, catalog: Path, output_count: int) -> None:
        for role, service in self._services.items():
            shutil.rmtree(service.data_directory, ignore_errors=True)
            if role != "etcd":
                shutil.copytree(catalog / "segments", Path(service.data_directory, "store/segments"))
                for path in catalog.glob("catalog-*.sqlite"):
                    Path(service.data_directory, "store", path.name).symlink_to(path.absolute())
        self._start_services("etcd")
        self._start_phase()
        segment_directory = self._directory / "store/segments" if self._site == SITES[0] else None
        arguments = self._config, self._scale, catalog, output_count, self._directory, [self._site], segment_directory
        (seeding := self._start_emulator(seed_state, *arguments)).join()
        assert seeding.exitcode == 0
        inventory_path = self._directory / f"{self._site}.inventory"
        servers = self._start_emulator(emulators.emulate_servers, self._config, inventory_path)
        wait_until(lambda: inventory_path.with_suffix(".ready").exists() or not servers.is_alive(), timeout=300)
        assert servers.is_alive()
        if self._site == SITES[0]:
            self._start_emulator(emulators.emulate_movers, self._config)

    def _time_admission(self, started_at: float) -> list[float]:
        return [self._run_client(clients.time_admissions, self._scale, self._site, 1)[0][1] - started_at]

    def measure_cold_start(self, description: str, *roles: str) -> None:
        self._start_phase()
        self._kill_services(*roles)
        time.sleep(_START_DELAY)
        started_at = time.monotonic()
        self._start_services(*roles)
        duration = max(self.gather_values(self._time_admission(started_at)))
        print(f"cold start {description}, until a job runs at every site: {duration:.1f} s", flush=True)

    def start_workers(self) -> None:
        path, started_at = self._directory / "lookups", self._start_phase()
        workers = self._start_emulator(
            clients.run_client, clients.run_workers, self._config, self._scale, self._site, path
        )
        self.callback(lambda: workers.is_alive() or sys.exit("an emulated worker failed"))
        durations = self._run_client(clients.time_lookups, self._scale, self._site, path)
        duration = max(self.gather_values([time.monotonic() - started_at]))
        print(f"start of {len(SITES) * self._scale.site_job_count} jobs: {duration:.1f} s")
        print_durations("lookup of a share by another process meanwhile", self.gather_values(durations))

    def submit_burst(self) -> list[float]:
        self._start_phase()
        is_client = self._site == SITES[-1]
        durations = self.gather_values(self._run_client(clients.submit_burst, self._scale) if is_client else [])
        print_durations("acknowledgement of a submission in the burst", durations)
        return durations

    def measure_steady_state(self, duration: float) -> None:
        processes = {role: psutil.Process(process.pid) for role, process in self._processes.items()}
        for process in processes.values():
            process.cpu_percent()
        is_client = self._site == find_leader_site(self._config)
        durations = self._run_client(clients.time_status_requests, self._site, duration) if is_client else []
        print_durations("broker request while planning", self.gather_values(durations))
        for role in ("broker", "agent", "etcd"):
            members = [processes[role]] if role in processes else []
            load = max(self.gather_values([each.cpu_percent() for each in members]))
            memory = max(self.gather_values([get_peak_memory(each.pid) for each in members]))
            print(f"busiest {role}: {load:.0f}% of a core, peak memory {format_size(memory)}", flush=True)

    def measure_admissions(self, description: str, backlog_count: int = 0) -> None:
        if is_client := self._site == SITES[-1]:
            self._run_client(clients.submit_backlog, self._scale, self._site, backlog_count)
        intervals = self._run_client(clients.time_admissions, self._scale, self._site, 10) if is_client else []
        durations = self.gather_values([end - start for start, end in intervals])
        print_durations(f"submission to running, {description}", durations)

    def measure_failover(self) -> None:
        roles = ["broker"] if self._site == find_leader_site(self._config) else []
        started_at = self._start_phase()
        self._kill_services(*roles)
        (duration,) = self.gather_values(self._time_admission(started_at) if self._site == SITES[-1] else [])
        print(f"failover, until a new job runs: {duration:.2f} s", flush=True)
        self._start_services(*roles)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", choices=["topology", "run"])
    parser.add_argument("directory", type=Path, nargs="?", help="the deployment")
    parser.add_argument("--site", choices=SITES, help="of this host")
    parser.add_argument("--log-directory", type=Path, default=Path())
    add_scale_options(parser)
    arguments = parser.parse_args()
    scale = build_scale(arguments)
    if arguments.step == "topology":
        return print(format_toml(build_topology(scale)))
    if not (arguments.directory and arguments.site and arguments.catalog):
        parser.error("run needs the directory, --site and --catalog")
    if not arguments.catalog.exists():
        create_catalog(arguments.catalog, scale.file_count)
    with SiteRun(DirectoryLayout(arguments.directory).config, arguments.site, scale, arguments.log_directory) as run:
        run.load_state(arguments.catalog, arguments.outputs)
        run.measure_cold_start("of brokers and agents, with no state on their disks", "broker", "agent")
        if not arguments.no_restart:
            time.sleep(arguments.duration)
            run.measure_cold_start("of etcd, brokers and agents", "etcd", "broker", "agent")
        run.start_workers()
        durations = run.submit_burst()
        run.measure_steady_state(arguments.duration)
        run.measure_admissions("behind the full queue")
        for _ in range(arguments.failovers):
            run.measure_failover()
            time.sleep(arguments.duration)
        if arguments.backlog:
            run.measure_admissions(f"behind {arguments.backlog} more jobs of one user", arguments.backlog)
    print(f"p99 acknowledgement of {len(durations)} submissions: {np.percentile(durations, 99):.3f} s")


if __name__ == "__main__":
    main()

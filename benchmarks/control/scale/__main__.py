"""Measure the control plane at a fraction of the design target, and print the p99 of a burst's submissions last."""

import argparse
import contextlib
import pickle
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np
import psutil

from benchmarks.control.catalog_import import get_peak_memory
from benchmarks.control.failover import find_leader_site
from benchmarks.control.scale import clients, emulators
from benchmarks.control.scale.initial_state import SITES, Scale, create_catalog
from benchmarks.control.scale.setup import add_scale_options, build_scale, build_topology, print_durations, seed_state
from costage.model import records
from costage.model.units import format_size
from costage.protocol.api.admin_api import GetClusterStatus
from costage.testbed import Testbed, wait_until


class ScaleRun:
    def __init__(self, testbed: Testbed, scale: Scale) -> None:
        self._testbed, self._scale, self._config = testbed, scale, testbed.config
        self._control_names = [process.name for process in (*self._config.agents, *self._config.brokers)]
        self._background_calls = []

    def _start_client(self, site: str, function, *arguments):
        return self._testbed.start_function(site, clients.run_client, function, self._config, *arguments)

    def _run_client(self, site: str, function, *arguments):
        return self._start_client(site, function, *arguments).wait_for_result(900)

    def _check_emulators(self) -> bool:
        for call in self._background_calls:
            assert call.is_running(), call.wait_for_result()
        return True

    def _find_leader_site(self) -> str:
        return self._testbed.run_function(SITES[0], find_leader_site, self._config)

    def _read_cpu_times(self) -> Counter[str]:
        times = Counter()
        for role, pid in [(each.role, each.pid) for each in self._testbed.list_processes() if each.pid]:
            times[role] += sum(psutil.Process(pid).cpu_times()[:2])
        for call in self._background_calls:
            times["emulators"] += sum(psutil.Process(call.process.pid).cpu_times()[:2])
        times["idle"] = psutil.cpu_times().idle
        return times

    @contextlib.contextmanager
    def print_cpu_use(self):
        started_at, times = time.monotonic(), self._read_cpu_times()
        yield
        duration, times = time.monotonic() - started_at, self._read_cpu_times() - times
        print("  cores:", ", ".join(f"{role} {used / duration:.1f}" for role, used in times.items()), flush=True)

    def load_state(self, catalog: Path, output_count: int) -> None:
        testbed = self._testbed
        for process in testbed.list_processes():
            if process.role != "etcd":
                testbed.faults.erase_disk(process.name)
            if process.name in self._control_names:
                # One catalog file serves all processes, since none of them adds a segment during the run.
                Path(process.data_directory, "store").mkdir()
                for path in (catalog / "segments", *catalog.glob("*catalog-*.sqlite")):
                    Path(process.data_directory, "store", path.name).symlink_to(path.absolute())
        arguments = self._config, self._scale, catalog, output_count, testbed.directory, SITES, catalog / "segments"
        testbed.run_function(SITES[0], seed_state, *arguments)
        for site in SITES:
            inventory_path = testbed.directory / f"{site}.inventory"
            self._background_calls.append(
                testbed.start_function(site, emulators.emulate_servers, self._config, inventory_path)
            )
        self._background_calls.append(testbed.start_function(SITES[0], emulators.emulate_movers, self._config))

    def measure_cold_start(self, description: str, names: list[str]) -> None:
        for name in [*names, *self._control_names]:
            self._testbed.faults.kill_process(name)
        calls = [self._start_client(site, clients.time_admissions, self._scale, site, 1) for site in SITES]
        time.sleep(3)
        started_at = time.monotonic()
        for name in [*names, *self._control_names]:
            self._testbed.faults.restart_process(name)
        duration = max(call.wait_for_result(900)[0][1] for call in calls) - started_at
        print(f"cold start {description}, until a job runs at every site: {duration:.1f} s", flush=True)

    def measure_admissions(self, description: str) -> None:
        intervals = self._run_client(SITES[-1], clients.time_admissions, self._scale, SITES[-1], 10)
        print_durations(f"submission to running, {description}", [end - start for start, end in intervals])

    def start_workers(self) -> None:
        paths, started_at = [self._testbed.directory / f"{site}.lookups" for site in SITES], time.monotonic()
        observer = self._start_client(SITES[-1], clients.time_lookups, self._scale, SITES[-1], paths[-1])
        for site, path in zip(SITES, paths, strict=True):
            self._background_calls.append(self._start_client(site, clients.run_workers, self._scale, site, path))
        wait_until(lambda: self._check_emulators() and all(map(Path.exists, paths)), timeout=900)
        print(f"start of {len(SITES) * self._scale.site_job_count} jobs: {time.monotonic() - started_at:.1f} s")
        print_durations("lookup of a share by another process meanwhile", observer.wait_for_result(60))
        print_durations(
            "connection and lookup by an emulated worker",
            [each for path in paths for each in pickle.loads(path.read_bytes())],
        )

    def submit_burst(self) -> list[float]:
        durations = self._run_client(SITES[-1], clients.submit_burst, self._scale)
        print_durations("acknowledgement of a submission in the burst", durations)
        return durations

    def measure_backlog(self, count: int) -> None:
        self._run_client(SITES[-1], clients.submit_backlog, self._scale, SITES[-1], count)
        self.measure_admissions(f"behind {count} more jobs of one user")

    def measure_steady_state(self, duration: float) -> None:
        site = self._find_leader_site()
        processes = {each: psutil.Process(each.pid) for each in self._testbed.list_processes() if each.pid}
        for process in processes.values():
            process.cpu_percent()
        print_durations(
            "broker request while planning", self._run_client(site, clients.time_status_requests, site, duration)
        )
        for role in ("broker", "agent", "etcd"):
            members = [process for status, process in processes.items() if status.role == role]
            memory, load = (
                max(get_peak_memory(each.pid) for each in members),
                max(each.cpu_percent() for each in members),
            )
            print(f"busiest {role}: {load:.0f}% of a core, peak memory {format_size(memory)}")
        status = self._testbed.call_agent(site, GetClusterStatus())
        assert all(server.state is records.ServerState.UP for server in status.servers if server.disk_id)
        print("jobs:", ", ".join(f"{count} {state}" for state, count in status.job_counts.items()))
        database = Path(self._config.etcd[0].data_directory, "member/snap/db")
        print(f"etcd database: {format_size(database.stat().st_size)}", flush=True)

    def measure_failover(self) -> None:
        name = f"broker-{self._find_leader_site()}"
        started_at = time.monotonic()
        self._testbed.faults.kill_process(name)
        ((_, admitted_at),) = self._run_client(SITES[-1], clients.time_admissions, self._scale, SITES[-1], 1)
        print(f"failover, until a new job runs: {admitted_at - started_at:.2f} s", flush=True)
        self._testbed.faults.restart_process(name)
        self._check_emulators()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_scale_options(parser)
    arguments = parser.parse_args()
    scale = build_scale(arguments)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        if not (catalog := arguments.catalog or directory / "catalog").exists():
            create_catalog(catalog, scale.file_count)
        testbed = stack.enter_context(Testbed.start(directory / "testbed", build_topology(scale)))
        run = ScaleRun(testbed, scale)
        run.load_state(catalog, arguments.outputs)
        run.measure_cold_start("of brokers and agents, with no state on their disks", [])
        run.measure_admissions("idle")
        if not arguments.no_restart:
            time.sleep(arguments.duration)
            run.measure_cold_start("of etcd, brokers and agents", [member.name for member in testbed.config.etcd])
        with run.print_cpu_use():
            run.start_workers()
        with run.print_cpu_use():
            durations = run.submit_burst()
        with run.print_cpu_use():
            run.measure_steady_state(arguments.duration)
        run.measure_admissions("behind the full queue")
        for _ in range(arguments.failovers):
            run.measure_failover()
            time.sleep(arguments.duration)
        if arguments.backlog:
            run.measure_backlog(arguments.backlog)
    print(f"p99 acknowledgement of {len(durations)} submissions: {np.percentile(durations, 99):.3f} s")


if __name__ == "__main__":
    main()

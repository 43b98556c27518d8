"""One host's part of a run: its services, its client, its disk observer, and its share of the fault schedule."""

import functools
import math
import os
import resource
import shutil
import signal
import subprocess
import sys
import threading
import time
from contextlib import nullcontext
from pathlib import Path

import psutil

from benchmarks.hosts.deployment import archive_files, configure_client, open_tape
from costage.model.linux import become_subreaper
from costage.store import disk_marker
from costage.testbed import cleanup, corruption
from costage.testbed.configuration import DirectoryLayout
from costage.testbed.readiness import wait_for_cluster
from tests.history.disk_observer import DiskObserver
from tests.history.fault_schedule import build_schedule, run_schedule
from tests.history.final_faults import BACKUP_NAME, create_backup
from tests.history.hosts.piece_logs import record_logged_blocks
from tests.history.hosts.probes import record_power_loss, run_probes
from tests.history.interfaces import COSTAGE_COMMAND
from tests.history.patches.disk_errors import set_disk_error
from tests.history.record import Recorder, finish_operations
from tests.history.scenario import CORRUPT_PATH, USER
from tests.history.testbed_run import list_archive_files

LOCAL_KINDS = (
    "kill",
    "pause",
    "erase",
    "rollback",
    "full-disk",
    "fail-disk",
    "corrupt-disk",
    "fail-drive",
    "corrupt-tape",
    "destroy",
)
FAULT_INTERVAL = 10.0
MIN_SETUP_TIME = 15.0


def run_admin(deployment, *arguments):
    environment = os.environ | {"BEARER_TOKEN_FILE": str(DirectoryLayout(deployment).tokens / "admin")}
    return subprocess.run([*COSTAGE_COMMAND, "admin", *arguments], env=environment, capture_output=True, text=True)


def remove_markers(data_directory):
    """A reboot clears shared memory, which a power loss of only the disk and the processes does not."""
    for directory in (data_directory, data_directory / "store", data_directory / "log-archive"):
        disk_marker.remove_marker(directory)


class HostRun:
    def __init__(self, deployment, scenario, host, history_directory):
        self._deployment = deployment
        self._scenario = scenario
        self._host = host
        self._directory = history_directory
        self._names = scenario.list_host_processes(host)
        self._roles = {scenario.processes[name]["role"] for name in self._names}
        self._site = scenario.processes[self._names[0]]["site"]
        self._config = configure_client(deployment, self._site, USER)
        self._recorder = Recorder(history_directory, f"driver-{host}")
        self._services = {}

    def _start_process(self, log_name, *command):
        with (self._directory / "logs" / f"{log_name}.log").open("ab") as log:
            return subprocess.Popen(command, stdout=log, stderr=log)

    def _start_service(self, name):
        arguments = self._scenario.processes[name]["role"], "--name", name
        self._services[name] = self._start_process(name, *COSTAGE_COMMAND, "serve", *arguments)

    def _start_client(self):
        if "agent" in self._roles:
            command = sys.executable, "-m", "tests.history.client", "load", self._directory
            self._start_process(f"client-{self._site}", *command)

    def _kill_service(self, name):
        if service := self._services.pop(name, None):
            service.kill()
            service.wait()

    def _get_directories(self, name):
        """Return the data directory, and that of its snapshot or its intact pieces."""
        data_directory = Path(self._scenario.processes[name]["data_directory"])
        return data_directory, self._directory.with_name(f"{self._directory.name}-backups") / name

    def _is_local(self, fault):
        return "mover" in self._roles if fault.fault == "corrupt-tape" else bool({*fault.targets} & {*self._names})

    def snapshot_disks(self, fault):
        for name in {*fault.targets} & {*self._names}:
            self._snapshot_disk(name)

    def _snapshot_disk(self, name):
        data_directory, backup = self._get_directories(name)
        shutil.rmtree(backup, ignore_errors=True)
        backup.mkdir(parents=True)
        self._services[name].send_signal(signal.SIGSTOP)
        # Workers still create and remove files below an agent's directory, so `cp` may report some as missing.
        subprocess.run(["cp", "-a", "--one-file-system", data_directory, backup / "snapshot"])
        self._services[name].send_signal(signal.SIGCONT)

    def _set_process_fault(self, fault, name, is_active):
        data_directory, backup = self._get_directories(name)
        match fault.fault, is_active:
            case "pause", _:
                self._services[name].send_signal(signal.SIGSTOP if is_active else signal.SIGCONT)
            case "full-disk", _:
                limits = 0 if is_active else resource.RLIM_INFINITY, resource.RLIM_INFINITY
                resource.prlimit(self._services[name].pid, resource.RLIMIT_FSIZE, limits)
            case "fail-disk", _:
                set_disk_error(name, data_directory, fault.arguments[0] if is_active else None)
            case "fail-drive", _:
                mode = "stalled" if "--stalled" in fault.arguments else "failed"
                open_tape(self._config).set_drive_fault(name.replace("mover", "drive"), mode, is_active)
            case "corrupt-disk", True:
                corruption.corrupt_pieces(data_directory, backup / "intact", fault.arguments[1].partition("=")[2], None)
            case "corrupt-disk", False:
                corruption.restore_pieces(data_directory, backup / "intact")
            case _, False:
                self._start_service(name)
            case kind, True:
                self._kill_service(name)
                if kind != "kill" and data_directory.exists():  # A starting service may not have created it.
                    cleanup.detach_mounts(data_directory)
                    shutil.rmtree(data_directory)
                if kind == "rollback" and (backup / "snapshot").exists():
                    subprocess.run(["cp", "-a", backup / "snapshot", data_directory], check=True)
                    # An old disk is durable: a later power loss must not truncate its files.
                    subprocess.run(["sync", "--file-system", data_directory], check=True)

    def _set_fault(self, fault, is_active):
        if fault.fault == "corrupt-tape":
            read_count = int(fault.arguments[1].partition("=")[2]) if is_active else 0
            open_tape(self._config).corrupt_file(fault.arguments[0], read_count)
        for name in {*fault.targets} & {*self._names}:
            self._set_process_fault(fault, name, is_active)

    def apply_fault(self, fault):
        if fault.fault == "destroy":
            self._services.clear()
            cleanup.kill_processes(lambda: psutil.Process().children(recursive=True))
        self._set_fault(fault, True)

    def undo_fault(self, fault):
        self._set_fault(fault, False)
        if fault.fault == "destroy":
            self._start_client()

    def _restart_exited_services(self):
        for name, service in list(self._services.items()):
            if service.poll() is not None and self._services.get(name) is service:
                self._recorder.record_event("service_exit", name=name)
                self._start_service(name)

    def _create_archive(self):
        configure_client(self._deployment, self._site, "admin")
        wait_for_cluster(self._deployment / "costage.toml", 120)
        archive_files(self._deployment, list_archive_files(self._scenario))
        open_tape(self._config).corrupt_file(CORRUPT_PATH, math.inf)
        (self._directory / "logs" / "tape.jsonl").symlink_to(open_tape(self._config).log_path)
        configure_client(self._deployment, self._site, USER)

    def _end_interrupted_faults(self, schedule):
        """The restart after a power loss ends every fault of this host, except those that are kept in files."""
        for fault in schedule:
            if fault.fault in ("fail-drive", "corrupt-tape", "fail-disk"):
                self.undo_fault(fault)
        finish_operations(self._directory, f"driver-{self._host}-")

    def run_until_killed(self):
        scenario, heartbeat_path = self._scenario, self._directory / f"{self._host}.heartbeat"
        if not heartbeat_path.exists() and scenario.start < time.time() + MIN_SETUP_TIME:
            raise SystemExit(f"--start must be at least {MIN_SETUP_TIME:g} s away, to create the archive first")
        become_subreaper()  # Jobs outlive their agent, and must still be found when the site is destroyed.
        servers = {name: scenario.processes[name] for name in self._names if name.startswith("server-")}
        record_logged_blocks(servers, self._recorder)
        for name in self._names:
            remove_markers(self._get_directories(name)[0])
            self._start_service(name)
        schedule = list(filter(self._is_local, build_schedule(scenario, FAULT_INTERVAL, LOCAL_KINDS)))
        if heartbeat_path.exists():
            self._end_interrupted_faults(schedule)
            record_power_loss(scenario, self._host, self._recorder, heartbeat_path.stat().st_mtime)
        elif "mover" in self._roles:
            self._create_archive()
        schedule = [fault for fault in schedule if scenario.start + fault.offset > time.time() + 2]
        threading.Thread(target=run_probes, args=(scenario, self._host, self._recorder, heartbeat_path)).start()
        threading.Thread(target=run_schedule, args=(scenario, schedule, self._recorder, self)).start()
        if "mover" in self._roles and not (self._directory / BACKUP_NAME).exists():
            arguments = scenario, self._directory, functools.partial(run_admin, self._deployment)
            threading.Thread(target=create_backup, args=arguments).start()
        with DiskObserver(Recorder(self._directory, "observer"), servers) if servers else nullcontext():
            self._start_client()
            while True:
                time.sleep(1)
                self._restart_exited_services()

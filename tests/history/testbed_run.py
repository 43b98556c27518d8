"""Records a history on a testbed."""

import math
import os
import shutil
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Testbed, Topology, wait_until
from tests.history import final_faults
from tests.history.checks.durability import LEASE_LIFETIME, check_final_disks
from tests.history.checks.history import History
from tests.history.content import get_size
from tests.history.disk_observer import DiskObserver
from tests.history.fault_schedule import ADMIN_OPERATIONS, Fault, get_added_server, run_periods
from tests.history.interfaces import COSTAGE_COMMAND, run_costage
from tests.history.patches import disk_errors
from tests.history.record import Recorder
from tests.history.scenario import CORRUPT_PATH, DEFAULT_FILE_SIZE, Scenario, compute_link_rate

REPOSITORY = Path(__file__).parents[2]
LOAD_BACKUP_NAME = "load-backup.zip"
RECOVERY_TIMEOUT = 120.0
"""The time that each step after the last fault may take."""


def configure_environment(history_directory, patch_names=()):
    """Movers import the content function, clients and workers this package, and every process the patches."""
    os.environ["PYTHONPATH"] = os.pathsep.join(map(str, [REPOSITORY, Path(__file__).with_name("patches")]))
    os.environ["HISTORY_PATCHES"] = " ".join(["disk-errors", *patch_names])
    os.environ[disk_errors.DIRECTORY_VARIABLE] = str(history_directory)
    os.environ["OPENBLAS_NUM_THREADS"] = "1"


def build_topology(has_gateways, disks_per_host, file_size, has_hard_disks=False):
    """The caches fill within minutes, and a degraded link carries less than one worker's rate."""
    capacity = (150 * 10**6 + 2 * max(0, file_size - DEFAULT_FILE_SIZE)) // disks_per_host
    link_rate = compute_link_rate(file_size)
    rate = 0.75 * link_rate / disks_per_host
    servers = (Server(4 * disks_per_host, capacity, rate, disks_per_host, hard_disk=has_hard_disks),)
    slots = {"archive": 0, "east": 5, "west": 5}
    return Topology(
        sites=tuple(Site(name, count, servers, gateway=has_gateways) for name, count in slots.items()),
        default_link=LinkConditions(round_trip=0.03, rate=link_rate),
        tape=Tape(rate=link_rate / 2, mount_time=1.0, seek_time=0.1),
        recall_window=90.0,
        server_lost_timeout=30.0,
        upload_timeout=20.0,
        grace_period=3.0,
        hard_disk_roles=("etcd", "broker", "agent", "mover") * has_hard_disks,
        config_overrides={"output_quota": "1TB"},  # The only user may fill the output space.
    )


def build_scenario(topology, config, **settings):
    members = {"etcd": config.etcd, "broker": config.brokers, "agent": config.agents}
    members |= {"blockserver": config.servers, "mover": config.movers, "gateway": config.gateways}
    processes = {
        each.name: {"role": role, "site": each.site, "address": each.address, "data_directory": each.data_directory}
        for role in members
        for each in members[role]
    }
    return Scenario(
        processes=processes,
        slots={site.name: site.slots for site in topology.sites},
        recall_window=topology.recall_window,
        server_lost_timeout=topology.server_lost_timeout,
        round_trip=topology.default_link.round_trip,
        **settings,
    )


def list_archive_files(scenario):
    return [
        ArchiveFile(path, get_size(path), f"T{index % 5}", content="tests.history.content:generate_content")
        for index, dataset in enumerate(scenario.list_datasets())
        for path in scenario.list_files(dataset)
    ]


class TestbedRun:
    __test__ = False

    def __init__(self, testbed, scenario, history_directory):
        self._testbed = testbed
        self._scenario = scenario
        self._directory = history_directory
        self._recorder = Recorder(history_directory, "driver")
        self._clients = []

    def _run_fault_command(self, *arguments):
        run_costage("testbed", "--directory", self._testbed.directory, "fault", *arguments)

    def snapshot_disks(self, fault):
        self._run_fault_command("snapshot", *fault.targets)

    def _run_admin(self, *arguments):
        return self._testbed.run_command("archive", [*COSTAGE_COMMAND, "admin", *arguments], user="admin")

    def _set_fault(self, fault, is_active):
        if fault.fault != "fail-disk":
            self._run_fault_command(fault.fault, *fault.arguments, *["--undo"] * (not is_active))
            return
        for name in fault.targets:
            data_directory = self._scenario.processes[name]["data_directory"]
            disk_errors.set_disk_error(name, data_directory, fault.arguments[0] if is_active else None)

    def _retry_admin(self, *arguments):
        """Repeat a command that a concurrent fault fails, as its operator would."""
        deadline = time.monotonic() + RECOVERY_TIMEOUT
        while (result := self._run_admin(*arguments)).returncode:
            if time.monotonic() > deadline or "Traceback" in result.stderr:
                raise RuntimeError(result.stderr[-1000:])
            self._recorder.record_event("admin_retry", command=arguments[0], message=result.stderr[-1000:])
            time.sleep(1)

    def _drain_server(self, name, timeout):
        """Erase the disk as soon as the drain calls that safe. No check accepts this as the cause of a loss."""
        deadline = time.monotonic() + timeout
        while (remaining := math.floor(deadline - time.monotonic())) > 0:
            if self._run_admin("drain", name, f"--timeout={min(remaining, 20)}s").returncode == 0:
                self._recorder.record_event("drained", name=name)
                self._run_fault_command("erase", name)
                self._run_fault_command("erase", name, "--undo")
                break
        self._retry_admin("resume", name)

    def _erase_control_state(self):
        names = [name for role in ("broker", "etcd", "agent") for name in self._scenario.list_processes(role)]
        with self._recorder.record_operation("fault", **vars(fault := Fault("erase", names, names))):
            self._run_fault_command("kill", *names)
            self._set_fault(fault, True)
            self._set_fault(fault, False)

    def _discard_interrupted_uploads(self):
        """An acknowledged output among them would be missing from the audits."""
        self._retry_admin("salvage")
        self._testbed.run_command("archive", [*COSTAGE_COMMAND, "rm", "-r", "/outputs/demo/recovered"])

    def apply_fault(self, fault):
        match fault.fault:
            case "backup":
                self._retry_admin("backup", self._directory / LOAD_BACKUP_NAME)
            case "restore":
                if fault.arguments:
                    self._erase_control_state()
                self._retry_admin("restore", "--force", self._directory / LOAD_BACKUP_NAME)
                if fault.arguments:
                    self._discard_interrupted_uploads()
            case "drain":
                self._drain_server(fault.arguments[0], fault.duration)
            case _:
                self._set_fault(fault, True)

    def undo_fault(self, fault):
        if fault.fault not in ("backup", *ADMIN_OPERATIONS):
            self._set_fault(fault, False)
        if fault.fault == "destroy":
            self._start_client(fault.arguments[0], "load")
        self._restart_exited_processes()

    def postpone_load_end(self, delay):
        self._scenario.delay = max(self._scenario.delay, delay)
        self._scenario.save(self._directory)

    def _restart_exited_processes(self):
        for process in self._testbed.list_processes():
            if process.state == "exited":
                self._recorder.record_event("service_exit", name=process.name)
                self._testbed.faults.restart_process(process.name)

    def _start_client(self, site, phase):
        prefix = [*COSTAGE_COMMAND, "testbed", "--directory", self._testbed.directory, "exec", "--site", site, "--"]
        command = [*prefix, COSTAGE_COMMAND[0], "-m", "tests.history.client", phase, self._directory]
        environment = os.environ | {"TMPDIR": str(self._testbed.directory / "tmp")}
        with (self._testbed.directory / "logs" / f"client-{site}.log").open("ab") as log:
            self._clients.append(subprocess.Popen(command, stdout=log, stderr=log, cwd=REPOSITORY, env=environment))

    def _wait_for_clients(self):
        """Return whether all clients ended in time. The checks report the operations of those that did not."""
        deadline = time.monotonic() + RECOVERY_TIMEOUT
        for client in self._clients:
            with suppress(subprocess.TimeoutExpired):
                client.wait(max(0, deadline - time.monotonic()))
            client.terminate()
        return time.monotonic() < deadline

    def _run_clients(self, sites, phase):
        for site in sites:
            self._start_client(site, phase)
        return self._wait_for_clients()

    def _wait_for_disks(self, failed_servers=()):
        deadline = time.monotonic() + RECOVERY_TIMEOUT
        while True:
            self._recorder.record_event("disk_audit", failed_servers=failed_servers)
            rules = {violation.rule for violation in check_final_disks(History.load(self._directory))}
            # A reader that turns to another agent leaves its lease at the first one.
            may_be_leased = rules == {"not_collected"} and time.time() < self._scenario.end + LEASE_LIFETIME + 20
            if not rules or (time.monotonic() > deadline and not may_be_leased):
                return
            time.sleep(3)

    def _restore_backup(self, site):
        """All control state is lost, and servers at every site return late. Every name must then be as it was."""
        scenario = self._scenario
        names = [name for each in scenario.slots for name in final_faults.list_critical_servers(scenario, each)]
        with self._recorder.record_operation("fault", **vars(Fault("restore", [], list(scenario.processes)))):
            self.apply_fault(outage := Fault("kill", names, names))
            try:
                self._erase_control_state()
                wait_until(lambda: final_faults.has_asked_servers(self._run_admin), RECOVERY_TIMEOUT)
                # This fails if the recovery awaits those servers.
                self._run_admin("restore", "--force", self._directory / final_faults.BACKUP_NAME)
            finally:
                self.undo_fault(outage)
            self._retry_admin("restore", "--force", self._directory / final_faults.BACKUP_NAME)
            self._discard_interrupted_uploads()
            wait_until(lambda: final_faults.has_search_ended(self._run_admin), RECOVERY_TIMEOUT)
        self._start_client(site, "audit_archive")
        self._run_clients([site], "audit_files")

    def _run_final_faults(self, names, site):
        for name in names:
            if name == "restore":
                self._restore_backup(site)
                continue
            fault = final_faults.build_disk_failure(self._scenario, site, name)
            self._recorder.record_event("fault", end=math.inf, **vars(fault))
            self.apply_fault(fault)
            self._wait_for_disks(fault.targets)

    def _audit_cluster(self, final_fault_names):
        """Check the recovered cluster, then destroy a site for good and read every output again."""
        sites = list(self._scenario.slots)
        lost_site = sites.pop(self._scenario.seed % len(sites))
        if not (
            self._run_clients(self._scenario.slots, "audit_jobs") and self._run_clients([lost_site], "audit_files")
        ):
            return
        self._wait_for_disks()
        self._run_final_faults(final_fault_names, sites[-1])
        self._restart_exited_processes()
        fault = Fault("destroy", [lost_site], self._scenario.list_processes(site=lost_site))
        with self._recorder.record_operation("fault", **vars(fault)):
            self.apply_fault(fault)
            self._run_clients(sites[:1], "audit_files")

    def record_history(self, schedule, should_audit, final_fault_names):
        scenario = self._scenario
        self._testbed.archive_files(list_archive_files(scenario))
        self._run_fault_command("corrupt-tape", CORRUPT_PATH)
        servers = {name: scenario.processes[name] for name in scenario.list_processes("blockserver")}
        for site in scenario.slots:
            name = get_added_server(scenario, site)
            servers[name] = {"site": site, "data_directory": self._testbed.directory / "data" / name}
        scenario.start, scenario.has_pending_faults = time.time() + 2, True
        scenario.save(self._directory)
        if "restore" in final_fault_names:
            arguments = scenario, self._directory, self._run_admin
            threading.Thread(target=final_faults.create_backup, args=arguments, daemon=True).start()
        with DiskObserver(Recorder(self._directory, "observer"), servers):
            for site in scenario.slots:
                self._start_client(site, "load")
            run_periods(scenario, schedule, self._recorder, self)
            scenario.has_pending_faults = False
            self.postpone_load_end(time.time() - scenario.start - scenario.duration)
            time.sleep(max(0, scenario.end - time.time()))
            has_recovered = self._wait_for_clients()
            if has_recovered and should_audit:
                self._audit_cluster(final_fault_names)
            elif has_recovered:
                self._run_clients(["archive"], "audit_files")
            self._restart_exited_processes()


def run_on_testbed(
    directory,
    create_schedule,
    patch_names=(),
    should_audit=True,
    final_fault_names=(),
    disks_per_host=1,
    has_hard_disks=False,
    **settings,
):
    """Return the history, which is also saved in `directory` with the services' logs."""
    history_directory = directory / "history"
    history_directory.mkdir(parents=True)
    configure_environment(history_directory, patch_names)
    file_size = settings.get("file_size", DEFAULT_FILE_SIZE)
    has_gateways = bool({"https", "xroot"} & {*settings["interfaces"]})
    topology = build_topology(has_gateways, disks_per_host, file_size, has_hard_disks)
    with Testbed.start(directory / "testbed", topology) as testbed:
        # The testbed removes the mounts below its directory that killed clients and jobs leave.
        (testbed.directory / "tmp").mkdir()
        scenario = build_scenario(topology, testbed.config, **settings)
        run = TestbedRun(testbed, scenario, history_directory)
        run.record_history(create_schedule(scenario), should_audit, final_fault_names)
        tape_log = testbed.get_status().tape_log
    shutil.move(testbed.directory / "logs", history_directory / "logs")
    shutil.move(tape_log, history_directory / "logs" / "tape.jsonl")
    shutil.rmtree(testbed.directory)
    return History.load(history_directory)

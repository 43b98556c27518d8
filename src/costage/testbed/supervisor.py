"""The process that owns a testbed: it builds the network, forks the services, applies faults and cleans up.

It has one thread and imports the services once, so each of them starts in milliseconds and shares those pages.
"""

import gc
import importlib
import os
import pwd
import resource
import runpy
import signal
import sys
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import psutil

from costage.model.config import ProcessConfig, split_address
from costage.model.errors import UsageError
from costage.model.processes import list_descendants
from costage.model.roles import get_roles
from costage.protocol.auth import pki
from costage.store.disk_marker import remove_markers
from costage.testbed import cleanup, clocks, linux
from costage.testbed.configuration import (
    DirectoryLayout,
    ServerHost,
    check_topology,
    get_host_address,
    list_server_hosts,
    save_topology,
    write_configuration,
)
from costage.testbed.hard_disk import check_speed_fraction
from costage.testbed.hardware import Hardware
from costage.testbed.network import Network
from costage.testbed.status import ProcessStatus, ServerTraffic, Status
from costage.testbed.tape import TapeLibrary, build_tape_config
from costage.testbed.topology import Server, Topology, load_topology, validate_topology

_PRELOADED_MODULES = (
    "costage.agent.service",
    "costage.blockserver.service",
    "costage.broker.service",
    "costage.mover.service",
    "costage.store.etcd.service",
    "click",
    "numpy",
    "uvloop",
)
_CONTROL_DISK_CAPACITY = 20 * 10**9


def run_serve_command(config_path: Path, role: str, name: str) -> None:
    """Run `costage serve` in this forked process, which keeps its parent's imports."""
    sys.argv = ["costage", "serve", role, "--config", str(config_path), "--name", name]
    runpy.run_module("costage", run_name="__main__")


class ServiceSupervisor:
    """Its public methods are the requests of the control socket."""

    def __init__(self, layout: DirectoryLayout, unshaped_reason: str | None, has_user_namespace: bool) -> None:
        self.is_stopped = False
        self._layout = layout
        self._unshaped_reason = unshaped_reason
        self._has_user_namespace = has_user_namespace
        self._tape = TapeLibrary(layout.tape)
        self._pids: dict[str, int] = {}
        self._states: dict[str, str] = {}
        self._file_size_limits: dict[str, int] = {}
        self._network: Network | None = None
        self._hardware = Hardware(layout)
        self._apply_topology(load_topology(layout.topology))

    def start_cluster(self) -> None:
        pki.create_security_directory(self._layout.security, pki.list_hosts(self._config))
        if self._unshaped_reason is None:
            addresses = {site: self._get_site_address(site) for site in self._topology.list_site_names()}
            self._network = Network(addresses, self._topology.list_links(), self._topology.get_mtu())
        for name, role in self._roles.items():
            if role in self._topology.hard_disk_roles:
                spool_capacity = self._topology.tape.spool_capacity * (role == "mover")
                self._hardware.add_disk(name, _CONTROL_DISK_CAPACITY + spool_capacity)
            self._layout.get_clock_path(name).unlink(missing_ok=True)
        for member in self._config.etcd:  # Their election overlaps the imports.
            self.start_process(member.name)
        for module_name in _PRELOADED_MODULES:
            importlib.import_module(module_name)
        for host in self._server_hosts.values():
            self._start_server_host(host)
        for name in self._processes:
            self.start_process(name)

    def _apply_topology(self, topology: Topology) -> None:
        tape = build_tape_config(
            self._tape.directory, topology.tape.rate, topology.tape.mount_time, topology.tape.seek_time
        )
        self._config = write_configuration(self._layout, topology, tape, pwd.getpwuid(os.geteuid()).pw_name)
        self._topology = topology
        self._processes = {process.name: process for process in self._config.list_processes()}
        self._roles = get_roles(self._config)
        self._server_hosts = {host.address: host for host in list_server_hosts(self._layout, topology)}
        self._hosts = {self._get_address(name): process.site for name, process in self._processes.items()}
        """The site of each host."""

    def _get_process(self, name: str) -> ProcessConfig:
        if name not in self._processes:
            raise UsageError(f"unknown process {name!r}: `costage testbed status` lists the names")
        return self._processes[name]

    def _get_address(self, name: str) -> str:
        return split_address(self._get_process(name).address)[0]

    def _get_site_address(self, site: str) -> str:
        return get_host_address(self._layout, self._topology, self._config.get_site(site).name)

    def _get_network(self) -> Network:
        if self._network is None:
            raise UsageError(f"this needs a shaped testbed, but it runs unshaped: {self._unshaped_reason}")
        return self._network

    def get_process_status(self, name: str) -> ProcessStatus:
        process = self._get_process(name)
        return ProcessStatus(
            self._roles[name],
            name,
            process.site,
            self._pids.get(name),
            process.data_directory,
            process.address,
            self._states[name],
            str(self._layout.get_log_path(name)),
            self._get_address(name),
        )

    def list_target_processes(self, target: str) -> list[ProcessStatus]:
        """Return the process with the name `target`, or the processes of that host."""
        names = [name for name in self._processes if target in (name, self._get_address(name))]
        if not names:
            raise UsageError(f"unknown process or host {target!r}: `costage testbed status` lists the names")
        return [self.get_process_status(name) for name in names]

    def get_status(self) -> Status:
        processes = [self.get_process_status(name) for name in self._processes]
        links = self._network.list_link_statuses() if self._network else []
        paths = str(self._layout.config), str(self._tape.log_path)
        return Status(os.getpid(), self._network is not None, self._unshaped_reason, *paths, processes, links)

    def get_host_traffic(self) -> dict[str, ServerTraffic]:
        return {host: ServerTraffic(*self._get_network().get_host_byte_counts(host)) for host in self._server_hosts}

    def _find_host(self, target: str) -> str | None:
        """Return the host that a process name or host denotes."""
        if target in self._processes:
            return self._get_address(target)
        return target if target in self._hosts else None

    def locate_host(self, target: str) -> tuple[str, list[str], str | None]:
        """Return the site of a site, host or process, and the namespaces and cgroup that a command there joins."""
        if address := self._find_host(target):
            site = self._hosts[address]
        else:
            site, address = target, self._get_site_address(target)
        names = ["ns/user", "ns/mnt"] if self._has_user_namespace else []
        if self._network:
            names.append(f"fd/{self._network.ensure_host(address)}")
        limit = self._hardware.memory_limits.get(address)
        return site, [f"/proc/{os.getpid()}/{name}" for name in names], str(limit.directory) if limit else None

    def start_process(self, name: str) -> None:
        """Start the process unless it is running."""
        process = self._get_process(name)
        if name not in self._pids:
            Path(process.data_directory).mkdir(parents=True, exist_ok=True)
            namespaces = [self._network.ensure_host(self._get_address(name))] if self._network else []
            # Inherited objects must never be finalized in the child, which reuses their descriptor numbers.
            gc.freeze()
            self._pids[name] = linux.fork_child(name, partial(self._run_service, name, namespaces), namespaces)
            self._states[name] = "running"

    def _run_service(self, name: str, namespaces: list[int]) -> None:
        linux.redirect_output(self._layout.get_log_path(name))
        for descriptor in namespaces:
            linux.join_namespace(descriptor)
            os.close(descriptor)
        if limit := self._hardware.memory_limits.get(self._get_address(name)):
            limit.join()
        if name in self._file_size_limits:
            _limit_file_size(os.getpid(), self._file_size_limits[name])
        clocks.follow_offset(self._layout.get_clock_path(name))
        run_serve_command(self._layout.config, self._roles[name], name)

    def reap_children(self) -> None:
        with suppress(ChildProcessError):
            while pid := os.waitpid(-1, os.WNOHANG)[0]:
                for name in [name for name in self._pids if self._pids[name] == pid]:
                    del self._pids[name]
                    self._states[name] = "exited"

    def kill_process(self, name: str) -> None:
        if pid := self._pids.pop(self._get_process(name).name, None):
            os.kill(pid, signal.SIGKILL)
            self._hardware.end_stall(name)
            os.waitpid(pid, 0)
        self._states[name] = "killed"

    def set_paused(self, name: str, is_paused: bool) -> None:
        if self._get_process(name).name not in self._pids:
            if is_paused:
                raise UsageError(f"cannot pause {name}: it is not running")
            return
        for pid in [self._pids[name], *(list_descendants(self._pids[name]) if self._roles[name] == "gateway" else ())]:
            os.kill(pid, signal.SIGSTOP if is_paused else signal.SIGCONT)
        if is_paused:
            os.waitid(os.P_PID, self._pids[name], os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        self._states[name] = "paused" if is_paused else "running"

    def set_file_size_limit(self, name: str, size: int) -> None:
        self._file_size_limits[self._get_process(name).name] = size
        if name in self._pids:
            _limit_file_size(self._pids[name], size)

    def set_clock_offset(self, name: str, offset: float) -> None:
        if self._roles[self._get_process(name).name] == "etcd":
            raise UsageError(f"cannot set the clock of {name}: only that of costage's own services")
        clocks.set_offset(self._layout.get_clock_path(name), offset, self._pids.get(name))

    def set_server_speed(self, target: str, fraction: float) -> None:
        host = self._server_hosts.get(self.list_target_processes(target)[0].host)
        if host is None:
            raise UsageError(f"{target} is not a block server or the host of one")
        check_speed_fraction(fraction)
        self._get_network().set_host_rate(host.address, host.get_interface_rate() * fraction)

    def recover_disk(self, name: str) -> None:
        """Mount a failed hard disk again. That needs the server's files closed, so a running server restarts."""
        disk = self._hardware.disks[name]
        if disk.is_failed:
            was_killed = self._states[name] == "killed"
            self.kill_process(name)
            disk.detach()
            disk.attach(0)  # The image keeps its size.
            if not was_killed:
                self.start_process(name)

    def _start_server_host(self, host: ServerHost) -> None:
        self._hardware.add_host(host)
        for name in host.server_names:
            self.start_process(name)
        if self._network:
            self._network.set_host_rate(host.address, host.get_interface_rate())

    def _list_site_hosts(self, site_name: str) -> list[ServerHost]:
        if site_name not in [site.name for site in self._topology.sites]:
            raise UsageError(f"site {self._config.get_site(site_name).name!r} has only an etcd member")
        return [host for host in self._server_hosts.values() if host.site == site_name]

    def _replace_servers(self, site_name: str, servers: list[Server]) -> None:
        sites = tuple(
            msgspec.structs.replace(site, servers=tuple(servers)) if site.name == site_name else site
            for site in self._topology.sites
        )
        topology = msgspec.structs.replace(self._topology, sites=sites)
        check_topology(self._layout, topology)
        save_topology(self._layout, topology)
        self._apply_topology(topology)

    def add_server(self, site: str, capacity: int, rate: float) -> str:
        entries = [host.entry for host in self._list_site_hosts(site)]
        self._replace_servers(site, [*entries, Server(1, capacity, rate)])
        host = self._list_site_hosts(site)[-1]
        self._start_server_host(host)
        return host.server_names[0]

    def remove_server(self, name: str) -> None:
        site = self._get_process(name).site
        hosts = self._list_site_hosts(site)
        if not hosts or name != hosts[-1].server_names[-1]:
            raise UsageError(f"cannot remove {name}: it is not the last block server of site {site}")
        *entries, last_entry = (host.entry for host in hosts)
        self._replace_servers(site, [*entries, msgspec.structs.replace(last_entry, count=last_entry.count - 1)])
        if pid := self._pids.pop(name, None):
            cleanup.kill_processes(lambda: [psutil.Process(pid)])
        self._hardware.remove_disk(name)

    def set_link(self, first_site: str, second_site: str, changes: dict[str, Any]) -> None:
        """Give the link its conditions in the topology, except for `changes`."""
        link = msgspec.structs.replace(self._topology.get_link(first_site, second_site), **changes)
        validate_topology(msgspec.structs.replace(self._topology, links=(link,)))
        self._get_network().set_link(link)

    def _list_prefixes(self, targets: list[str]) -> set[str]:
        sites = self._topology.list_site_names()
        for target in targets:
            if target not in sites and not self._find_host(target):
                raise UsageError(f"unknown site or process {target!r}: `costage testbed status` lists the names")
        network = self._get_network()
        return {network.get_site_prefix(name) if name in sites else f"{self._find_host(name)}/32" for name in targets}

    def _list_other_targets(self, targets: list[str]) -> list[str]:
        """Return the sites and hosts that cover every host outside `targets`."""
        target_hosts = set(filter(None, map(self._find_host, targets)))
        divided_sites = {self._hosts[host] for host in target_hosts} - {*targets}
        sites = [site for site in self._topology.list_site_names() if site not in {*divided_sites, *targets}]
        return sites + [
            host for host, site in self._hosts.items() if site in divided_sites and host not in target_hosts
        ]

    def set_partition(self, side: list[str], other_side: list[str], one_way: bool, is_active: bool) -> None:
        sources = self._list_prefixes(side)
        destinations = self._list_prefixes(other_side or self._list_other_targets(side))
        if sources & destinations:
            names = [name for name in side if self._list_prefixes([name]) & destinations]
            raise UsageError(f"{', '.join(sorted(names))} cannot be on both sides of a partition")
        pairs = {(source, destination) for source in sources for destination in destinations}
        if not one_way:
            pairs |= {(destination, source) for source, destination in pairs}
        if is_active:
            self._get_network().block_traffic(pairs)
        else:
            self._get_network().unblock_traffic(pairs)

    def heal_network(self) -> None:
        self._get_network().unblock_traffic(None)

    def _list_members(self) -> set[psutil.Process]:
        members = {*psutil.Process().children(recursive=True), *cleanup.list_marked_processes(self._layout.root)}
        helper_pids = self._hardware.list_helper_pids()
        return {process for process in members if process.pid not in helper_pids}

    def _is_at_site(self, process: psutil.Process, site: str) -> bool:
        if any(pid == process.pid and self._processes[name].site == site for name, pid in self._pids.items()):
            return True
        if self._network is None:
            with suppress(psutil.Error):
                # A job's supervisor has its directory, which is under the agent's, as an argument.
                if any(f"{self._layout.data}/agent-{site}/" in argument for argument in process.cmdline()):
                    return True
            return cleanup.get_environment(process).get("COSTAGE_SITE") == site
        try:
            return os.path.samefile(f"/proc/{process.pid}/ns/net", self.locate_host(site)[1][-1])
        except OSError:
            return False

    def kill_site(self, site: str) -> None:
        """Kill the services, workers and clients of `site`."""
        self._config.get_site(site)
        for name in [name for name, process in self._processes.items() if process.site == site]:
            self._hardware.end_stall(name)
        cleanup.kill_processes(lambda: [process for process in self._list_members() if self._is_at_site(process, site)])
        for process in self._processes.values():
            if process.site == site:
                self.kill_process(process.name)

    def detach_mounts(self, name: str) -> None:
        cleanup.detach_mounts(Path(self._get_process(name).data_directory))

    def stop_cluster(self, caller_pid: int | None = None) -> None:
        self.is_stopped = True
        for name in self._processes:
            self._hardware.end_stall(name)
        # SIGTERM lets `costage mount` remove its mount point, which may be outside the testbed's directory.
        commands = {*cleanup.list_marked_processes(self._layout.root)} - {*psutil.Process().children(recursive=True)}
        cleanup.terminate_processes([process for process in commands if process.pid != caller_pid], timeout=3.0)
        cleanup.kill_processes(lambda: [process for process in self._list_members() if process.pid != caller_pid])
        self.reap_children()
        for process in self._config.list_processes():
            remove_markers(Path(process.data_directory))
        self._hardware.release()
        cleanup.detach_mounts(self._layout.root)


def _limit_file_size(pid: int, size: int) -> None:
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

"""The handle of a running testbed."""

import os
import shutil
import signal
import subprocess
import sys
import sysconfig
import threading
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import cached_property, partial
from pathlib import Path
from typing import Any, NoReturn, Self, TypeVar

import msgspec
import psutil

from costage.client.counters import remove_unused_directories
from costage.model.config import ClusterConfig, load_config
from costage.model.errors import CostageError, UnavailableError, UsageError
from costage.model.identity import Identity
from costage.protocol.auth.tls import CA_CERTIFICATE_FILE
from costage.protocol.rpc.base import ReplyT, Request
from costage.tape.drive import TapeFile
from costage.testbed import archiving, cleanup, linux, readiness
from costage.testbed.configuration import (
    DirectoryLayout,
    check_topology,
    list_hard_disk_servers,
    save_topology,
    write_tokens,
)
from costage.testbed.control import call_supervisor
from costage.testbed.faults import Faults
from costage.testbed.hard_disk import HardDisk, find_hard_disk_obstacle
from costage.testbed.memory_limit import join_cgroup
from costage.testbed.remote_call import RemoteCall
from costage.testbed.status import ProcessStatus, ServerTraffic, Status
from costage.testbed.tape import ArchiveFile, TapeLibrary
from costage.testbed.topology import ADMIN_USER, Topology, load_topology

ResultT = TypeVar("ResultT")

_START_TIMEOUT = 120.0
_TOKEN_LIFETIME = 365 * 86400.0


class Testbed:
    """`Testbed.start` starts a cluster; `Testbed(directory)` attaches to one. As a context manager it stops on exit."""

    __test__ = False

    def __init__(self, directory: str | Path) -> None:
        self._layout = DirectoryLayout(directory)
        self.directory = self._layout.root
        self.config_path = self._layout.config
        self.faults = Faults(self._layout)

    def __reduce__(self) -> tuple[type[Self], tuple[Path]]:
        """A function for `start_function` may refer to the testbed, whose `tape` has an open database."""
        return type(self), (self.directory,)

    @classmethod
    def start(
        cls, directory: str | Path, topology: Topology | None = None, *, shaped: bool = True, detached: bool = False
    ) -> Self:
        """Return when the cluster is ready. Unless `detached`, it stops when the calling process exits or is killed.

        `topology` defaults to the one that `directory` was last started with, or else to `Topology()`.
        """
        from costage.store.etcd.install import find_etcd  # Deferred: `costage testbed exec` does not need asyncio.

        testbed = cls(directory)
        if testbed.is_running():
            raise UsageError(f"a testbed is already running in {testbed.directory}")
        topology = testbed._select_topology(topology)
        find_etcd()
        testbed._layout.logs.mkdir(parents=True, exist_ok=True)
        save_topology(testbed._layout, topology)
        supervisor = testbed._launch_supervisor(shaped, detached)
        try:
            testbed._wait_for_supervisor(supervisor)
            write_tokens(testbed._layout, topology, testbed.issue_token)
            testbed.wait_until_ready()
        except BaseException:
            supervisor.terminate()
            supervisor.wait()
            raise
        threading.Thread(target=supervisor.wait, daemon=True).start()
        return testbed

    def _select_topology(self, topology: Topology | None) -> Topology:
        layout = self._layout
        previous = load_topology(layout.topology) if layout.topology.exists() else None
        topology = topology or previous or Topology()
        check_topology(layout, topology)
        has_hard_disks = topology.hard_disk_roles or list_hard_disk_servers(layout, topology)
        if has_hard_disks and (obstacle := find_hard_disk_obstacle()):
            raise UsageError(f"the topology has `hard_disk = true`, but {obstacle}")
        if previous is None:
            for path in filter(Path.exists, (layout.config, layout.security, layout.tape, layout.tokens)):
                raise UsageError(f"{path} exists, but does not belong to a testbed: use another directory")
        elif previous.list_site_names() != topology.list_site_names():
            sites = ", ".join(previous.list_site_names())
            raise UsageError(f"{self.directory} holds the data of other sites ({sites}): use another directory")
        return topology

    def _launch_supervisor(self, shaped: bool, detached: bool) -> subprocess.Popen[bytes]:
        arguments = [str(self.directory), "shaped" if shaped else "unshaped", str(0 if detached else os.getpid())]
        client_variables = {"BEARER_TOKEN", "BEARER_TOKEN_FILE", "COSTAGE_SITE", cleanup.MEMBER_VARIABLE}
        environment = {name: value for name, value in os.environ.items() if name not in client_variables}
        # NumPy would start a spinning thread for every core.
        environment["OPENBLAS_NUM_THREADS"] = "1"
        with self._layout.get_log_path("supervisor").open("ab") as log:
            return subprocess.Popen(
                [sys.executable, "-P", "-m", "costage.testbed.supervisor_main", *arguments],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=self.directory,
                env={"OPENBLAS_NUM_THREADS": "1", **environment, cleanup.MEMBER_VARIABLE: str(self.directory)},
                start_new_session=True,
            )

    def _describe_exit(self, process_name: str) -> CostageError:
        log_path = self._layout.get_log_path(process_name)
        last_line = log_path.read_text(errors="replace").strip().rpartition("\n")[2]
        return CostageError(f"the testbed's {process_name} exited: {last_line} (see {log_path})")

    def _wait_for_supervisor(self, supervisor: subprocess.Popen[bytes]) -> None:
        while supervisor.poll() is None:
            with suppress(UnavailableError):
                if self.get_status().supervisor_pid == supervisor.pid:
                    return
            time.sleep(0.02)
        raise self._describe_exit("supervisor")

    def issue_token(self, identity: Identity, lifetime: float = _TOKEN_LIFETIME) -> str:
        from costage.protocol.auth.tokens import (
            TokenIssuer,  # Deferred: importing cryptography would slow every `exec`.
        )

        return TokenIssuer(self._layout.security).issue_token(identity, lifetime)

    def wait_until_ready(self, timeout: float = _START_TIMEOUT) -> None:
        """Wait until a broker leads, and every agent, block server and mover is reachable."""
        site = self.config.agents[0].site
        call = self.start_function(site, readiness.wait_for_cluster, self.config_path, timeout, user=ADMIN_USER)
        while True:
            with suppress(subprocess.TimeoutExpired):
                return call.wait_for_result(timeout=0.25)
            for process in self.list_processes():
                if process.state == "exited":
                    call.process.kill()
                    raise self._describe_exit(process.name)

    def is_running(self) -> bool:
        try:
            self.get_status()
        except UnavailableError:
            return False
        return True

    def stop(self) -> None:
        """End every process of the testbed, also after a crash of its supervisor. The data stays."""
        with suppress(UnavailableError, psutil.NoSuchProcess):
            supervisor = psutil.Process(self.get_status().supervisor_pid)
            call_supervisor(self.directory, "stop_cluster", os.getpid())
            cleanup.wait_for_exit([supervisor], timeout=10.0)
        cleanup.kill_processes(partial(cleanup.list_marked_processes, self.directory))
        if self._layout.topology.exists():
            cleanup.detach_mounts(self.directory)
        remove_unused_directories()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.stop()

    @property
    def config(self) -> ClusterConfig:
        return load_config(self.config_path)

    @property
    def topology(self) -> Topology:
        return load_topology(self._layout.topology)

    @cached_property
    def tape(self) -> TapeLibrary:
        return TapeLibrary(self._layout.tape)

    def read_tape_log(self) -> list[dict[str, Any]]:
        return self.tape.read_log()

    def get_status(self) -> Status:
        return msgspec.convert(call_supervisor(self.directory, "get_status"), Status)

    def list_processes(self, role: str | None = None, site: str | None = None) -> list[ProcessStatus]:
        processes = self.get_status().processes
        return [process for process in processes if role in (None, process.role) and site in (None, process.site)]

    def get_process(self, name: str) -> ProcessStatus:
        return msgspec.convert(call_supervisor(self.directory, "get_process_status", name), ProcessStatus)

    def list_hosts(self, site: str | None = None) -> list[str]:
        """Return the hosts of the block servers."""
        return list(dict.fromkeys(server.host for server in self.list_processes("blockserver", site)))

    def get_host_traffic(self) -> dict[str, ServerTraffic]:
        return msgspec.convert(call_supervisor(self.directory, "get_host_traffic"), dict[str, ServerTraffic])

    def get_server_traffic(self) -> dict[str, ServerTraffic]:
        """Return the traffic of each block server's host, by server name."""
        traffic = self.get_host_traffic()
        return {server.name: traffic[server.host] for server in self.list_processes("blockserver")}

    def get_hard_disks(self) -> dict[str, HardDisk]:
        """Return the modelled hard disks by server name."""
        return {name: self._layout.get_hard_disk(name) for name in list_hard_disk_servers(self._layout, self.topology)}

    def archive_files(self, files: Iterable[ArchiveFile]) -> list[TapeFile]:
        """Write `files` to the simulated tape, and register them in the catalog."""
        running_agents = [agent for agent in self.list_processes("agent") if agent.state == "running"]
        if not running_agents:
            raise UnavailableError("cannot register files: no agent is running")
        entries = archiving.write_files(self.tape, files)
        self.run_function(running_agents[0].site, archiving.register_entries, self.config, entries, user=ADMIN_USER)
        return entries

    def archive_directory(self, local_directory: str | Path, path: str, cartridge: str | None = None) -> list[TapeFile]:
        """Archive the files below `local_directory` under `path`, by default on a cartridge of their own."""
        return self.archive_files(archiving.list_directory_files(Path(local_directory), path, cartridge))

    def get_environment(self, site: str, user: str | None = None) -> dict[str, str]:
        """Return the caller's environment plus that of a client at `site`. `user` defaults to the first one."""
        user_names = [each.name for each in self.topology.users] + [ADMIN_USER]
        if user not in (None, *user_names):
            raise UsageError(f"unknown user {user!r}: the testbed's users are {', '.join(user_names)}")
        return {name: value for name, value in os.environ.items() if name != "BEARER_TOKEN"} | {
            "BEARER_TOKEN_FILE": str(self._layout.tokens / (user or user_names[0])),
            "COSTAGE_CONFIG": str(self.config_path),
            "COSTAGE_SITE": site,
            "COSTAGE_TESTBED": str(self.directory),
            "X509_CERT_FILE": str(self._layout.security / CA_CERTIFICATE_FILE),
            cleanup.MEMBER_VARIABLE: str(self.directory),
        }

    def _locate_host(self, target: str) -> tuple[str, Callable[[], None]]:
        """Return the site of a site, host or process, and the function that moves a single-threaded process there."""
        site, namespace_paths, cgroup_directory = call_supervisor(self.directory, "locate_host", target)

        def enter_host() -> None:
            if cgroup_directory:
                join_cgroup(cgroup_directory)
            linux.join_namespaces(namespace_paths)

        return site, enter_host

    def exec_command(self, site: str, command: Sequence[str], user: str | None = None) -> NoReturn:
        """Replace the calling process, which must have one thread, by `command` at `site`."""
        site, enter_host = self._locate_host(site)
        environment = self.get_environment(site, user)
        executable = shutil.which(command[0]) or shutil.which(command[0], path=sysconfig.get_path("scripts"))
        if executable is None:
            raise UsageError(f"{command[0]}: command not found or not executable")
        enter_host()
        for signal_number in (signal.SIGPIPE, signal.SIGXFSZ):  # Python ignores them, and exec would keep that.
            signal.signal(signal_number, signal.SIG_DFL)
        os.execve(executable, list(command), environment)

    def start_command(
        self,
        site: str,
        command: Sequence[str | Path],
        *,
        user: str | None = None,
        env: Mapping[str, str] | None = None,
        **options: Any,
    ) -> subprocess.Popen[str]:
        """Start `command` on the compute host of `site`, or on the host that a process name or address denotes.

        `env` adds to the environment, this interpreter's scripts lead PATH, and `options` go to `subprocess.Popen`.
        """
        site, enter_host = self._locate_host(site)
        environment = self.get_environment(site, user)
        environment["PATH"] = sysconfig.get_path("scripts") + os.pathsep + environment.get("PATH", os.defpath)
        options.setdefault("text", True)
        return subprocess.Popen(command, env={**environment, **(env or {})}, preexec_fn=enter_host, **options)

    def run_command(
        self,
        site: str,
        command: Sequence[str | Path],
        *,
        check: bool = False,
        input: Any = None,
        timeout: float | None = None,
        **options: Any,
    ) -> subprocess.CompletedProcess[str]:
        """Run `start_command` to its end and capture its output: as text, or as bytes with `text=False`."""
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        with self.start_command(site, command, **{**pipes, **options}) as process:
            try:
                stdout, stderr = process.communicate(input, timeout)
            finally:
                process.kill()
        if check and process.returncode:
            error = subprocess.CalledProcessError(process.returncode, command, stdout, stderr)
            error.add_note(f"Standard error: {stderr}")
            raise error
        return subprocess.CompletedProcess(command, process.returncode, stdout, stderr)

    def start_function(
        self,
        site: str,
        function: Callable[..., ResultT],
        /,
        *arguments: Any,
        user: str | None = None,
        env: Mapping[str, str] | None = None,
        **keywords: Any,
    ) -> RemoteCall[ResultT]:
        """Call `function` in a new interpreter at `site`. It may be a lambda or a closure."""
        start_command = partial(self.start_command, site, user=user, env=env)
        return RemoteCall(start_command, partial(function, *arguments, **keywords))

    def run_function(self, site: str, function: Callable[..., ResultT], /, *arguments: Any, **keywords: Any) -> ResultT:
        """Return the result of `start_function`, or raise its exception."""
        call = self.start_function(site, function, *arguments, **keywords)
        try:
            return call.wait_for_result()
        finally:
            call.process.kill()

    def call_agent(self, site: str, request: Request[ReplyT], user: str = ADMIN_USER) -> ReplyT:
        """Send one control API request, such as `GetClusterStatus()`, through the agent of `site`."""
        return self.run_function(site, partial(readiness.call_agent, self.config_path, site, request), user=user)

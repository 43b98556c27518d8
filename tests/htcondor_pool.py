"""A personal HTCondor pool of two machines, on the compute host of a testbed's site."""

import contextlib
import shlex
import shutil
from pathlib import Path

import psutil

from costage.testbed import wait_until

NODES = ("node1", "node2")
NODE_CPU_COUNT = 4

_CONFIGURATION = """
RELEASE_DIR = {release_directory}
LIBEXEC = $(RELEASE_DIR)/libexec/condor
LOCAL_DIR = {directory}
LOCK = $(LOG)
RUN = $(LOG)
LOCAL_CONFIG_DIR =
LOCAL_CONFIG_FILE = {directory}/settings
CONDOR_IDS = 1.1
CONDOR_HOST = 127.0.0.1
NETWORK_INTERFACE = 127.0.0.1
BIND_ALL_INTERFACES = false
ENABLE_IPV6 = false
NO_DNS = true
DEFAULT_DOMAIN_NAME = test
UID_DOMAIN = test
TRUST_UID_DOMAIN = true
USE_SHARED_PORT = false
CONDOR_DEVELOPERS_COLLECTOR = NONE
SEC_USE_FAMILY_SESSION = false
SEC_DEFAULT_AUTHENTICATION_METHODS = FS
SEC_CLIENT_AUTHENTICATION_METHODS = FS
SEC_READ_AUTHENTICATION_METHODS = FS
SEC_PASSWORD_DIRECTORY = {directory}/passwords
SEC_TOKEN_POOL_SIGNING_KEY_FILE = {directory}/passwords/POOL
ALLOW_READ = *
ALLOW_WRITE = *
ALLOW_DAEMON = *
ALLOW_NEGOTIATOR = *
ALLOW_ADMINISTRATOR = *
MAIL = /bin/true
NEGOTIATOR_INTERVAL = 1
NEGOTIATOR_CYCLE_DELAY = 1
NEGOTIATOR_MIN_INTERVAL = 1
SCHEDD_INTERVAL = 2
SCHEDD_MIN_INTERVAL = 0
UPDATE_INTERVAL = 2
CLASSAD_LIFETIME = 8
PERIODIC_EXPR_INTERVAL = 2
RUNBENCHMARKS = false
STARTD_DETECT_GPUS =
FILETRANSFER_PLUGINS =
ENABLE_URL_TRANSFERS = false
DOCKER =
SINGULARITY =
JAVA =
STARTER_LIST = STARTER
BASE_CGROUP =
DISCARD_SESSION_KEYRING_ON_STARTUP = false
MOUNT_UNDER_SCRATCH = /var/tmp
NUM_CPUS = {cpu_count}
MEMORY = 4000
use feature : PartitionableSlot
"""


class HTCondorPool:
    """No process of a machine can see `hidden_directories`."""

    def __init__(self, testbed, site, directory, hidden_directories):
        self._testbed, self._site, self.directory = testbed, site, directory
        self._hidden_directories = hidden_directories
        self._environment = {"CONDOR_CONFIG": str(directory / "condor_config")}
        self._daemons = {}

    def start_daemons(self):
        directory = self.directory
        release_directory = Path(shutil.which("condor_schedd")).resolve().parents[1]
        node_directories = [node + part for node in NODES for part in ("", "/log", "/execute")]
        for name in ("", "log", "spool", "passwords", *node_directories):
            (directory / name).mkdir(mode=0o755)
            shutil.chown(directory / name, 1, 1)
        text = _CONFIGURATION.format(release_directory=release_directory, directory=directory, cpu_count=NODE_CPU_COUNT)
        (directory / "condor_config").write_text(text)
        (directory / "settings").touch()
        for name in ("collector", "negotiator", "schedd", *NODES):
            self.start_daemon(name)
        self.wait_until_idle()

    def start_daemon(self, name):
        command, variables = [f"condor_{name}", "-f", *["-p", "9618"] * (name == "collector")], {}
        if name in NODES:
            script = "".join(f"mount -t tmpfs none {shlex.quote(str(path))} && " for path in self._hidden_directories)
            command = ["unshare", "--mount", "sh", "-c", f"{script}exec condor_startd -f -name {name}"]
            variables = {"_CONDOR_LOCAL_DIR": str(self.directory / name)}
        with (self._testbed.directory / "logs" / f"condor-{name}.log").open("a") as log:
            options = {"env": self._environment | variables, "stdout": log, "stderr": log, "cwd": self.directory}
            self._daemons[name] = self._testbed.start_command(self._site, command, **options)

    def kill_daemon(self, name):
        """Kill its descendants too, as the failure of its machine does."""
        daemon = self._daemons.pop(name)
        for process in [psutil.Process(daemon.pid), *psutil.Process(daemon.pid).children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        daemon.wait()

    def close(self):
        for name in reversed(list(self._daemons)):
            self.kill_daemon(name)

    def configure_scheduler(self, **settings):
        (self.directory / "settings").write_text("".join(f"{name} = {value}\n" for name, value in settings.items()))
        self.run_command("condor_reconfig", "-daemon", "schedd")

    def run_command(self, *command, check=True):
        return self._testbed.run_command(self._site, command, env=self._environment, check=check, timeout=60).stdout

    def list_jobs(self, *attributes):
        attributes = attributes or ['strcat(ClusterId, ".", ProcId)']
        return self.run_command("condor_q", "-allusers", "-autoformat", *attributes).splitlines()

    def wait_until_idle(self):
        command = ["condor_status", "-autoformat", "Cpus"]
        wait_until(
            lambda: self.run_command(*command, check=False).split() == [str(NODE_CPU_COUNT)] * len(NODES), 60, 0.2
        )

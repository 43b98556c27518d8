"""A private Slurm cluster of two nodes, on the compute host of a testbed's site."""

import contextlib
import os
import subprocess

from costage.testbed import wait_until

NODES = ("node1", "node2")
NODE_CPU_COUNT = 4

_CONFIGURATION = """
ClusterName=costage-test
SlurmctldHost=localhost
SlurmctldPort=26817
SlurmUser=root
AuthInfo=socket={directory}/munge.socket
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool-%n
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/%n.pid
SlurmdDebug=error
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
DefMemPerCPU=100
SchedulerParameters=batch_sched_delay=0,sched_interval=1
SlurmdParameters=config_overrides
MessageTimeout=5
KillOnBadExit=1
PreemptType=preempt/partition_prio
PreemptMode=CANCEL
NodeName=node[1-2] NodeHostname=localhost NodeAddr=127.0.0.1 Port=[26818-26819] CPUs={cpu_count} RealMemory={memory}
PartitionName=other Nodes=ALL Default=YES
PartitionName=costage Nodes=ALL DefaultTime=1 MaxTime=120 GraceTime=60
PartitionName=urgent Nodes=ALL PriorityTier=10
"""


class SlurmCluster:
    def __init__(self, testbed, site, directory, node_cpu_count=NODE_CPU_COUNT):
        self._node_cpu_count = node_cpu_count
        self._testbed, self._site, self._directory = testbed, site, directory
        self._environment = {"SLURM_CONF": str(directory / "slurm.conf")}
        self._daemons = {}

    def start_daemons(self):
        directory = self._directory
        directory.mkdir(mode=0o755)
        text = _CONFIGURATION.format(
            directory=directory, cpu_count=self._node_cpu_count, memory=1000 * self._node_cpu_count
        )
        (directory / "slurm.conf").write_text(text)
        (directory / "munge.key-file").write_bytes(os.urandom(128))
        (directory / "munge.key-file").chmod(0o600)
        options = [f"--{name}={directory}/munge.{name}" for name in ("socket", "key-file", "pid-file", "seed-file")]
        self._start_daemon("munged", ["/usr/sbin/munged", "--foreground", *options])
        wait_until((directory / "munge.socket").exists)
        self.start_controller()
        for node in NODES:
            self._start_daemon(node, ["/usr/sbin/slurmd", "-D", "-N", node])
        self.wait_until_idle()

    def _start_daemon(self, name, command):
        with (self._testbed.directory / "logs" / f"{name}.log").open("a") as log:
            options = {"env": self._environment, "stdout": log, "stderr": log, "cwd": self._directory}
            self._daemons[name] = self._testbed.start_command(self._site, command, **options)

    def start_controller(self):
        self._start_daemon("slurmctld", ["/usr/sbin/slurmctld", "-D"])

    def stop_daemon(self, name):
        daemon = self._daemons.pop(name)
        daemon.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            daemon.wait(10)
        daemon.kill()
        daemon.wait()

    def close(self):
        for name in reversed(list(self._daemons)):
            self.stop_daemon(name)

    def run_command(self, *command):
        return self._testbed.run_command(self._site, command, env=self._environment, check=True, timeout=60).stdout

    def list_jobs(self, columns="%i"):
        return self.run_command("squeue", "--noheader", "--partition=costage", f"--format={columns}").splitlines()

    def wait_until_idle(self):
        wait_until(lambda: self.run_command("sinfo", "--noheader", "--format=%T").split() == ["idle"], 60, 0.2)

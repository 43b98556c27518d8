"""The loss of all control state, with or without the log archive, and the ways back."""

import shutil
from pathlib import Path

from costage.testbed import wait_until
from tests.output_load import load_state


def run_admin_command(testbed, *arguments):
    result = testbed.run_command("east", ["costage", "admin", *arguments], user="admin", timeout=180)
    assert result.returncode == 0, result.stderr
    return result.stdout


def apply_faults(processes, *actions):
    for action in actions:
        for process in processes:
            action(process.name)


def get_archive_directory(server):
    return Path(server.data_directory, "log-archive")


def erase_control_state(testbed, *, with_archive=False, before_restart=lambda: None):
    """Empty the disks of etcd, the brokers and the agents."""
    config, faults = testbed.config, testbed.faults
    processes = (*config.brokers, *config.etcd, *config.agents)
    apply_faults(processes, faults.kill_process, faults.erase_disk)
    for server in config.servers if with_archive else ():
        shutil.rmtree(get_archive_directory(server), ignore_errors=True)
    before_restart()
    apply_faults(processes, faults.restart_process)


def wait_for_state(testbed, condition):
    config = testbed.config
    testbed.run_function("east", wait_until, lambda: condition(load_state(config)), timeout=60, interval=0.3)


def recover_from_archive(testbed):
    erase_control_state(testbed)
    testbed.wait_until_ready()


def restore_without_archive(testbed, path):
    """Bring the cluster back to the backup at `path`."""
    erase_control_state(testbed, with_archive=True)
    testbed.wait_until_ready()
    assert "admin salvage" in run_admin_command(testbed, "restore", path)
    testbed.wait_until_ready()

"""A restore undoes no later ban, quota, share, dataset name, drain or maintenance."""

import pytest

from costage.testbed import ArchiveFile, Server, Site, Topology, User, wait_until
from tests.output_load import load_state

TOPOLOGY = Topology(tuple(Site(name, servers=(Server(3),)) for name in ("east", "west")), users=(User("demo"),))


def get_settings(testbed):
    config = testbed.config

    def load_settings():
        state = load_state(config)
        draining_names = [name for name, server in state.servers.items() if server.is_draining]
        return state.user_policies, state.shared_paths, state.datasets, state.maintenances, draining_names

    return testbed.run_function("east", load_settings)


@pytest.mark.parametrize("is_etcd_erased", [False, True])
def test_restore_keeps_the_present_settings(start_testbed, tmp_path, is_etcd_erased):
    testbed = start_testbed(TOPOLOGY)

    def run_costage(line, check=True):
        user = "admin" if line.startswith("admin") else "demo"
        command = ["costage", *line.split()]
        return testbed.run_command("east", command, user=user, input="data", cwd=tmp_path, check=check, timeout=120)

    testbed.archive_files([ArchiveFile("/data/a", 10)])
    for line in ("put - /outputs/demo/a", "share /outputs/demo/a --user bob", "admin ban ada", "admin backup backup"):
        run_costage(line)
    backup_settings = get_settings(testbed)
    for line in (
        "share /outputs/demo/a --user bob --remove",
        "share /outputs/demo/a --user eve",
        "dataset register events /data/a",
        "admin ban ada --lift",
        "admin ban carol",
        "admin quota demo --outputs 1MB",
        "admin drain server-east-2",
        "admin maintenance server-west-0 --for 1h",
    ):
        run_costage(line)
    expected = get_settings(testbed)
    assert all(old != new for old, new in zip(backup_settings, expected, strict=True))
    if is_etcd_erased:
        for process in (*testbed.list_processes("broker"), *testbed.list_processes("etcd")):
            testbed.faults.kill_process(process.name)
        for action in (testbed.faults.erase_disk, testbed.faults.restart_process):
            for process in testbed.list_processes("etcd"):
                action(process.name)
        wait_until(lambda: "no broker has run" in run_costage("admin backup unused", check=False).stderr, timeout=120)
    for _ in range(2):
        run_costage("admin restore --force backup")
        assert get_settings(testbed) == expected

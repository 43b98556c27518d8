"""The faults that follow the load, once the cluster has recovered: a restore, and disks that fail for good."""

import json
import time

from tests.history.fault_schedule import DISK_ERRORS, Fault

FINAL_FAULTS = ("restore", *DISK_ERRORS)
BACKUP_NAME = "backup.zip"


def create_backup(scenario, history_directory, run_admin):
    """Back up early in the load. `run_admin` runs `costage admin` with its arguments, and returns the process."""
    time.sleep(max(0, scenario.start + scenario.duration / 4 - time.time()))
    while run_admin("backup", history_directory / BACKUP_NAME).returncode:
        time.sleep(1)


def restore_backup(history_directory, run_admin):
    if (result := run_admin("restore", "--force", history_directory / BACKUP_NAME)).returncode:
        raise RuntimeError(result.stderr)


def has_asked_servers(run_admin):
    result = run_admin("status", "--json")
    return "awaits the block servers" in result.stdout or "unsearched_servers" in result.stdout


def has_search_ended(run_admin):
    result = run_admin("status", "--json")
    return bool(result.stdout) and json.loads(result.stdout).get("unsearched_servers", ()) is None


def list_critical_servers(scenario, site):
    """Return enough of the servers of `site` that its replicas are unreadable without them."""
    names = scenario.list_processes("blockserver", site)
    return names[: len(names) // 2]


def build_disk_failure(scenario, site, error_name):
    return Fault("fail-disk", [error_name], list_critical_servers(scenario, site))

"""Which tests need an idle machine, and how the others are spread over processes."""

import pytest

TIMING_MODULES = {
    "tests/cluster/test_monitoring.py",
    "tests/cluster/test_output_policies.py",
    "tests/cluster/test_python_client.py",
    "tests/cluster/test_rate_replacement.py",
    "tests/cluster/test_read_leases.py",
    "tests/cluster/test_starved_tasks.py",
    "tests/cluster/test_testbed_shaping.py",
    "tests/cluster/test_unreserved_reads.py",
    "tests/cluster/test_waiting.py",
    "tests/history/test_random_faults.py",
    "tests/unit/test_gateway_timeouts.py",
    "tests/unit/test_input_file.py",
    "tests/unit/test_loads.py",
    "tests/unit/test_log_writer.py",
    "tests/unit/test_parallel_transfers.py",
    "tests/unit/test_starvation.py",
}
"""These assert upper limits of real time, or need a worker to hold its rate for long."""
LONG_MODULES = [
    "tests/cluster/test_upgrade.py",
    "tests/cluster/test_mount_sharing.py",
    "tests/cluster/test_whole_results.py",
    "tests/cluster/test_restore.py",
    "tests/cluster/test_htcondor.py",
    "tests/cluster/test_tape_backends.py",
    "tests/cluster/test_reservations.py",
    "tests/cluster/test_read_availability.py",
    "tests/cluster/test_tape_faults.py",
    "tests/cluster/test_compute_backends.py",
    "tests/cluster/test_old_disks.py",
    "tests/cluster/test_catalog_import.py",
    "tests/cluster/test_salvage.py",
    "tests/cluster/test_pickled_trees.py",
    "tests/cluster/test_reruns.py",
    "tests/cluster/test_waiting.py",
    "tests/history/test_random_faults.py",
    "tests/cluster/test_rate_replacement.py",
]
"""The longest first. One that started late would end minutes after all others of its phase."""
CPU_BOUND_DIRECTORIES = ("tests/simulation/", "tests/unit/scheduler/")


def get_module_name(item):
    return item.nodeid.partition("::")[0]


def get_start_order(item):
    """Long, then large modules with a testbed start first, and tests that may run in any process fill the end."""
    name = get_module_name(item)
    if name in LONG_MODULES:
        return -1, LONG_MODULES.index(name)
    if name.startswith(CPU_BOUND_DIRECTORIES):
        return 2, 0
    return int(name.startswith("tests/unit/")), -item.path.stat().st_size


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    if missing_names := [name for name in (*TIMING_MODULES, *LONG_MODULES) if not (config.rootpath / name).exists()]:
        raise pytest.UsageError(f"TIMING_MODULES or LONG_MODULES names missing files: {missing_names}")
    items.sort(key=lambda item: (*get_start_order(item), get_module_name(item)))
    for item in items:
        name = get_module_name(item)
        if name in TIMING_MODULES:
            item.add_marker(pytest.mark.timing)
        # The tests of one module share its testbed.
        if not name.startswith(CPU_BOUND_DIRECTORIES):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))

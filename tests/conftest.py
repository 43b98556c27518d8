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
CPU_BOUND_DIRECTORIES = ("tests/simulation/", "tests/unit/scheduler/")


def get_module_name(item):
    return item.nodeid.partition("::")[0]


def get_start_order(item):
    """Large modules with a testbed start first, and tests that may run in any process fill the end."""
    name = get_module_name(item)
    if name.startswith(CPU_BOUND_DIRECTORIES):
        return 2, 0
    return int(name.startswith("tests/unit/")), -item.path.stat().st_size


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    if missing_names := [name for name in TIMING_MODULES if not (config.rootpath / name).exists()]:
        raise pytest.UsageError(f"TIMING_MODULES names missing files: {missing_names}")
    items.sort(key=lambda item: (*get_start_order(item), get_module_name(item)))
    for item in items:
        name = get_module_name(item)
        if name in TIMING_MODULES:
            item.add_marker(pytest.mark.timing)
        # The tests of one module share its testbed.
        if not name.startswith(CPU_BOUND_DIRECTORIES):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))

import shutil
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from costage.testbed import Testbed, Topology

LOG_LINE_COUNT = 15
running_testbeds = []
shared_testbeds = []


@contextmanager
def run_testbed(directory, topology, **options):
    """Run a testbed, and keep only its logs: pytest retains the directories of its last three runs."""
    try:
        with Testbed.start(directory, topology, **options) as testbed:
            running_testbeds.append(testbed)
            try:
                yield testbed
            finally:
                running_testbeds.remove(testbed)
    finally:
        for name in ("data", "faults", "tape/files"):
            shutil.rmtree(directory / name, ignore_errors=True)


@pytest.fixture(scope="module")
def topology():
    """The topology of `testbed`. Override this fixture in a module to change it."""
    return Topology()


@pytest.fixture(scope="module")
def testbed(topology, tmp_path_factory):
    """A testbed that the tests of one module share."""
    with run_testbed(tmp_path_factory.mktemp("testbed"), topology) as testbed:
        shared_testbeds.append(testbed)
        yield testbed
        shared_testbeds.remove(testbed)


def restore_health(testbed):
    if testbed.get_status().shaped:
        testbed.faults.heal_network()
    stopped_processes = [process for process in testbed.list_processes() if process.state != "running"]
    for process in stopped_processes:
        undo_fault = testbed.faults.resume_process if process.state == "paused" else testbed.faults.restart_process
        undo_fault(process.name)
    if stopped_processes:
        testbed.wait_until_ready()


@pytest.fixture(autouse=True)
def check_shared_testbed(request):
    """Start each test with all processes running and connected, and fail the test in which one crashes."""
    testbed = request.getfixturevalue("testbed") if "testbed" in request.fixturenames else None
    is_shared = testbed in shared_testbeds
    if is_shared:
        restore_health(testbed)
    yield
    if is_shared:
        assert not [process.name for process in testbed.list_processes() if process.state == "exited"]


@pytest.fixture
def start_testbed(tmp_path_factory):
    """A function that starts a testbed for one test."""
    with ExitStack() as stack:

        def start(topology=None, **options):
            return stack.enter_context(run_testbed(tmp_path_factory.mktemp("testbed"), topology, **options))

        yield start


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """Add the services' warnings and tracebacks to the report of a failed test."""
    report = yield
    for testbed in running_testbeds if report.failed else ():
        for path in sorted(Path(testbed.directory, "logs").glob("*.log")):
            lines = [line for line in path.read_text(errors="replace").splitlines() if '"level": "info"' not in line]
            if lines and not path.name.startswith("etcd"):
                report.sections.append((str(path), "\n".join(lines[-LOG_LINE_COUNT:])))
    return report

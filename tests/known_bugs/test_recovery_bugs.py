"""Open bugs in outages. Each test has its own testbed."""

import json

import pytest

import costage
from costage.client import counters
from costage.testbed import wait_until
from tests.known_bugs.support import (
    DATASET,
    TIMEOUT,
    archive_dataset,
    check_promise,
    mark_known_bug,
)
from tests.programs import pause_processes


@pytest.fixture
def testbed(start_testbed, topology):
    testbed = start_testbed(topology)
    archive_dataset(testbed)
    return testbed


@mark_known_bug("K15")
def test_reservation_does_not_complete_after_a_worker_has_reached_no_agent(testbed, tmp_path):
    def hold_reservation():
        reservation = costage.Client().reserve(DATASET, site="east", workers=1, rate="1MB/s", time="10m")
        (tmp_path / "options.json").write_text(json.dumps(reservation.storage_options))
        (tmp_path / "reserved").touch()
        wait_until((tmp_path / "failed").exists, TIMEOUT)
        return reservation.release().state

    def read_file():
        counters._ROOT = tmp_path  # The worker's host has its own shared memory.
        with pytest.raises(costage.CostageTimeoutError):
            costage.open(DATASET[0], timeout=1, **json.loads((tmp_path / "options.json").read_text())).read()

    holder = testbed.start_function("east", hold_reservation)
    wait_until((tmp_path / "reserved").exists, TIMEOUT)
    testbed.faults.partition_network("west")
    with pause_processes(testbed, testbed.list_processes("agent", "west")):
        testbed.run_function("west", read_file)
        (tmp_path / "failed").touch()
        state = holder.wait_for_result()
    check_promise(state != "completed", "the reservation completes, although its worker's read failed")

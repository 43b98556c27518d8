"""HTTPS requests that no gateway receives."""

import pytest

import costage
from costage.testbed.interfaces import GatewayConnection
from tests.known_bugs.support import DATASET, archive_dataset, check_promise, mark_known_bug


@mark_known_bug("L9")
def test_reservation_whose_client_never_reaches_its_gateway_does_not_complete(testbed):
    def read_in_reservation():
        reservation = costage.Client().reserve(DATASET, site="east", workers=1, rate="1MB/s", time="10m")
        connection = GatewayConnection()
        connection.authorization = f"Bearer {reservation.storage_options['token']}"
        with pytest.raises(ConnectionError):
            connection.fetch_reply("GET", DATASET[0])
        return reservation.release().state

    archive_dataset(testbed)
    testbed.faults.kill_process("gateway-west")
    check_promise(testbed.run_function("west", read_in_reservation) != "completed", "completed without its input")

import pytest

from costage.blockserver.scheduler import SHORTAGE_DELAY, ReadScheduler
from costage.protocol.capabilities import Claims, RequestClass


@pytest.mark.parametrize(("now", "expected"), [(10.0, "second"), (11.0 + 2 * SHORTAGE_DELAY, "first")])
def test_reserved_reads_follow_deadlines_until_a_shortage(now, expected):
    scheduler = ReadScheduler("east", 100e6, 1.0)
    for order, (connection, deadline) in enumerate({"first": 11.0, "second": 10.0}.items()):
        claims = Claims("demo", 0, RequestClass.RESERVED_READ, order, order, 10e6)
        scheduler.add_connection(connection, claims, "east", deadline)
    assert list(scheduler.choose_flow(now)[0].connections) == [expected]

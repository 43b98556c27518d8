import pytest

from costage.testbed import LinkConditions, Server, Site, Tape, Topology
from tests.cluster.conftest import check_shared_testbed, start_testbed, testbed  # noqa: F401


@pytest.fixture(scope="module")
def topology():
    servers = (Server(2),)
    return Topology(
        (Site("archive", 0, servers), Site("east", 4, servers), Site("west", 0, servers, gateway=True)),
        default_link=LinkConditions(round_trip=0.004),
        tape=Tape(drives=1, mount_time=0.1, seek_time=0.01),
    )

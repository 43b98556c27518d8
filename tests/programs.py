"""What the tests of the user interfaces share."""

import os
import shutil

import pytest

from costage.testbed import LinkConditions, Server, Site, Tape, Topology, User

INTERFACE_TOPOLOGY = Topology(
    sites=(
        Site("archive", servers=(Server(count=2),)),
        Site("east", slots=24, servers=(Server(count=4),), gateway=True),
        Site("west", slots=24, servers=(Server(count=2),)),
    ),
    users=(User("demo"), User("other")),
    tape=Tape(mount_time=0.2, seek_time=0.01),
    default_link=LinkConditions(round_trip=0.004),
)


def require_programs(*names):
    """Skip where a system package is missing, since `make test` needs no root. In CI the test fails instead."""
    missing_names = [name for name in names if not shutil.which(name)]
    return pytest.mark.skipif(bool(missing_names) and not os.environ.get("CI"), reason=f"{missing_names} not in PATH")

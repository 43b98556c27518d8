"""The movers get no more buffer than the peer's drives."""

from msgspec.structs import replace

from costage.testbed.topology import Topology

SPOOL_TIME = 30.0


def limit_spools(topology: Topology) -> Topology:
    """Return `topology` with spools that hold `SPOOL_TIME` of a drive's streaming."""
    return replace(topology, tape=replace(topology.tape, spool_capacity=round(SPOOL_TIME * topology.tape.rate)))

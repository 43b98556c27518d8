"""The movers get no more buffer than the peer's drives."""

from msgspec.structs import replace

from benchmarks.goodput.workload import Workload
from costage.testbed.topology import Topology


def limit_spools(workload: Workload) -> Topology:
    """Return the workload's topology with spools that hold `spool_time` of a drive's streaming."""
    tape = workload.topology.tape
    return replace(
        workload.topology, tape=replace(tape, spool_capacity=round(workload.parameters.spool_time * tape.rate))
    )

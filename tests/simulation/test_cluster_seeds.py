"""Replay a failure with `python -m tests.simulation.simulator SEED`."""

import pytest

from tests.simulation.simulator.cluster import Cluster


@pytest.mark.parametrize("seed", [*range(250), 20938, 21305, 22037, 22960])
def test_promises_hold_and_cluster_converges(seed):
    Cluster(seed).run()

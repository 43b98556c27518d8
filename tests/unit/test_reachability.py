import random
from types import SimpleNamespace

import numpy as np
import pytest

from costage.broker.indexes import StateIndexes
from costage.model.config import SiteConfig, TapeConfig
from costage.model.records import Replica, ReplicaState, Server, ServerState
from costage.model.state import ClusterState
from costage.model.striping.domains import build_layout
from tests.striping import remove_parity


@pytest.mark.parametrize("down_count", [1, 2, 5, 19])
def test_vectorized_reachability_equals_that_of_each_replica(down_count):
    generator, state, names = random.Random(down_count), ClusterState(), [f"s{index}" for index in range(20)]
    for index, name in enumerate(names):
        state.apply(
            Server(name, "a", "", 2**50, 1.0, "", ServerState.UNREACHABLE if index < down_count else ServerState.UP)
        )
    state.apply(build_layout(1, "a", dict.fromkeys(names, 1)))
    state.apply(remove_parity(build_layout(2, "a", dict.fromkeys(names, 1))))
    for file_id in range(2000):
        size, content_id = int(2 ** generator.uniform(18, 33)) * (file_id % 50 > 0), generator.getrandbits(63)
        state.apply(Replica(file_id, "a", ReplicaState.SEALED, 1, generator.choice((1, 2)), size, content_id))
    config = SimpleNamespace(sites=[SiteConfig("a")], recall_window=1.0, tape=TapeConfig(""))
    indexes = StateIndexes(config, state, None, 0.0)
    expected = list(map(indexes.context.servers.is_replica_reachable, state.files.iterate_replicas()))
    assert indexes.replicas.get_reachable(np.arange(2000)).astype(bool).tolist() == expected
    assert set(expected) == {False, True}

"""The lookups of many workers that share one mount."""

import math
from functools import partial
from types import SimpleNamespace
from unittest.mock import MagicMock

from costage.client.read.locations import LOOKUP_BATCH_SIZE, Locator
from costage.model.records import Capability, ClusterMap, FileLocation
from costage.protocol.api.user_api import LocatedFile, Locations
from costage.testbed import wait_until

WORKER_COUNT = 20


def test_workers_do_not_evict_the_locations_that_others_have_not_opened_yet(monkeypatch):
    def call_agent(request, timeout):
        files = [LocatedFile(path, "", FileLocation(1, 1, b"", ())) for path in request.paths]
        return Locations(files, ClusterMap({}, {}), Capability(b"", b"", math.inf))

    monkeypatch.setenv("COSTAGE_WORKER_THREADS", str(WORKER_COUNT))
    locator = Locator(SimpleNamespace(site="east", job_id=None, call=call_agent), MagicMock(), MagicMock(), MagicMock())
    shares = [[f"/data/{worker}/{index}" for index in range(LOOKUP_BATCH_SIZE)] for worker in range(WORKER_COUNT)]
    for paths in shares:
        locator.start_lookup(paths, math.inf)
        wait_until(partial(locator.get_cached_file, paths[-1]), interval=0.01)
    for paths in shares:
        for path in paths[1:]:
            assert locator.get_cached_file(path) is locator.start_lookup([path], math.inf)

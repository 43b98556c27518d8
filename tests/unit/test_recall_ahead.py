"""Which cold files the mount recalls before they are opened."""

import pytest

from costage.access.mount.recall_ahead import MIN_RUN_LENGTH, RecallPredictor
from costage.protocol.user_api import Entry

PATHS = [f"/data/{index:03}" for index in range(300)]


@pytest.fixture
def predictor():
    predictor = RecallPredictor()
    cached_entry = Entry("/data/cached", sites=("east",), is_on_tape=True)
    predictor.record_listing("/data", [*(Entry(path, is_on_tape=True) for path in PATHS), cached_entry])
    return predictor


def test_scan_is_recalled_in_few_batches_that_never_outnumber_its_opens(predictor):
    batches = []
    for open_count, path in enumerate(PATHS, 1):
        batches += filter(None, [predictor.record_open(path), predictor.record_open(path)])
        assert not batches or PATHS.index(batches[-1][-1]) < 2 * open_count
    assert [path for batch in batches for path in batch] == PATHS[MIN_RUN_LENGTH:]
    assert len(batches) < 20


@pytest.mark.parametrize("paths", [PATHS[: MIN_RUN_LENGTH - 1], PATHS[::2], PATHS[::-1], PATHS[:1] * 10])
def test_other_opens_recall_nothing_further(predictor, paths):
    assert not any(map(predictor.record_open, paths))

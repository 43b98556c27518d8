"""Which cold files an agent recalls before they are opened."""

import pytest

from costage.agent.best_effort import MIN_RUN_LENGTH, RECALL_FACTOR, RecallPredictor
from costage.model.identity import Identity
from costage.model.records import FileInfo
from costage.model.state import ClusterState
from costage.store.catalog.index import Catalog
from costage.store.names.namespace import Namespace

FILES = [FileInfo(index, f"/data/{index:03}", 1, index, "adler32:1", "T1", index) for index in range(300)]
ALICE = Identity("alice")


def create_predictor(is_cold=lambda file_id: True):
    (catalog := Catalog()).add_files(FILES)
    return RecallPredictor(Namespace(catalog, ClusterState()), is_cold)


def test_scan_is_recalled_in_few_batches_that_are_bounded_by_its_opens():
    predictor, batches = create_predictor(), []
    for open_count, file in enumerate(FILES, 1):
        batches += filter(None, [predictor.record_open(ALICE, file), predictor.record_open(ALICE, file)])
        assert not batches or batches[-1][-1] < (1 + RECALL_FACTOR) * open_count
    assert [file_id for batch in batches for file_id in batch] == list(range(MIN_RUN_LENGTH, len(FILES)))
    assert len(batches) < 5


@pytest.mark.parametrize("files", [FILES[: MIN_RUN_LENGTH - 1], FILES[::2], FILES[::-1], FILES[:1] * 10])
def test_other_opens_recall_nothing_further(files):
    predictor = create_predictor()
    assert not any(predictor.record_open(ALICE, file) for file in files)


def test_cached_files_continue_a_run_but_begin_none():
    predictor = create_predictor(lambda file_id: file_id in (10, 15))
    assert [predictor.record_open(ALICE, file) for file in FILES[:14]] == [[]] * 13 + [[15]]


def test_interleaved_scans_are_separate_runs_and_users_share_none():
    predictor = create_predictor()
    batches = [predictor.record_open(ALICE, FILES[start + index]) for index in range(4) for start in (0, 100)]
    assert [batch[0] for batch in batches if batch] == [4, 104]
    assert not any(predictor.record_open(Identity(f"user{index}"), FILES[200 + index]) for index in range(10))

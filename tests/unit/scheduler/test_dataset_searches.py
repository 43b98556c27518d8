"""A long search for a dataset's files pauses, and gives the result of an uninterrupted one."""

import pytest

from costage.model.errors import QuotaExceededError
from costage.model.identity import Identity
from costage.model.records import FileInfo, Output
from costage.protocol.api.job_api import CancelJob, RetryJob
from costage.store.names import namespace
from costage.store.names.dataset_searches import SearchPendingError

GLOB = "/data/*/000[01]"


@pytest.fixture
def model(create_model):
    model = create_model({"a": 10, "b": 10, "c": 10})
    model.core.context.namespace.dataset_searches.max_name_count = 4
    return model


def list_paths(model, job_id):
    return [file.path for file in model.core.context.namespace.get_files(model.state.jobs[job_id].file_ids).values()]


def submit_job(model, dataset, **fields):
    for _ in range(10):
        try:
            return model.submit(dataset, **fields)
        except SearchPendingError as error:
            while not error.search.is_finished:
                error.search.run_slice(4)
    raise AssertionError("the search restarts for ever")


def test_paused_submission_changes_nothing_and_continues_later(model):
    with pytest.raises(SearchPendingError, match="4 names"):
        model.submit(GLOB)
    assert not model.state.jobs and not model.core.take_changes()
    job_id = submit_job(model, GLOB, secondary=("/data/*/0009",))
    expected = [f"/data/{name}/000{index}" for name in "abc" for index in (0, 1)]
    assert list_paths(model, job_id) == expected + [f"/data/{name}/0009" for name in "abc"]


def test_import_discards_a_kept_search(model):
    submit_job(model, GLOB)
    model.core.context.namespace.catalog.add_files([FileInfo(100, "/data/a2/0000", 1, 100, "adler32:00000001")])
    assert "/data/a2/0000" in list_paths(model, submit_job(model, GLOB))


def test_paused_search_keeps_the_limit_on_names(model, monkeypatch):
    monkeypatch.setattr(namespace, "MAX_SCANNED_ENTRY_COUNT", 20)
    with pytest.raises(QuotaExceededError, match="at most 20 names"):
        submit_job(model, "/data/*/*1")


def test_ticks_finish_the_searches_of_more_dependent_jobs_than_are_kept(model):
    first_id = model.submit("/data/a")
    patterns = [f"/data/*/*[1{letter}]" for letter in "abcdefghijklmnopqrst"]
    job_ids = [submit_job(model, pattern, after=(str(first_id),), worker_count=1) for pattern in patterns]
    model.advance_until(lambda: all(model.state.jobs[job_id].file_ids for job_id in job_ids))
    assert all(list_paths(model, job_id) == [f"/data/{name}/0001" for name in "abc"] for job_id in job_ids)


def test_search_for_the_exclusions_of_a_retry_pauses(model):
    job_id = model.submit("/data/a")
    model.call(CancelJob(str(job_id)), identity := Identity("demo"))
    request = RetryJob(str(job_id), exclude=(GLOB,))
    with pytest.raises(SearchPendingError) as error:
        model.call(request, identity)
    error.value.search.run_slice(None)
    model.call(request, identity)
    assert list_paths(model, job_id) == [f"/data/a/000{index}" for index in range(2, 10)]


def add_outputs(model, *names):
    for name in names:
        file_id = 1000 + len(model.state.outputs)
        model.core.context.apply(Output(f"/outputs/demo/{name}", file_id, 1, file_id, "adler32:00000001", "demo", 0.0))


def resolve_paths(model, pattern):
    files = model.core.context.namespace.resolve_dataset([pattern], may_pause=True)
    return [file.path.removeprefix("/outputs/demo/") for file in files]


@pytest.mark.parametrize("pattern", ["/outputs/demo/b", "/outputs/demo/b/*"])
@pytest.mark.parametrize("added_name", ["a/0", "b/0"], ids=["other directory", "before the search's position"])
def test_paused_search_of_outputs_gives_those_at_its_end(model, pattern, added_name):
    names = [f"b/{index}" for index in range(10, 40)]
    add_outputs(model, *names)
    with pytest.raises(SearchPendingError) as pending:
        resolve_paths(model, pattern)
    add_outputs(model, added_name)
    pending.value.search.run_slice(None)
    if added_name.startswith("b/"):
        names.insert(0, added_name)
        with pytest.raises(SearchPendingError) as pending:
            resolve_paths(model, pattern)
        pending.value.search.run_slice(None)
    assert resolve_paths(model, pattern) == names


def test_search_of_outputs_that_keep_changing_finishes(model):
    add_outputs(model, *(f"b/{index}" for index in range(10, 40)))
    for index in range(3):
        with pytest.raises(SearchPendingError):
            resolve_paths(model, "/outputs/demo/b")
        add_outputs(model, f"b/{index}")
    assert len(resolve_paths(model, "/outputs/demo/b")) == 33

"""Globs on the mount omit no unfinished job."""

import os
from unittest.mock import Mock

import pytest

from costage.access.mount import glob_expansions, unfinished_jobs
from costage.access.mount.aliases import Aliases
from costage.model.errors import ConflictError
from costage.protocol.user_api import Entry, PartialResult

ROOT = "/outputs/demo"


def test_oldest_unfinished_job_shows_the_last_file_of_the_oldest_finished_job(monkeypatch):
    def list_unfinished_results(_, request, path):
        job_ids = range((request.before_job_id or 101) - 1, 0, -1)[:32]
        return [PartialResult(f"{path}/{job_id}", "failed", job_id) for job_id in job_ids]

    def list_directory(path):
        return [Entry(f"{path}/file{index}") for index in range(2000 if path == f"{ROOT}/101" else 1)]

    monkeypatch.setattr(unfinished_jobs, "run_query", list_unfinished_results)
    client = Mock(session=Mock(allow_incomplete=False), list_directory=list_directory)
    jobs = unfinished_jobs.UnfinishedJobs(client, Aliases(), Mock())
    entries = jobs.list_extra_entries(0, ROOT, [Entry(f"{ROOT}/{job_id}", True) for job_id in range(101, 201)])
    assert Entry(f"{ROOT}/1.unfinished", True) in entries
    assert not jobs.stat_aliased_path(f"{ROOT}/1.unfinished/file1999").is_directory


@pytest.mark.parametrize("event", ["nothing", "path appears", "job finishes"])
def test_match_is_refused_unless_the_process_has_waited_for_the_omitted_job(monkeypatch, event):
    monkeypatch.setattr(glob_expansions, "_RECHECK_DELAY", 0)
    client = Mock(list_unfinished_results=lambda *_: [] if event == "job finishes" else [Mock()])
    expansions, process_id = glob_expansions.GlobExpansions(client, Aliases()), os.getpid()
    expansions.begin_expansion(process_id, {f"{ROOT}/2": ConflictError("job 2 is running")}, {f"{ROOT}/1"})
    expansions.record_visit(process_id, f"{ROOT}/2/0", has_failed=True)
    if event == "path appears":
        expansions.record_visit(process_id, f"{ROOT}/2/0")
    expansions.record_visit(process_id, f"{ROOT}/1/0")
    assert bool(expansions.find_refusal(process_id, f"{ROOT}/1/0/result")) == (event == "nothing")

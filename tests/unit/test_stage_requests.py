"""In a request of the gateway's Tape REST API, a bad file fails alone."""

import asyncio
from types import SimpleNamespace

import pytest

from costage.access.gateway.stage_requests import start_request
from costage.agent.bulk_stat import stat_paths
from costage.model.errors import JobRefusedError, PathNotFoundError
from costage.model.identity import Identity
from costage.model.jobs import JobState, JobStatus


class FakeClient:
    """Refuses a job of more than 10 bytes."""

    def __init__(self, sizes):
        self.sizes, self.jobs, self.statuses = sizes, [], []
        self.session, self.lookup_count = SimpleNamespace(call=self.stat_paths), 0

    def stat_paths(self, request):
        async def stat_path(identity, request):
            return self.stat(request.path)

        self.lookup_count += 1
        return asyncio.run(stat_paths(stat_path, Identity("demo"), request))

    def stat(self, path):
        if path not in self.sizes:
            raise PathNotFoundError(f"{path}: no such file")
        return SimpleNamespace(size=self.sizes[path], sites=(), is_directory=False, is_on_tape=True)

    def stage(self, paths, label, dry_run=False):
        if sum(self.stat(path).size for path in paths) > 10:
            raise JobRefusedError("it can never fit")
        if not dry_run:
            self.jobs.append(paths)
            self.statuses.append(JobStatus(len(self.statuses), JobState.COMPLETED))
        return SimpleNamespace(id=len(self.jobs) - 1)

    def get_job(self, job_id):
        return SimpleNamespace(last_status=self.statuses[job_id], cancel=lambda: None)


def list_failed_paths(client, request):
    for _ in request.files:
        request.update_files(client)
    assert not request.list_pending_files()
    assert {file.path for file in request.files if file.state == "COMPLETED"} <= set().union(*client.jobs)
    return [file.path for file in request.files if file.state != "COMPLETED"]


def test_request_and_each_poll_need_one_lookup():
    client = FakeClient({f"/data/{index}": 0 for index in range(1000)})
    request = start_request(client, Identity("demo"), list(client.sizes))
    client.statuses[0] = JobStatus(0, JobState.QUEUED)
    request.update_files(client)
    assert (client.lookup_count, len(client.jobs), len(request.list_pending_files())) == (2, 1, 1000)


@pytest.mark.parametrize(("size", "job_count"), [(1, 1), (4, 3)])
def test_oversized_file_and_invalid_path_fail_alone(size, job_count):
    client = FakeClient({f"/data/{index}": 11 if index == 2 else size for index in range(6)})
    request = start_request(client, Identity("demo"), [*client.sizes, "relative"])
    assert (list_failed_paths(client, request), len(client.jobs)) == (["/data/2", "relative"], job_count)


@pytest.mark.parametrize(
    ("state", "code", "reason", "expected_paths"),
    [
        ("failed", "input_removed", "/data/a was replaced or removed in the catalog", []),
        ("failed", "recall_failed", "cannot recall /data/a b: 3 tape reads failed", ["/data/a b"]),
        ("revoked", "start_deadline", "missed its start deadline", []),
    ],
)
@pytest.mark.parametrize("removed_paths", [[], ["/data/c"]])
def test_other_files_of_an_ended_job_are_staged_again(state, code, reason, expected_paths, removed_paths):
    client = FakeClient(dict.fromkeys(["/data/a", "/data/a b", "/data/c"], 1))
    request = start_request(client, Identity("demo"), list(client.sizes))
    client.statuses[0] = JobStatus(0, JobState(state), code, reason)
    for path in removed_paths:
        del client.sizes[path]
    assert list_failed_paths(client, request) == expected_paths + removed_paths

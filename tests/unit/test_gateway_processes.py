"""What the gateway's requests and processes share."""

import asyncio
from pathlib import Path
from types import SimpleNamespace

from costage.access.gateway.context import IDENTITY
from costage.access.gateway.job_reads import JobReads, TaskRecorder, _GetTaskState
from costage.access.gateway.users import MAX_USER_REQUEST_COUNT, Users
from costage.model.identity import Identity


async def test_requests_beyond_a_users_limit_wait_in_order_and_delay_no_other_user():
    async def handle_request(request):
        started_indexes.append(request["index"])
        await may_finish.wait()

    users, started_indexes, may_finish = Users(Path(), "east", None, None), [], asyncio.Event()
    names = ["demo"] * (MAX_USER_REQUEST_COUNT + 2) + ["other"]
    requests = [{IDENTITY: Identity(name), "index": index} for index, name in enumerate(names)]
    replies = asyncio.gather(*(users.admit_request(request, handle_request) for request in requests))
    await asyncio.sleep(0)
    assert started_indexes == [*range(MAX_USER_REQUEST_COUNT), len(names) - 1]
    may_finish.set()
    await replies
    assert started_indexes[-2:] == [MAX_USER_REQUEST_COUNT, MAX_USER_REQUEST_COUNT + 1]


async def test_probe_sees_the_records_of_every_process():
    def call_all(message):
        return [process.handle_call(message) for process in processes]

    async def probe_task():
        return await processes[2]._fetch_last_failure(_GetTaskState(first.task, "host"))

    processes, session = [JobReads("gateway", call_all) for _ in range(3)], SimpleNamespace(get_task_index=lambda: 4)
    first, second = (TaskRecorder(each, Identity("demo", job_id=1), session) for each in processes[:2])
    first.mark_output("/outputs/demo/a")
    processes[0].record_rejection("host")
    assert ((failure := await probe_task()).unsaved_path, failure.rejection_age < 60) == ("/outputs/demo/a", True)
    second.record_request()
    second.unmark_output("/outputs/demo/a")
    second.record_failure("/data/a", OSError("cause")).cancel()
    failure = await probe_task()
    assert (failure.message, failure.unsaved_path, failure.rejection_age < 60) == ("cause", "", False)

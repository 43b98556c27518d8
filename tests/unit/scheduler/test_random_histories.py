"""In seeded random histories, a follower decodes every delta, and every job ends and releases everything."""

import contextlib
import random

import pytest
from msgspec.structs import replace

from costage.model.errors import ConflictError, JobRefusedError, PathNotFoundError, UsageError
from costage.model.identity import Identity
from costage.model.jobs import JobKind, JobState, RevokePolicy
from costage.model.records import Output
from costage.model.state import Delta
from costage.protocol.api.job_api import CancelJob, RetryJob
from costage.protocol.api.user_api import RemoveOutput
from costage.store.codec import encode_value
from costage.store.log import deltas as log
from costage.testbed.topology import Tape

DATASETS = ("/data/a", "/data/b", "/data/c", "/data/*/000[01]", "/data/a/0000")
OUTPUT_PATH = "/outputs/demo/input"
JOB_TABLES = ("jobs", "job_statuses", "job_plans", "task_grants", "recalls", "recall_charges", "outputs")


def submit_random_job(model, generator):
    job_ids = list(map(str, model.state.jobs))
    fields = {
        "site": generator.choice(["any", *sorted(model.sites.keys() - {"archive"})]),
        "worker_count": generator.choice([1, 3, 20]),
        "runtime": generator.choice([0.5, 3]),
        "time_limit": generator.choice([2, 30]),
        "on_revoke": generator.choice(list(RevokePolicy)),
        "secondary": generator.choice([(), ("/data/c/0000",), ("/data/a",)]),
        "after": tuple(generator.sample(job_ids, min(len(job_ids), generator.choice([0, 0, 0, 2])))),
    }
    fields |= generator.choice([{}, {"files_per_task": 1}, {"files_per_task": 4}, {"kind": JobKind.STAGE}])
    model.submit(generator.choice([*DATASETS, OUTPUT_PATH]), **fields)


def replace_output(model):
    """The output has no replica, so its readers wait until they are cancelled."""
    if output := model.state.outputs.get(OUTPUT_PATH):
        for job in [job for job in model.state.jobs.values() if output.file_id in job.file_ids]:
            model.call(CancelJob(str(job.job_id)))
        model.call(RemoveOutput(OUTPUT_PATH), Identity("demo"))
    else:
        model.core.context.apply(Output(OUTPUT_PATH, model.state.next_file_id, 1, 1, "adler32:1", "demo", model.now))


@pytest.mark.parametrize("seed", range(4))
def test_random_history_replays_and_ends(create_model, monkeypatch, seed):
    generator, follower = random.Random(seed), log.LoggedState()
    model = create_model({"a": 6, "b": 9, "c": 3}, tape=Tape(mount_time=2))

    def commit_changes():
        delta = Delta(follower.position.sequence + 1, 1, model.now, model.core.take_changes())
        follower.apply_entry(encode_value(log.LogEntry(follower.position.digest, delta)))

    def run_tick():
        blocked_ids = [job_id for job_id, job in model.state.jobs.items() if not job.file_ids]
        model.core.handle_tick(model.now)
        for job_id in blocked_ids:
            if model.state.jobs[job_id].file_ids:
                model.build_profile(job_id, 1)
        commit_changes()

    monkeypatch.setattr(model, "run_tick", run_tick)
    for _ in range(40):
        job_id = str(generator.choice([1, *model.state.jobs]))
        action = generator.choice(["submit"] * 5 + ["cancel", "retry", "output", "failover", "partition", "configure"])
        with contextlib.suppress(ConflictError, JobRefusedError, PathNotFoundError, UsageError):
            if action == "submit" or not model.state.jobs:
                submit_random_job(model, generator)
            elif action in ("cancel", "retry"):
                model.call(CancelJob(job_id) if action == "cancel" else RetryJob(job_id), Identity("demo"))
            elif action == "output":
                replace_output(model)
        commit_changes()
        if action == "failover":
            model.restart_broker(generator.choice([0, 4]))
        elif action == "partition" and "west" in model.sites:
            model.unreachable ^= {"west"}
        elif action == "configure" and "west" in model.sites and generator.random() < 0.3:
            model.remove_site("west")
        elif action == "configure":
            model.config = replace(model.config, headroom=generator.choice([0.1, 0.3]))
            model.restart_broker()
        model.advance(generator.choice([0, 0.5, 3]))
        model.advance_until(lambda: model.has_leader)
    model.unreachable -= model.sites.keys()
    if OUTPUT_PATH in model.state.outputs:
        replace_output(model)
    statuses = model.state.job_statuses
    model.advance_until(lambda: all(each.state.is_final for each in statuses.values()) and not model.state.job_plans)
    assert JobState.COMPLETED in {status.state for status in statuses.values()}
    assert not [status for status in statuses.values() if status.reason_code == "internal_error"]
    assert not model.state.task_grants and not model.core.scheduler.index.pinned.any()
    for name in JOB_TABLES:
        assert getattr(follower.state, name) == getattr(model.state, name), name

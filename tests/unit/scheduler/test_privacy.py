"""A token learns and controls only what its scopes cover, and a former reader blocks no owner."""

import pytest

from costage.model.errors import AccessDeniedError, ConflictError, PathNotFoundError
from costage.model.identity import Identity
from costage.model.jobs import JobKind, JobSpec, Notice, NoticeKind
from costage.model.records import Dataset, Output
from costage.protocol.api.job_api import CancelJob, GetJob, ListJobs, SubmitJob
from costage.protocol.api.user_api import RemoveOutput, SetShare

PUBLIC_READER = Identity("demo", ("storage.read:/data/public", "storage.stage:/data/public"))


def build_staging(dataset, **fields):
    return SubmitJob(JobSpec((dataset,), kind=JobKind.STAGE, **fields), "east")


def test_listing_hides_the_texts_of_other_users_notices(create_model):
    model = create_model({"a": 10})
    job_id = model.wait_for_state(model.submit("/data/a", worker_count=20, runtime=100), "running").id
    model.submit("/data/a", worker_count=20)
    model.advance(1)
    model.core.scheduler._lifecycle.add_notices(model.now, job_id, [Notice(NoticeKind.WARNING, "link", "/secret")])
    assert "/secret" in repr(model.call(ListJobs(), Identity("demo")))
    views = model.call(ListJobs(), Identity("bob"))
    assert "/secret" not in repr(views) and views[0].notices and "slots" in views[1].reason


def test_storage_token_controls_only_staging_within_its_scopes(create_model):
    model = create_model({"public": 2, "private": 2})
    public_id, private_id = (
        str(model.call(build_staging(f"/data/{name}", name=name), Identity("demo")).id)
        for name in ("public", "private")
    )
    for request in (GetJob(private_id), CancelJob(private_id), build_staging("/data/private", name="private")):
        with pytest.raises(AccessDeniedError):
            model.call(request, PUBLIC_READER)
    assert model.call(CancelJob(public_id), PUBLIC_READER).state == "cancelled"


@pytest.mark.parametrize("dataset", ["/data/pr*/*", "/data/absent*", "/data", "/data/private", "/data/absent"])
def test_denial_names_no_file_outside_the_scopes(create_model, dataset):
    model = create_model({"public": 2, "private": 2})
    with pytest.raises(AccessDeniedError, match="do not cover") as error:
        model.call(build_staging(dataset), PUBLIC_READER)
    assert "0000" not in str(error.value)
    assert model.call(build_staging("/data/pu*/*"), PUBLIC_READER).file_count == 2


def test_hidden_dataset_name_reveals_no_path(create_model):
    model = create_model({"a": 1})
    model.core.context.apply(Dataset("final", "alice", ("/outputs/alice/secret",)))
    with pytest.raises(PathNotFoundError, match="neither a dataset name"):
        model.call(build_staging("final"), Identity("bob"))


def test_job_of_a_former_reader_fails_instead_of_blocking_the_owner(create_model):
    model, path, owner = create_model({"a": 1}), "/outputs/alice/result", Identity("alice")
    model.core.context.apply(Output(path, model.state.next_file_id, 1, 1, "adler32:1", "alice", model.now))
    model.call(SetShare(path, "user bob", is_shared=True), owner)
    job_id = model.submit(path, user="bob")
    with pytest.raises(ConflictError, match="input of job"):
        model.call(RemoveOutput(path), owner)
    model.call(SetShare(path, "user bob", is_shared=False), owner)
    model.call(RemoveOutput(path), owner)
    view = model.get_job(job_id)
    assert view.state == "failed" and "no longer shared" in view.reason

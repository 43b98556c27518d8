"""Open faults of the control plane and the scheduler."""

import itertools

import pytest
from msgspec.structs import replace

from benchmarks.goodput.workload import File
from benchmarks.simulation.cluster_model import build_model_config
from costage.model.errors import QuotaExceededError
from costage.model.identity import Identity
from costage.model.jobs import JobSpec
from costage.model.records import UserPolicy
from costage.protocol.api.admin_api import SetUserPolicy
from costage.protocol.api.upload_api import ReserveUpload, UploadSpec
from costage.testbed import Server, Site, Tape, Topology
from tests.known_bugs.support import check_promise, mark_known_bug
from tests.unit.scheduler.conftest import FILE_SIZE, CheckedModel
from tests.unit.scheduler.test_retained_files import SITES


@mark_known_bug("K52")
def test_job_does_not_wait_for_the_recall_window_of_evicted_files():
    files = [File(f"/data/{name}/{index}", FILE_SIZE, name, index) for name in "ab" for index in range(8)]
    model = CheckedModel(build_model_config(Topology(sites=SITES, recall_window=86400)), files)
    for name in "ab":
        model.run_job(f"/data/{name}", runtime=1)
    view = model.get_job(model.submit("/data/a"))
    check_promise(view.reason_code != "recall_window", view.reason)


@mark_known_bug("control 16")
def test_waiting_job_keeps_its_last_copies_if_no_order_of_the_jobs_fits():
    names = "a", "a-cold", "b", "b-cold"
    files = [File(f"/data/{name}/{index}", FILE_SIZE, name, index) for name in names for index in range(4)]
    model = CheckedModel(build_model_config(Topology(sites=SITES, recall_window=86400)), files)
    model.run_job(("/data/a", "/data/b"), runtime=1)
    _, job_id = (model.submit((f"/data/{name}", f"/data/{name}-cold")) for name in "ab")
    model.advance(60)
    view = model.get_job(job_id)
    check_promise(view.reason_code != "recall_window", view.reason)


@mark_known_bug("K42")
def test_estimate_follows_the_observed_rate_of_small_recalls():
    """The mover reads two files for each report, as on a loaded host. An earlier job has shown that rate."""
    files = [File(f"/data/{name}/{index}", 1000, name, index) for name in "ab" for index in range(200)]
    model = CheckedModel(build_model_config(Topology(tape=Tape(drives=1, mount_time=0.1, seek_time=0.01))), files)
    (drive,) = model.drives.values()
    set_orders = drive.set_orders
    drive.set_orders = lambda reply: set_orders(replace(reply, orders=reply.orders[:2]))
    model.run_job("/data/a", runtime=1)
    view = model.submit_job(JobSpec(("/data/b",), ("true",), site="east", worker_count=1, rate=1e6), 1, "demo")
    estimated_wait = view.estimated_start - view.submitted_at
    actual_wait = model.wait_for_state(view.id, "running").started_at - view.submitted_at
    check_promise(actual_wait < 3 * estimated_wait, f"waited {actual_wait:.0f} s instead of {estimated_wait:.0f} s")


@mark_known_bug("T12-6")
@pytest.mark.parametrize(("site_count", "quota"), [(2, 10**10), (3, None)])
def test_other_users_take_no_reserved_output_space(site_count, quota):
    def count_accepted_uploads(identity):
        for index in itertools.count():
            spec = UploadSpec(str(index), f"/outputs/{identity.user}/part-{index}", 5 * 10**7, False, "east")
            try:
                model.call(ReserveUpload(spec), identity)
            except QuotaExceededError:
                return index

    sites = tuple(Site(name, 20, (Server(2, 2 * 10**9),)) for name in ("archive", "east", "west")[:site_count])
    model = CheckedModel(build_model_config(Topology(sites=sites)), [File("/data/a/0", FILE_SIZE, "a", 0)])
    job_id = model.wait_for_state(model.submit("/data/a", runtime=100, output_size=4 * 10**8), "running").id
    for user in ("ada", "bob", "carol"):
        model.call(SetUserPolicy(UserPolicy(user, output_quota=quota)))
        count_accepted_uploads(Identity(user))
    upload_count = count_accepted_uploads(Identity("demo", job_id=job_id))
    check_promise(upload_count >= 8, f"{upload_count} of the 8 uploads within the reservation were accepted")

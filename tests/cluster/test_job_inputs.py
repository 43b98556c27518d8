"""Secondary datasets, dependencies, and retries with other resources or fewer files."""

import json

import pytest

import costage
from costage.model.errors import ConflictError, UsageError
from costage.testbed import ArchiveFile, Server, Site, Tape, Topology, wait_until
from tests.programs import require_programs

pytestmark = require_programs("fusermount3")

TIMEOUT = 60
LIST_SCRIPT = "cp $COSTAGE_FILE_LIST list"


@pytest.fixture(scope="module")
def topology():
    sites = (Site("archive", 0, (Server(2),)), Site("east", 3, (Server(2),)))
    return Topology(sites, tape=Tape(drives=1, mount_time=0.5, seek_time=0.01), grace_period=2.0)


def archive_files(testbed, directory, count):
    files = [ArchiveFile(f"{directory}/{index}", 1000 * (index + 1), directory) for index in range(count)]
    return [file.path for file in testbed.archive_files(files)]


def submit_script(dataset, script, directory, **options):
    options = {"workers": 2, "rate": "1MB/s", "output": "list", "directory": directory} | options
    return costage.Client().submit(dataset, ["sh", "-ec", script], **options)


def read_lists(job_id):
    client = costage.Client()
    status = client.get_job(job_id).wait(TIMEOUT)
    assert status.state == "completed", status.reason
    entries = client.list_directory(f"/outputs/demo/{job_id}", recursive=True)
    return sorted(line for entry in entries for line in client.open(entry.path).read().decode().split())


@pytest.fixture
def run_costage(testbed, tmp_path):
    def run_command(*arguments):
        result = testbed.run_command("east", ["costage", *map(str, arguments)], cwd=tmp_path)
        assert result.returncode == 0, result.stderr
        return result.stdout.strip()

    return run_command


@pytest.mark.parametrize("options", [[], ["--files-per-task", 2]])
def test_secondary_files_are_staged_before_any_task_and_enter_no_share(testbed, run_costage, options):
    root = f"/data/secondary{len(options)}"
    paths, secondary_paths = archive_files(testbed, root, 5), archive_files(testbed, f"{root}/calibration", 2)
    script = f"costage stat --json {secondary_paths[1]} | grep -q east; costage cat {secondary_paths[0]} > /dev/null"
    options = [*options, "--secondary", f"{root}/calibration", "--workers", 2, "--output", "list"]
    job_id = run_costage("submit", root, *options, "--", "sh", "-ec", f"{script}; {LIST_SCRIPT}")
    assert testbed.run_function("east", read_lists, job_id) == paths
    status = json.loads(run_costage("status", job_id, "--json"))
    assert (status["file_count"], status["secondary_file_count"], status["notices"]) == (5, 2, [])


def test_job_that_reads_outside_its_datasets_is_told_the_option(testbed, tmp_path):
    paths = archive_files(testbed, "/data/outside", 2)
    script = f"costage cat {paths[1]} > list"
    status = testbed.run_function("east", lambda: submit_script(paths[0], script, tmp_path).wait(TIMEOUT))
    [notice] = status.notices
    assert status.state == "completed" and paths[1] in notice.reason and "--secondary" in notice.reason


def test_merge_runs_only_on_the_complete_result_of_its_dependency(testbed, tmp_path, run_costage):
    paths = archive_files(testbed, "/data/after", 4)
    (directory := tmp_path / "code").mkdir()

    def submit_merge(job_id):
        options = {"after": job_id, "workers": None, "files_per_task": 3, "name": "merge"}
        return submit_script(f"/outputs/demo/{job_id}", "cat {files} > list", directory, **options)

    def run_first_attempts():
        wait = f"until [ -e {tmp_path}/start ]; do sleep 0.1; done"
        first = submit_script(paths, f"{wait}; [ {{index}} = 0 -o -e {tmp_path}/fixed ]; {LIST_SCRIPT}", directory)
        merge = submit_merge(first.id)
        cancelled = submit_script("/data/none", "true", directory, after="merge", files_per_task=1)
        assert (merge.last_status.state, merge.last_status.reason_code) == ("queued", "dependency")
        assert (submit_merge(first.id).id, cancelled.cancel().state) == (merge.id, "cancelled")
        (tmp_path / "start").touch()
        status = merge.wait(TIMEOUT)
        assert (status.state, status.started_at) == ("failed", None) and f"job {first.id}" in status.reason
        assert submit_merge(first.id).id == merge.id
        return first.id, merge.id, cancelled.id

    first_id, merge_id, last_id = testbed.run_function("east", run_first_attempts)
    (tmp_path / "fixed").touch()
    run_costage("retry", first_id, merge_id, last_id)
    output = run_costage("run", f"/outputs/demo/{merge_id}", "--after", "merge", "--", "cat", "{files}")
    assert sorted(output.split()) == paths
    assert testbed.run_function("east", lambda: submit_merge(first_id).id) == merge_id
    assert "/data/none: no such file" in run_costage("status", last_id)


@pytest.mark.parametrize("files_per_task", [None, 1, 2])
def test_retry_excludes_a_corrupt_file(testbed, tmp_path, run_costage, files_per_task):
    paths = archive_files(testbed, root := f"/data/corrupt{files_per_task}", 6)
    testbed.tape.corrupt_file(paths[2])

    def submit_job():
        return submit_script(root, LIST_SCRIPT, tmp_path, files_per_task=files_per_task, name=root).wait(TIMEOUT)

    status = testbed.run_function("east", submit_job)
    assert status.state == "failed" and paths[2] in status.reason and "--exclude" in status.reason
    run_costage("retry", status.id, "--exclude", f"{root}/2*", "--time", "2h", "--rate", "2MB/s", "--memory", "1GB")
    assert testbed.run_function("east", read_lists, status.id) == paths[:2] + paths[3:]
    assert run_costage("logs", status.id) == ""
    repeated = testbed.run_function("east", submit_job)
    assert (repeated.id, repeated.time_limit, repeated.rate, repeated.excluded_file_count) == (status.id, 7200, 2e6, 1)


@pytest.mark.parametrize("files_per_task", [None, 1])
def test_exclusion_moves_no_file_to_another_task(testbed, tmp_path, files_per_task):
    paths = archive_files(testbed, f"/data/stable{files_per_task}", 5)
    save = "costage put list /outputs/demo/$COSTAGE_JOB_ID/{index}/partial"

    def run_job():
        script = f"{LIST_SCRIPT}; if grep /4 list; then {save}; sleep 2; exit 1; fi"
        job = submit_script(paths, script, tmp_path, files_per_task=files_per_task)
        assert job.wait(TIMEOUT).state == "failed"
        for error_type, dataset in [(ConflictError, paths[3]), (UsageError, paths), (FileNotFoundError, "/data/no")]:
            with pytest.raises(error_type):
                job.retry(exclude=dataset)
        with pytest.raises(UsageError):
            job.retry(workers=0 if files_per_task else 3)
        assert job.get_status().attempt == 0
        return read_lists(job.retry(exclude=paths[4]).id)

    assert testbed.run_function("east", run_job) == paths[:4]


@pytest.mark.parametrize("end", ["exit 1", f"sleep {TIMEOUT}"], ids=["failed", "cancelled"])
def test_excluded_task_leaves_the_local_files_of_the_others_whole(testbed, tmp_path, run_costage, end):
    paths = archive_files(testbed, f"/data/destructive-{end.split()[0]}", 2)
    script = "cp $COSTAGE_FILE_LIST result-{index}; shared=$COSTAGE_SUBMIT_DIRECTORY; test {index} = 1 || exit 0; "
    script += f"until test -e $shared/result-0; do sleep 0.1; done; rm result-*; touch $shared/removed; {end}"
    job_id = testbed.run_function(
        "east", lambda: submit_script(paths, script, tmp_path, workers=2, files_per_task=1, output=()).id
    )
    wait_until((tmp_path / "removed").exists, TIMEOUT)
    wait_until(lambda: '"completed_task_count": 1' in run_costage("status", job_id, "--json"), TIMEOUT)
    job = testbed.run_function(
        "east", lambda: getattr(costage.Client().get_job(job_id), "wait" if "exit" in end else "cancel")()
    )
    run_costage("retry", job.id, "--exclude", paths[1])
    run_costage("wait", job_id)
    assert [path.read_text().strip() for path in tmp_path.glob("result-*")] == paths[:1]


def test_command_line_above_a_quarter_of_the_usual_stack_runs(testbed, run_costage):
    directory = "/data/long" + f"/{'a' * 200}" * 17
    testbed.archive_files(ArchiveFile(f"{directory}/{index}", 10) for index in range(20))
    command = ["sh", "-c", "echo $#", "sh", *["{files}"] * 60]
    assert run_costage("run", "/data/long", "--workers", 1, "--", *command) == "1200"


def test_task_sees_no_change_of_an_earlier_task_in_its_directory(testbed, tmp_path, run_costage):
    paths = archive_files(testbed, "/data/reuse", 20)
    (tmp_path / "cuts").write_text("original")
    script = f"[ $(cat cuts) = original ]; mkdir scratch; echo modified > cuts; {LIST_SCRIPT}"
    options = ["--files-per-task", 1, "--workers", 1, "--output", "list"]
    job_id = run_costage("submit", "/data/reuse", *options, "--", "sh", "-ec", script)
    assert testbed.run_function("east", read_lists, job_id) == sorted(paths)


def test_retry_requeues_a_dependency_before_its_dependent(testbed, tmp_path, run_costage):
    paths = archive_files(testbed, "/data/order", 2)
    (directory := tmp_path / "code").mkdir()

    def run_first_attempts():
        first = submit_script(paths, f"[ -e {tmp_path}/fixed ]; {LIST_SCRIPT}", directory)
        second = submit_script(paths, LIST_SCRIPT, directory, after=first.id)
        assert second.wait(TIMEOUT).reason_code == "dependency_failed"
        return first.id, second.id

    first_id, second_id = testbed.run_function("east", run_first_attempts)
    (tmp_path / "fixed").touch()
    assert run_costage("retry", second_id, first_id).split() == [str(first_id), str(second_id)]
    assert testbed.run_function("east", read_lists, second_id) == paths

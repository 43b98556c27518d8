"""`costage share`, `costage quota`, and the refusal of jobs whose outputs cannot be saved."""

import json

import pytest

import costage
from costage.model.errors import AccessDeniedError
from costage.model.identity import Identity
from costage.testbed import ArchiveFile, Server, Site, Topology
from costage.testbed.topology import User


@pytest.fixture(scope="module")
def topology():
    sites = (Site("archive", 0, (Server(2),)), Site("east", 2, (Server(2),)))
    return Topology(sites, users=(User("demo"), User("ada")))


@pytest.fixture
def run_costage(testbed, tmp_path):
    def run_command(line, expected_status=0, **options):
        result = testbed.run_command("east", ["costage", *line.split()], cwd=tmp_path, **options)
        assert result.returncode == expected_status, result.stderr
        return result.stderr if expected_status else result.stdout

    return run_command


def test_quota_listing_has_a_user_with_only_a_token(testbed, run_costage):
    def list_sizes():
        return {row["user"]: row["output_size"] for row in json.loads(run_costage("admin quota --json", user="admin"))}

    assert "alice" not in list_sizes()
    run_costage("put - /outputs/alice/a", input="data", env={"BEARER_TOKEN": testbed.issue_token(Identity("alice"))})
    assert list_sizes().get("alice") == 4


def test_shared_directory_is_readable_only_by_its_grantees(testbed, run_costage):
    root = "/outputs/demo/result"
    for path in (f"{root}/a", f"{root}2/a"):
        run_costage(f"put - {path}", input="data")
    assert "private" in run_costage(f"cat {root}/a", 1, user="ada")
    run_costage(f"share {root} --user ada --group /cms")
    assert run_costage("ls --recursive --paths-only /outputs", user="ada").split() == [f"{root}/a"]
    assert run_costage(f"run {root} -- costage cat {root}/a", user="ada").strip() == "data"
    assert json.loads(run_costage("share --json", user="ada")) == [{"path": root, "grantee": "user ada"}]
    for line in (f"cat {root}2/a", f"rm {root}/a", f"share {root} --user bob"):
        assert "access denied" in run_costage(line, 1, user="ada")

    def read_file(**fields):
        token = testbed.issue_token(Identity("bob", **fields))
        return testbed.run_function("archive", lambda: costage.open(f"{root}/a", token=token).read())

    assert read_file(groups=("/cms",)) == b"data"
    for fields in ({"groups": ("/cms2",)}, {"groups": ("/cms",), "scopes": ("storage.read:/data",)}):
        with pytest.raises(AccessDeniedError):
            read_file(**fields)
    run_costage(f"share {root} --user ada --remove")
    assert "private" in run_costage(f"cat {root}/a", 1, user="ada")


def test_used_up_quota_queues_a_job_before_any_recall(testbed, run_costage):
    testbed.archive_files([ArchiveFile("/data/a", 1000)])
    quota = json.loads(run_costage("quota --json", user="ada"))
    assert 0 < quota["output_quota"] < quota["free_output_size"]
    run_costage("admin quota ada --outputs 2kB", user="admin")
    for name, option in (("a", "--output-size 1500B"), ("b", "--output out")):
        run_costage(f"put - /outputs/ada/{name}", input="x" * 1000, user="ada")
        job_id = run_costage(f"submit /data/a {option} -- true", user="ada").split()[0]
        status = json.loads(run_costage(f"status {job_id} --json", user="ada"))
        assert (status["state"], status["reason_code"]) == ("queued", "output_space")
        assert "output quota of ada" in status["reason"]
    assert "2 kB of 2 kB" in run_costage("quota", user="ada")
    assert testbed.tape.read_log() == []


@pytest.mark.parametrize(
    ("scope", "target"),
    [
        ("compute.create", "/outputs/.snapshots/demo/a"),
        ("storage.read:/outputs/demo/readable", "/outputs/demo/readable/a"),
        ("storage.modify:/outputs/demo/scratch", "/outputs/demo/scratch/a"),
        ("storage.read:/data", "/outputs/demo/shared/a"),
    ],
)
def test_rename_grants_no_access_that_the_token_lacks(testbed, run_costage, scope, target):
    source = "/outputs/demo/private/a"
    for path in (source, "/outputs/demo/shared/existing"):
        run_costage(f"put --overwrite - {path}", input="data")
    run_costage("share /outputs/demo/shared --user bob")
    token = testbed.issue_token(Identity("demo", ("storage.create:/", scope)))

    def rename_output(path, new_path):
        testbed.run_function("east", lambda: costage.Client(token=token).rename_output(path, new_path))

    with pytest.raises(AccessDeniedError):
        rename_output(source, target)
    rename_output(source, f"{source}.renamed")
    rename_output(f"{source}.renamed", source)
    testbed.run_function("east", lambda: costage.Client().rename_output(source, target))
    assert run_costage(f"cat {target}") == "data"

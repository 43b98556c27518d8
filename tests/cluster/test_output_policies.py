"""Group directories, `output_lifetime` and accounting, as users and operators see them."""

import json
from collections import Counter

import pytest

from costage.model.identity import Identity
from costage.testbed import ArchiveFile, Server, Site, Tape, Topology, User, wait_until

LIFETIME = 20


@pytest.fixture(scope="module")
def topology():
    sites = tuple(Site(name, slots=1, servers=(Server(count=2),)) for name in ("east", "west"))
    options = {"output_lifetime": f"{LIFETIME}s"}
    return Topology(
        sites=sites, tape=Tape(drives=1), users=(User("demo"), User("other"), User("ada")), config_overrides=options
    )


def test_job_saves_in_its_groups_directory_and_the_output_expires_after_a_notice(testbed, tmp_path):
    def run_costage(user, *arguments, groups=("/higgs",), check=True, **options):
        token = {"BEARER_TOKEN": testbed.issue_token(Identity(user, groups=groups))}
        return testbed.run_command("east", ["costage", *arguments], env=token, cwd=tmp_path, check=check, **options)

    assert run_costage("other", "ls", "/outputs/higgs").stdout == ""
    script = "echo 42 | costage put - /outputs/higgs/count.txt"
    run_costage("demo", "run", "--tasks", "1", "--", "sh", "-c", script)
    assert run_costage("other", "cat", "/outputs/higgs/count.txt").stdout == "42\n"
    for arguments in (["cat"], ["rm"], ["put", "--overwrite", "-"]):
        result = run_costage("other", *arguments, "/outputs/higgs/count.txt", groups=(), check=False, input="")
        assert result.returncode == 1 and "access denied" in result.stderr
    assert "needs another name" in run_costage("higgs", "ls", "/outputs/higgs", groups=(), check=False).stderr
    # A new version, so that the steps above need not fit in its lifetime.
    run_costage("other", "put", "--overwrite", "-", "/outputs/higgs/count.txt", input="43")
    script = "while ! costage ls /outputs/higgs | grep expires; do :; done; costage quota; costage stat --json $0"
    token = {"BEARER_TOKEN": testbed.issue_token(Identity("demo", groups=("/higgs",)))}
    result = testbed.run_command("east", ["sh", "-c", script, "/outputs/higgs/count.txt"], env=token, timeout=60)
    assert "such as /outputs/higgs/count.txt, will expire" in result.stderr
    entry = json.loads(result.stdout[result.stdout.index("{") :])
    assert entry["expires_at"] >= entry["saved_at"] + LIFETIME
    wait_until(lambda: not run_costage("demo", "ls", "/outputs/higgs").stdout, timeout=60)


def test_operator_sees_each_file_read_and_saved_once_also_after_an_agents_crash(testbed, tmp_path):
    def run_usage(*arguments, user="admin", check=True):
        command = ["costage", "admin", "usage", "--user", "ada", "--json", *arguments]
        return testbed.run_command("east", command, user=user, check=check)

    size = 3 * 2**20 + 5
    testbed.archive_files([ArchiveFile("/data/input", size)])
    script = 'echo 42 | costage put - "$0" && costage cat "$0" && costage rm "$0"'
    script += " && costage run /data/input --output copy -- sh -c 'costage cat /data/input > copy'"
    testbed.run_command("east", ["sh", "-c", script, "/outputs/ada/a b"], user="ada", cwd=tmp_path, check=True)
    records = list(map(json.loads, run_usage("--files").stdout.splitlines()))
    job_id = next(record["job_id"] for record in records if record["path"].endswith("/copy"))
    sizes = Counter()
    for record in records:
        sizes[record["action"], record["job_id"], record["path"]] += record["size"]
    assert (
        sizes["save", None, "/outputs/ada/a b"] == 3 and sizes["save", job_id, f"/outputs/ada/{job_id}/0/copy"] == size
    )
    # A reader may fetch a late block a second time.
    assert sizes["read", None, "/outputs/ada/a b"] >= 3 and sizes["read", job_id, "/data/input"] >= size
    (totals,) = json.loads(run_usage().stdout)
    assert totals["read_size"] == sum(record["size"] for record in records if record["action"] == "read")
    assert totals["saved_file_count"] == sum(record["action"] == "save" for record in records)
    (agent,) = testbed.list_processes("agent", "east")
    testbed.faults.kill_process(agent.name)
    testbed.faults.restart_process(agent.name)
    testbed.wait_until_ready()
    assert json.loads(run_usage("--since", "2020-01-01").stdout) == [totals]
    assert json.loads(run_usage("--since", "2200-01-01").stdout)[0]["read_size"] == 0
    assert run_usage("--since", "yesterday", check=False).returncode == 2

"""Group directories and `output_lifetime`, as users see them."""

import json

import pytest

from costage.model.identity import Identity
from costage.testbed import Server, Site, Tape, Topology, User, wait_until

LIFETIME = 12


@pytest.fixture(scope="module")
def topology():
    sites = tuple(Site(name, slots=1, servers=(Server(count=2),)) for name in ("east", "west"))
    options = {"output_lifetime": f"{LIFETIME}s"}
    return Topology(sites=sites, tape=Tape(drives=1), users=(User("demo"), User("other")), config_overrides=options)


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

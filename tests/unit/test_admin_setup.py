"""The configuration file, and the operator commands that need no running cluster."""

import datetime
import os
import re
import shlex
import subprocess
import tarfile
from pathlib import Path

import pytest

from costage.agent.compute.backends.local import LocalOptions
from costage.agent.compute.backends.slurm import SlurmOptions
from costage.cli.main import run_command_line
from costage.model import config
from costage.protocol.auth import pki
from costage.protocol.auth.capabilities import Claims, load_authority
from costage.protocol.auth.tokens import TokenVerifier
from tests.programs import require_programs


@pytest.fixture
def run_costage(tmp_path, monkeypatch, capsys):
    def run_costage(command_line, exit_status=0):
        actual_status, output = run_command_line(shlex.split(command_line)), capsys.readouterr()
        assert actual_status == exit_status, output.err
        return output.err if exit_status else output.out

    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("COSTAGE_CONFIG", "costage.toml")
    Path("costage.toml").write_text(run_costage("admin init --example").replace("/etc/costage", str(tmp_path)))
    run_costage("admin init")
    return run_costage


def edit_config(old, new):
    text = Path("costage.toml").read_text()
    assert old in text
    Path("costage.toml").write_text(text.replace(old, new))


def test_check_reports_an_expired_authority_also_after_a_reissue(run_costage, monkeypatch):
    Path("security/ca.pem").unlink()
    with monkeypatch.context() as patch:
        patch.setattr(pki, "CERTIFICATE_LIFETIME", datetime.timedelta(hours=-1))
        run_costage("admin init")
    run_costage("admin init")
    assert re.search("ca.pem expired .* rotate-keys", run_costage("admin check", 1))


def test_each_step_of_two_rotations_is_repeatable_and_trusts_the_previous_step(run_costage):
    for step in 2 * ("prepare", "activate", "retire"):
        token, grant = run_costage("admin token alice").strip(), load_authority("security").issue_grant("alice", 1)
        for _ in range(1 if step == "retire" else 2):
            run_costage(f"admin rotate-keys {step} --force")
        assert TokenVerifier("security").verify_token(token).user == "alice"
        load_authority("security").check_grant(Claims("alice", 0), 1, grant)
        run_costage("admin check")
    assert Path("security/capability.key").stat().st_size == 64
    log = Path("security/admin.log").read_text()
    assert token not in log and log.count('"user": "alice"') == 6


def test_example_is_valid_also_as_windows_saves_it(run_costage):
    expected = run_costage("admin check")
    assert "is valid: 3 sites, 6 block servers" in expected
    Path("costage.toml").write_text(Path("costage.toml").read_text(), encoding="utf-8-sig", newline="\r\n")
    assert run_costage("admin check") == expected


@pytest.mark.parametrize(
    ("old", "new", "exit_status", "cause"),
    [
        ("version = 1", "version = 2", 2, "version 2"),
        ("recall_window", "recall_widow", 2, "unknown field `recall_widow`"),
        ('"24h"', "24", 2, "$.recall_window"),
        (":7600", ":76000", 2, "a port from 1 to 65535"),
        ('"server-east-1"', '"server-east-0"', 2, "'server-east-0' appears 2 times"),
        ('"alice", site = "east"', '"alice", site = "est"', 2, "unknown site 'est'"),
        ("users = [", 'users = [{ name = "alice" },', 2, "'alice' appears 2 times"),
        ('"west"', '"any"', 2, "reserved"),
        ('["east", "west"]', '["east", "east"]', 2, "to itself"),
        ('"etcd-west", site = "west"', '"etcd-west", site = "east"', 2, "etcd members at 3 sites"),
        (
            "etcd = [",
            'etcd = [{ name = "e", site = "east", address = "e:1", peer_address = "e:2", data_directory = "/e" },',
            2,
            "2 of 4 etcd members",
        ),
        ('{ sites = ["east", "west"]', "#", 1, "no link joins the sites east and west"),
        ("costage/broker", "costage/agent", 1, "share the data_directory"),
        ("tape0.", "tape1.", 1, "does not name tape1.archive.example"),
        ('"slurm"', '"pbs"', 1, "compute_backend 'pbs'"),
        ("partition =", "queue =", 1, "compute_options of site east"),
        ('"/shared/costage/jobs"', '"jobs"', 1, "job_directory"),
        ("partition =", "start_timeout = 5, partition =", 1, "invalid duration"),
        ('backend = "command"', 'backend = "hpss"', 1, "tape backend 'hpss'"),
        ('backend = "command"', 'backend = "rest"', 1, "tape.options for the rest backend"),
        ("{path}", "{file}", 1, "invalid placeholder"),
    ],
)
def test_check_names_the_cause(run_costage, old, new, exit_status, cause):
    edit_config(old, new)
    assert cause in run_costage("admin check", exit_status)


def test_check_finds_problems_of_the_host(run_costage, tmp_path):
    edit_config("/srv/disk0/costage", str(tmp_path / "disk"))
    edit_config("18TB", "900PB")
    assert "does not exist" in run_costage("admin check disk0.east.example", 1)
    Path("disk").mkdir()
    assert "900 PB on a disk of" in run_costage("admin check server-east-0", 1)
    os.chmod("security/token.key", 0o644)
    Path("security/issuers").mkdir()
    Path("security/issuers/iam.json").write_text("{}")
    problems = run_costage("admin check", 1)
    assert "token.key has mode 644" in problems and "iam.json" in problems


def test_second_init_names_a_new_host_and_keeps_tokens_valid(run_costage):
    token = run_costage("admin token alice --scope storage.read:/data").strip()
    edit_config("tape0.", "tape1.")
    assert "admin init" in run_costage("admin join mover-0 --output host.tar", 2)
    run_costage("admin init")
    run_costage("admin check")
    identity = TokenVerifier("security").verify_token(token)
    assert (identity.user, identity.scopes, identity.is_admin) == ("alice", ("storage.read:/data",), False)


@pytest.mark.parametrize(
    "arguments", ["a/b", "a --lifetime 5", "a --lifetime 400d", "a --scope read", "a --admin --scope compute.read"]
)
def test_invalid_token_request_is_refused(run_costage, arguments):
    assert run_costage(f"admin token {arguments}", 2).count("\n") == 1


@pytest.mark.parametrize(
    ("host", "expected"),
    [
        ("", set()),
        ("disk0.east.example", {"service.key", "capability.key"}),
        ("head.east.example", {"service.key", "capability.key", "token.key"}),
    ],
)
def test_join_gives_a_host_only_its_keys(run_costage, host, expected):
    run_costage(f"admin join {host} --output host.tar")
    with tarfile.open("host.tar") as archive:
        keys = {Path(member.name).name: member.mode for member in archive if member.name.endswith(".key")}
    assert keys == dict.fromkeys(expected, 0o600)
    assert os.stat("host.tar").st_mode & 0o777 == 0o600
    assert "exists" in run_costage(f"admin join {host} --output host.tar", 1)


@require_programs("systemd-analyze")
def test_systemd_accepts_the_units(run_costage):
    edit_config("/srv/disk0/costage", "/srv/disk 0/100%")
    os.rename("costage.toml", "site's $config.toml")
    run_costage(
        """admin join head.east.example mover-0 server-east-0 --output host.tar --config "site's $config.toml" """
    )
    subprocess.run(["tar", "-xf", "host.tar", "etc/systemd"], check=True)
    units = list(Path("etc/systemd/system").iterdir())
    result = subprocess.run(["systemd-analyze", "verify", *units], capture_output=True, text=True)
    assert len(units) == 5 and result.returncode == 0 and "costage" not in result.stdout + result.stderr, result


def test_serve_needs_a_name_if_the_host_has_several_processes_of_the_role(run_costage):
    for index, site in enumerate(("archive", "east", "west"), start=1):
        edit_config(f"head.{site}.example", f"127.0.0.{index}")
    assert "--name broker-archive or broker-east or broker-west" in run_costage("serve broker", 2)


def test_worker_occupies_the_slots_that_its_cpus_or_memory_require():
    site = config.SiteConfig("east", 10, slot_cpus=2, slot_memory=4000)
    requests = [(None, None), (2, 4000), (3, 1), (1, 8001)]
    assert [site.count_slots(*request) for request in requests] == [1, 1, 2, 3]


def test_every_key_is_documented():
    documented = set(re.findall(r"`(\w+)`", (Path(__file__).parents[2] / "docs/configuration.md").read_text()))
    sections = [value for name, value in vars(config).items() if name.endswith("Config")] + [LocalOptions, SlurmOptions]
    assert {key for section in sections for key in section.__struct_fields__} <= documented


@pytest.mark.parametrize("name", ["service.key", "token.key", "capability.key"])
def test_repeated_init_names_the_key_that_it_replaces(run_costage, name):
    assert "Kept the keys" in run_costage("admin init")
    Path("security", name).unlink()
    assert run_costage("admin init").startswith(f"Replaced the missing {name} ")

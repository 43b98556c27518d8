"""A rolling upgrade under load, from this release to a planted successor. Each is installed in its own directory."""

import itertools
import json
import shutil
import subprocess
import sys
import sysconfig
import venv
from pathlib import Path

import pytest

import costage
from costage.testbed import ArchiveFile, Server, Site, Tape, Topology, wait_until
from costage.testbed.tape_content import generate_content

TIMEOUT = 120
FILE_SIZE = 200_000
PATHS = [f"/data/upgrade/{index}" for index in range(4)]
PATCHES = {
    "model/versions.py": [
        ('RELEASE = "', 'RELEASE = "next-'),
        ("LATEST_VERSION = ", 'ADDITIONS[max(ADDITIONS) + 1] = frozenset({"Planted"})\nLATEST_VERSION = '),
    ],
    "model/records.py": [("class Removal(", "class Planted(Record, frozen=True):\n    key: str\n\n\nclass Removal(")],
    "model/state.py": [
        ("    Receipt,\n", "    Planted,\n    Receipt,\n"),
        ("    | Receipt\n", "    | Planted\n    | Receipt\n"),
        ('"Receipt": self.receipts,', '"Receipt": self.receipts, "Planted": {},'),
    ],
    "broker/core.py": [
        (
            "        self.guard.handle_tick(now)\n",
            "        self.guard.handle_tick(now)\n"
            "        from costage.model import records, versions\n"
            "        state = self.context.state\n"
            "        if state.cluster_version == versions.LATEST_VERSION and not state.tables['Planted']:\n"
            "            self.context.apply(records.Planted('a'))\n",
        )
    ],
}
# A process that has imported part of one release fails on these modules of the other.
GUARDED_MODULES = "client/write/batches.py", "client/read/file.py", "client/session.py"
GUARD = "from costage.model.versions import RELEASE\nassert RELEASE.startswith('next-')\n"


def install_release(directory, is_successor):
    venv.create(directory, symlinks=True)
    (directory / "share").symlink_to(Path(sys.prefix, "share"))  # It has etcd, unless PATH does.
    packages = Path(sysconfig.get_path("purelib", vars={"base": directory}))
    (packages / "dependencies.pth").write_text("\n".join(map(sysconfig.get_path, ("purelib", "platlib"))))
    package = shutil.copytree(Path(costage.__file__).parent, packages / "costage")
    for name, replacements in PATCHES.items() if is_successor else ():
        text = (package / name).read_text()
        for old, new in replacements:
            assert text.count(old) == 1, (name, old)
            text = text.replace(old, new)
        (package / name).write_text(text)
    for name in GUARDED_MODULES if is_successor else ():
        (package / name).write_text((package / name).read_text() + GUARD)
    return [directory / "bin/python", "-I", "-m", "costage"]


class Upgrade:
    def __init__(self, start_testbed, directory):
        self.directory, self.processes = directory, []
        self.old, self.new = install_release(directory / "old", False), install_release(directory / "new", True)
        (directory / "current").symlink_to("old")
        options = {"python": str(directory / "current/bin/python")}
        sites = (
            Site("east", 4, (Server(count=3),), compute_options=options),
            Site("west", 0, (Server(count=3),), gateway=True),
        )
        self.testbed = start_testbed(Topology(sites=sites, tape=Tape(drives=1, mount_time=0.1)))

    def run_admin(self, command, *arguments):
        return self.testbed.run_command("east", [*command, "admin", *arguments], user="admin", timeout=TIMEOUT)

    def switch_link(self):
        (self.directory / "link").symlink_to("new")
        (self.directory / "link").rename(self.directory / "current")

    def start_service(self, command, process):
        self.testbed.faults.kill_process(process.name)
        with (self.testbed.directory / f"logs/{process.name}.log").open("a") as log:
            arguments = [*command, "serve", process.role, "--name", process.name]
            self.processes.append(self.testbed.start_command(process.name, arguments, stderr=log))

    def upgrade_service(self, process):
        def is_healthy():
            assert not [each.args for each in self.processes if each.poll() is not None]
            result = self.run_admin(self.old, "status", "--json")
            releases = json.loads(result.stdout or "{}").get("releases", {})
            is_upgraded = process.role == "etcd" or (releases.get(process.name) or {}).get("name", "")[:4] == "next"
            return result.returncode == 0 and is_upgraded

        self.start_service(self.new, process)
        wait_until(is_healthy, TIMEOUT, 0.3)


@pytest.fixture
def upgrade(start_testbed, tmp_path):
    yield (upgrade := Upgrade(start_testbed, tmp_path))
    for process in upgrade.processes:
        process.terminate()
    for process in upgrade.processes:
        process.wait()


def run_load(directory):
    """Save, read and run jobs with the previous release's client until `directory` has the file `stop`."""
    client = costage.Client()
    for index in itertools.count():
        content = generate_content(str(index), 0, FILE_SIZE)
        with client.open(path := f"/outputs/demo/load/{index}", "wb") as file:
            file.write(content)
        assert client.open(path).read() == content
        options = {"site": "east", "workers": 1, "rate": "1kB/s", "directory": directory / "source"}
        status = client.submit([path], ["sh", "-c", 'cmp "$0" "$0"', "{files}"], **options).wait(TIMEOUT)
        assert status.state == "completed", status
        if (directory / "stop").exists():
            return index + 1


def submit_long_job(directory):
    """Its first tasks run throughout, and their pilots start the others afterwards."""
    script = f'touch {directory}/started$$; until test -e {directory}/stop; do sleep 0.2; done; cat "$0" > copy'
    options = {"site": "east", "workers": 2, "rate": "1kB/s", "directory": directory / "source", "files_per_task": 1}
    return costage.Client().submit(PATHS, ["sh", "-c", script, "{files}"], output=["copy"], **options).id


def check_long_job(job_id):
    client = costage.Client()
    status = client.get_job(job_id).wait(TIMEOUT)
    assert (status.state, status.attempt) == ("completed", 0), status
    for index, path in enumerate(PATHS):
        assert client.open(f"/outputs/demo/{job_id}/{index}/copy").read() == generate_content(path, 0, FILE_SIZE)


def test_imports_and_helper_processes_stay_in_the_release_that_a_process_started_from(tmp_path):
    script = """
import os, subprocess, sys
from costage.model.imports import LINKED_PYTHON, pin_installation
pin_installation()
os.remove(sys.argv[1])
from costage.model import versions
print(versions.__file__, flush=True)
subprocess.run([sys.executable, "-Ic", "import costage; print(costage.__file__)"], check=True)
print(LINKED_PYTHON)
"""
    install_release(tmp_path / "old", False)
    (link := tmp_path / "current").symlink_to("old")
    paths = subprocess.check_output([link / "bin/python", "-Ic", script, link], text=True).split()
    assert [Path(path).relative_to(tmp_path).parts[0] for path in paths] == ["old", "old", "current"]


def test_no_job_fails_and_the_previous_release_then_refuses_the_state(upgrade, tmp_path):
    testbed = upgrade.testbed
    (tmp_path / "source").mkdir()
    testbed.archive_files(ArchiveFile(path, FILE_SIZE) for path in PATHS)
    job_id = testbed.run_function("east", submit_long_job, tmp_path)
    wait_until(lambda: len(list(tmp_path.glob("started*"))) == 2, TIMEOUT)
    load = testbed.start_function("west", run_load, tmp_path)
    upgrade.switch_link()
    roles = "etcd", "broker", "agent", "mover", "gateway", "blockserver"
    *processes, last_process = (each for role in roles for each in testbed.list_processes(role))
    for process in processes:
        upgrade.upgrade_service(process)
    assert f"{last_process.name} runs 0." in upgrade.run_admin(upgrade.new, "upgrade").stderr
    assert f"{last_process.name}\n" in upgrade.run_admin(upgrade.new, "status").stdout
    upgrade.upgrade_service(last_process)
    assert "finish the upgrade" in upgrade.run_admin(upgrade.new, "status").stdout
    assert upgrade.run_admin(upgrade.new, "upgrade").returncode == 0
    (tmp_path / "stop").touch()
    assert load.wait_for_result() > 1
    testbed.run_function("east", check_long_job, job_id)
    assert "load/0" in testbed.run_command("east", [*upgrade.old, "ls", "/outputs/demo/load"]).stdout
    assert upgrade.run_admin(upgrade.new, "backup", tmp_path / "backup").returncode == 0
    script = (
        f"from costage.store.backup import *; print(load_backup(Path('{tmp_path}/backup')).state.tables['Planted'])"
    )
    assert "Planted(key='a')" in testbed.run_command("east", [upgrade.new[0], "-c", script]).stdout
    results = [upgrade.run_admin(upgrade.old, "restore", tmp_path / "backup")]
    for role in ("broker", "agent"):
        name = testbed.list_processes(role)[0].name
        results.append(testbed.run_command(name, [*upgrade.old, "serve", role, "--name", name], timeout=TIMEOUT))
    for result in results:
        assert result.returncode and "the control state has cluster version" in result.stderr, result.stderr

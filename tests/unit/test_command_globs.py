"""Which outputs `costage rm` and fsspec's `rm` remove for a glob."""

from unittest.mock import Mock

import pytest
from click.testing import CliRunner

from costage.access.filesystem import CostageFileSystem
from costage.cli import rm
from costage.model.errors import PathNotFoundError, UsageError
from costage.protocol.api.user_api import Entry

ROOT = "/outputs/demo"
FILE_NAMES = ["run1.root", "run2.root", "name[^1]", "scratch/part.root"]


@pytest.fixture
def client(monkeypatch):
    entries = {f"{ROOT}/{name}": Entry(f"{ROOT}/{name}") for name in FILE_NAMES}
    entries |= {path: Entry(path, is_directory=True) for path in (ROOT, f"{ROOT}/scratch")}

    def stat_path(path):
        if path not in entries:
            raise PathNotFoundError(path)
        return entries[path]

    def list_directory(path, recursive=False):
        return [entry for entry in entries.values() if entry.path.rpartition("/")[0] == path]

    client = Mock(
        stat=stat_path, list_directory=list_directory, fetch_entries=lambda request: list_directory(request.path)
    )
    client.remove_outputs = lambda paths: list(map(client.remove_output, paths))
    for module in ("costage.cli.rm", "costage.access.filesystem"):
        monkeypatch.setattr(f"{module}.Client", Mock(return_value=client))
    return client


@pytest.fixture
def run_rm(client):
    def run_command(pattern):
        error = CliRunner().invoke(rm.command, ["-r", f"{ROOT}/{pattern}"]).exception
        return sorted(call.args[0].removeprefix(f"{ROOT}/") for call in client.remove_output.call_args_list), error

    return run_command


@pytest.mark.parametrize(
    ("pattern", "expected_names"),
    [
        ("*/", ["scratch/part.root"]),
        ("scratch/", ["scratch/part.root"]),
        ("run[!1].root", ["run2.root"]),
        ("name[^1]", ["name[^1]"]),
    ],
)
def test_rm_removes_only_the_matches(run_rm, pattern, expected_names):
    assert run_rm(pattern) == (expected_names, None)


@pytest.mark.parametrize("pattern", ["run[^1].root", "**.root"])
def test_rm_refuses_an_unsupported_pattern(run_rm, pattern):
    removed_names, error = run_rm(pattern)
    assert removed_names == []
    assert isinstance(error, UsageError)
    assert pattern in str(error)


def test_fsspec_rm_with_a_final_slash_removes_only_directories(client):
    with pytest.raises(FileNotFoundError):
        CostageFileSystem().rm(f"{ROOT}/run*/", recursive=True)
    CostageFileSystem().rm(f"{ROOT}/*/", recursive=True)
    client.remove_output.assert_called_once_with(f"{ROOT}/scratch/part.root")

"""Commands and requests act on exactly the files that they name."""

import os
import signal
import subprocess
import sys
from unittest.mock import AsyncMock, MagicMock, patch

import fsspec
import pytest

import costage
from costage.access.gateway import webdav
from costage.access.gateway.context import CLIENT, IDENTITY
from costage.testbed import ArchiveFile
from costage.testbed.interfaces import GatewayConnection
from tests.programs import INTERFACE_TOPOLOGY

PATHS = ["/data/run/t1/a1", "/data/run/t1/a2", "/data/run/total"]


@pytest.fixture(scope="module")
def topology():
    return INTERFACE_TOPOLOGY


@pytest.fixture(scope="module", autouse=True)
def archive_files(testbed):
    testbed.archive_files([ArchiveFile(path, size=100) for path in PATHS])


def test_dataset_glob_with_a_caret_is_refused(testbed):
    result = testbed.run_command("east", ["costage", "stage", "/data/run/t1/a[^1]"])
    assert result.returncode and "write [!...]" in result.stderr


def test_glob_with_a_final_slash_matches_only_directories(testbed):
    status = testbed.run_function("east", lambda: costage.Client().stage("/data/run/t*/", dry_run=True).last_status)
    assert status.file_count == 2
    result = testbed.run_command("east", ["sh", "-c", "costage cat '/data/run/to*/' | wc -c"])
    assert result.stdout.strip() == "0" and "no file matches" in result.stderr


def test_get_to_redirected_standard_output_keeps_the_other_output(testbed, tmp_path):
    script = f"(printf start; costage get {PATHS[0]} /dev/stdout; costage get {PATHS[1]} /dev/fd/1; printf end) > all"
    testbed.run_command("east", ["sh", "-ec", script], cwd=tmp_path, check=True)
    assert [path.name for path in tmp_path.iterdir()] == ["all"]
    content = (tmp_path / "all").read_bytes()
    assert (content[:5], len(content), content[-3:]) == (b"start", 208, b"end")


def test_repeated_get_resumes_the_directory_that_it_created(testbed, tmp_path):
    def copy_twice():
        from costage.cli import get

        arguments = ["-rn", "/data/run", str(tmp_path / "copy")]

        def copy_first_file(copies, run_copy):
            run_copy(copies[0], lambda size: None)
            raise InterruptedError

        with patch.object(get, "run_copies", copy_first_file), pytest.raises(InterruptedError):
            get.command(arguments, standalone_mode=False)
        subprocess.run(["costage", "get", *arguments], check=True)

    testbed.run_function("east", copy_twice)
    paths = sorted(str(path.relative_to(tmp_path)) for path in tmp_path.rglob("*"))
    assert paths == ["copy", "copy/t1", "copy/t1/a1", "copy/t1/a2", "copy/total"]


def build_signaled_get(signal_number):
    """Return a command that gets `signal_number` while its temporary file exists, and then never renames that file."""
    program = (
        "import pathlib, signal, threading\n"
        "from costage.cli.main import main\n"
        "def send_signal(*_):\n"
        "    while True:\n"  # Python defers a signal that arrives just before the main thread blocks.
        f"        signal.pthread_kill(threading.main_thread().ident, {signal_number:d})\n"
        "        threading.Event().wait(0.1)\n"
        "signal.signal(signal.SIGHUP, signal.SIG_DFL)\n"
        "pathlib.Path.replace = send_signal\n"
        "main()"
    )
    return [sys.executable, "-c", program, "get"]


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGHUP])
def test_terminated_get_leaves_no_temporary_file(testbed, tmp_path, signal_number):
    command = [*build_signaled_get(signal_number), PATHS[0], str(tmp_path)]
    assert testbed.run_function("east", lambda: subprocess.run(command, check=False).returncode) == -signal_number
    assert not list(tmp_path.iterdir())


GET_ON_ANOTHER_HOST = """
import pathlib, signal, sys
from costage.cli.main import main
from costage.client import copying

def signal_first_replace(*arguments):
    pathlib.Path.replace = replace_path
    signal.raise_signal(signal_number)
    replace_path(*arguments)

signal_number, replace_path = int(sys.argv.pop(1)), pathlib.Path.replace
copying._read_pid_namespace, pathlib.Path.replace = lambda: "0" * 16, signal_first_replace
main()
"""


@pytest.mark.parametrize("interface", ["command", "get", "get_file"])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "running"])
def test_download_removes_the_temporary_file_of_another_host_and_fails_none(
    testbed, tmp_path, interface, signal_number
):
    def download_twice():
        command = [sys.executable, "-c", GET_ON_ANOTHER_HOST, str(int(signal_number)), "get", PATHS[0], str(tmp_path)]
        with subprocess.Popen(command) as process:
            try:
                os.waitid(os.P_PID, process.pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT)
                assert [path.suffix for path in tmp_path.iterdir()] == [".part"]
                if interface == "command":
                    subprocess.run(["costage", "get", "--no-clobber", PATHS[0], tmp_path], check=True)
                else:
                    getattr(fsspec.filesystem("costage"), interface)(PATHS[0], str(tmp_path / "a1"))
                assert os.listdir(tmp_path) == ["a1"]
            finally:
                process.send_signal(signal.SIGCONT)
        assert process.returncode == (-signal.SIGKILL if signal_number == signal.SIGKILL else 0)
        assert (os.listdir(tmp_path), (tmp_path / "a1").read_bytes()) == (["a1"], costage.open(PATHS[0]).read())

    testbed.run_function("east", download_twice)


def test_resumed_get_removes_only_the_temporary_files_of_ended_processes(testbed, tmp_path):
    def resume_copy():
        arguments = ["--no-clobber", PATHS[0], str(tmp_path)]
        with subprocess.Popen([*build_signaled_get(signal.SIGSTOP), *arguments]) as process:
            try:
                assert os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1])
                (temporary_name,) = set(os.listdir(tmp_path)) - {user_name}
                subprocess.run(["costage", "get", *arguments], check=True)
                assert set(os.listdir(tmp_path)) == {"a1", temporary_name, user_name}
            finally:
                process.kill()
        subprocess.run(["costage", "get", *arguments], check=True)

    user_name = ".costage-0123456789abcdef-0123456789abcdef-99999999-0123456789abcdef.part"
    (tmp_path / user_name).touch()
    testbed.run_function("east", resume_copy)
    assert set(os.listdir(tmp_path)) == {"a1", user_name}


@pytest.mark.parametrize(
    ("name", "values", "expected_status"),
    [("Digest", ["unknown=1", "adler32=00000002"], 400), ("If-None-Match", ['"other"', "*"], 412)],
)
def test_gateway_reads_every_line_of_a_list_header(testbed, name, values, expected_status):
    def save_twice():
        fetch_reply, headers = GatewayConnection().fetch_reply, {name: values[0], name.lower(): values[1]}
        fetch_reply("PUT", "/outputs/demo/headers", body=b"old")
        return fetch_reply("PUT", "/outputs/demo/headers", body=b"new", headers=headers).status

    assert testbed.run_function("east", save_twice) == expected_status


async def test_delete_removes_the_other_files_if_a_listed_one_is_gone():
    client = MagicMock()
    client.list_directory.side_effect = [[MagicMock(path=path) for path in paths] for paths in (PATHS, PATHS[1:])]
    client.remove_outputs.side_effect = [costage.PathNotFoundError(PATHS[0]), None]
    request = MagicMock(path="/data/run/", raw_path="/data/run/", rel_url=MagicMock(raw_path="/data/run/"))
    request.__getitem__.side_effect = {CLIENT: client, IDENTITY: MagicMock()}.get
    with patch.object(webdav, "fetch_expected_content_id", AsyncMock(return_value=None)):
        assert (await webdav.handle_delete(request)).status == 204
    client.remove_outputs.assert_called_with(PATHS[1:])


def test_fsspec_put_takes_an_existing_directory_literally_and_skips_no_linked_one(testbed, tmp_path):
    for name in ("run[1]", "run1"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "file").write_text(name)
    (tmp_path / "link").symlink_to(tmp_path / "run1")

    def upload_files():
        filesystem = fsspec.filesystem("costage")
        filesystem.put(f"{tmp_path}/run[1]/*", "/outputs/demo/literal/")
        assert filesystem.cat("/outputs/demo/literal/file") == b"run[1]"
        with pytest.raises(costage.UsageError, match="link to a directory"):
            filesystem.put(str(tmp_path), "/outputs/demo/tree", recursive=True)
        assert not filesystem.exists("/outputs/demo/tree")

    testbed.run_function("east", upload_files)


@pytest.mark.parametrize("maxdepth", [1, 2])
def test_put_with_maxdepth_saves_the_files_of_a_directory_with_brackets(testbed, tmp_path, maxdepth):
    def put_directory():
        filesystem = fsspec.filesystem("costage")
        filesystem.put(f"{source}/", f"{root}/tree", recursive=True, maxdepth=maxdepth)
        filesystem.put([str(source)], f"{root}/list", recursive=True, maxdepth=maxdepth)
        return [path.removeprefix(f"{root}/") for path in filesystem.find(root)]

    source, root = tmp_path / "run[1]", f"/outputs/demo/maxdepth-{maxdepth}"
    (source / "plots/old").mkdir(parents=True)
    for name in (".a", "plots/b", "plots/old/c"):
        (source / name).write_text(name)
    expected_names = ["list/.a", "tree/.a"] + ["list/b", "tree/plots/b"] * (maxdepth - 1)
    assert testbed.run_function("east", put_directory) == sorted(expected_names)

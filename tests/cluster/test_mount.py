"""The mount, with unmodified programs compared against local files."""

import errno
import json
import mmap
import multiprocessing
import os
import random
import shlex
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fsspec
import psutil
import pytest

import costage
from costage.testbed import ArchiveFile, wait_until
from costage.testbed.interfaces import run_mount
from costage.testbed.tape_content import generate_content
from tests.programs import INTERFACE_TOPOLOGY, pause_processes, require_programs

pytestmark = require_programs("fusermount3")

SIZES = {"a.root": 3 * 2**20 + 5, "b c.root": 70_000, "sub/\N{GREEK SMALL LETTER MU}.root": 1}
DATASETS = ("cp", "tar", "job", "run1")


@pytest.fixture(scope="module")
def topology():
    return INTERFACE_TOPOLOGY


@pytest.fixture(scope="module")
def local_directory(testbed, tmp_path_factory):
    directory = tmp_path_factory.mktemp("archive")
    for dataset in DATASETS:
        (directory / dataset / "sub").mkdir(parents=True)
        for name, size in SIZES.items():
            (directory / dataset / name).write_bytes(random.randbytes(size))
    testbed.archive_directory(directory, "/data")
    return directory


@pytest.fixture(scope="module")
def mount(testbed, local_directory):
    with run_mount(testbed, "east", testbed.directory / "mount"):
        yield testbed.directory / "mount"


@pytest.fixture
def run_script(testbed, mount, local_directory, tmp_path):
    def run_script(script, shell="bash"):
        variables = {"INPUTS": f"{mount}/data", "OUTPUTS": f"{mount}/outputs/demo", "LOCAL": str(local_directory)}
        return testbed.run_command("east", [shell, "-ec", script], env=variables, cwd=tmp_path, check=True, timeout=120)

    return run_script


def list_outputs(directory):
    """Return the content and the completeness of each saved output, as the cluster has them."""
    client = costage.Client(allow_incomplete=True)
    entries = [
        entry for entry in client.list_directory("/outputs/demo", recursive=True) if f"/{directory}/" in entry.path
    ]
    return {Path(entry.path).name: (client.open(entry.path).read(), entry.is_complete) for entry in entries}


def test_listing_and_stat_never_recall(testbed, mount):
    def list_sizes():
        assert sorted(os.listdir(mount)) == ["data", "outputs"]
        assert os.getxattr(mount / "data/many/0", "user.costage.checksum") == b"adler32:00000001"
        return {path.name: path.stat().st_size for path in (mount / "data/many").iterdir()}

    testbed.archive_files(ArchiveFile(f"/data/many/{size}", size) for size in range(500))
    assert testbed.run_function("east", list_sizes) == {str(size): size for size in range(500)}
    assert not [event for event in testbed.read_tape_log() if "/many/" in event.get("path", "")]


def test_errors_have_their_own_numbers(testbed, mount):
    def get_error_number(path, mode):
        with pytest.raises(OSError) as raised:
            (mount / path).open(mode)
        return raised.value.errno

    expected = {
        ("data/missing", "rb"): errno.ENOENT,
        ("data/run1", "rb"): errno.EISDIR,
        ("data/run1/a.root", "xb"): errno.EEXIST,
        ("outputs/other/file", "rb"): errno.EACCES,
        ("outputs/demo/a\nb", "wb"): errno.EINVAL,
    }
    assert testbed.run_function("east", lambda: {case: get_error_number(*case) for case in expected}) == expected
    assert testbed.run_function("east", get_error_number, "data/run1/a.root", "r+b") in (errno.EROFS, errno.EACCES)


def test_cp_and_tar_read_cold_and_cached_and_write(testbed, run_script):
    result = run_script("""
        for copy in cold cached; do
            cp -r --no-preserve=mode $INPUTS/cp $copy; diff -r $copy $LOCAL/cp
            tar -C $INPUTS -cf $copy.tar tar
        done
        cmp cold.tar cached.tar
        tar -C $OUTPUTS -xf cold.tar
        cp -rp $LOCAL/cp $OUTPUTS/copy
        mv $OUTPUTS/copy $OUTPUTS/cp
        for name in cp tar; do
            costage get -r /outputs/demo/$name .; diff -r $name $LOCAL/$name
            rm -r $OUTPUTS/$name
        done
        ls $OUTPUTS
    """)
    assert not {"cp", "copy", "tar"} & set(result.stdout.split())
    assert "tar:" not in result.stderr


@require_programs("cc")
def test_compiled_program_runs_as_a_job(run_script, tmp_path):
    subprocess.run(["cc", "-O2", "-o", tmp_path / "sum_events", Path(__file__).with_name("sum_events.c")], check=True)
    result = run_script("""
        ./sum_events local.txt $LOCAL/job/*.root $LOCAL/job/sub/*; cat local.txt
        job=$(costage submit /data/job --workers 1 --output sum.txt --wait -- ./sum_events sum.txt {files})
        costage cat /outputs/demo/$job/0/sum.txt
        script='./sum_events $COSTAGE_MOUNT$COSTAGE_OUTPUT_DIRECTORY/sum.txt {files}'
        job=$(costage submit /data/job --workers 1 --wait -- sh -c "$script")
        costage cat /outputs/demo/$job/0/sum.txt
    """)
    local, cold, cached = result.stdout.splitlines()
    assert local == cold == cached
    assert local.startswith("done ")


def test_file_and_file_list_placeholders(run_script):
    expected = sorted(run_script("find $LOCAL/run1 -type f -exec sh -c 'cksum < \"$0\"' {} ';'").stdout.splitlines())
    for script in ("cksum < {file}", 'while read path; do cksum < "$path"; done < {file_list}'):
        result = run_script(f"costage run /data/run1 --workers 2 -- sh -c {shlex.quote(script)}")
        assert sorted(result.stdout.splitlines()) == expected


@require_programs("fio")
def test_fio_verifies_inputs_and_outputs(testbed, run_script, tmp_path):
    fio = "fio --name=job --size=8m --bs=16k --verify=crc32c --output-format=json"
    run_script(f"{fio} --rw=write --filename=pattern")
    testbed.archive_files([ArchiveFile("/data/fio/pattern", content=tmp_path / "pattern")])
    for options in (
        "--rw=randread --readonly --filename=$INPUTS/fio/pattern",
        "--rw=read --readonly --ioengine=mmap --filename=$INPUTS/fio/pattern",
        "--rw=randwrite --filename=$OUTPUTS/fio",
        "--rw=read --readonly --filename=$OUTPUTS/fio",
    ):
        (job,) = json.loads(run_script(f"{fio} {options}").stdout)["jobs"]
        assert (job["error"], job["read"]["io_bytes"]) == (0, 8 * 2**20)


def test_uproot_and_h5py_write(testbed, mount):
    def write_and_read():
        import h5py
        import uproot

        with uproot.recreate(mount / "outputs/demo/result.root") as file:
            tree = file.mktree("Events", {"energy": "int64"})
            tree.extend({"energy": [1, 2]})
            tree.extend({"energy": [3]})
        with h5py.File(mount / "outputs/demo/result.h5", "w") as file:
            file["first"] = [1, 2]
            file.create_dataset("second", data=[3], maxshape=(None,)).resize((2,))
            file.flush()
            with pytest.raises(FileNotFoundError):
                costage.Client().stat("/outputs/demo/result.h5")
        with h5py.File(mount / "outputs/demo/result.h5", "r+") as file:
            file["third"] = [4]
        arrays = [uproot.open("costage:///outputs/demo/result.root")["Events/energy"].array()]
        return [list(array) for array in (*arrays, *h5py.File(costage.open("/outputs/demo/result.h5")).values())]

    assert testbed.run_function("east", write_and_read) == [[1, 2, 3], [1, 2], [3, 0], [4]]


def test_outputs_follow_posix(testbed, mount):
    def write_outputs():
        (mount / "outputs/demo/posix").mkdir()
        os.chdir(mount / "outputs/demo/posix")
        with open("synced.part", "wb", buffering=0) as file:
            file.write(b"first")
            assert (os.listdir(), Path("synced.part").read_bytes(), list_outputs("posix")) == (
                ["synced.part"],
                b"first",
                {},
            )
            os.fsync(file.fileno())
            os.rename("synced.part", "synced")
            assert list_outputs("posix") == {"synced": (b"first", False)}
            file.write(b" second")
        with open("replaced", "w") as replaced, open("renamed", "w") as renamed, open("unlinked", "w") as unlinked:
            os.rename("renamed", "replaced")
            os.unlink("unlinked")
            for file in (replaced, renamed, unlinked):
                file.write(file.name)
        Path("appended").write_text("abcdef")
        os.truncate("appended", 3)
        with open("appended", "a") as file:
            file.write("X")
        with open("mapped", "w+b") as file:
            file.truncate(4)
            with mmap.mmap(file.fileno(), 4) as mapping:
                mapping[1:3] = b"ab"
        with open("forked", "wb", buffering=0) as file:
            file.write(b"parent")
            multiprocessing.get_context("fork").Pool(1).terminate()
            pool = multiprocessing.get_context("fork").Pool(1)
        Path("empty").touch()
        with pool:
            return list_outputs("posix")

    contents = {"synced": b"first second", "replaced": b"renamed", "appended": b"abcX", "mapped": b"\0ab\0"}
    contents |= {"forked": b"parent", "empty": b""}
    assert testbed.run_function("east", write_outputs) == {name: (data, True) for name, data in contents.items()}


def test_open_sees_the_latest_acknowledged_version(testbed, mount):
    def read_versions():
        for content in (b"first", b"other", b"a longer one", b""):
            with costage.open("/outputs/demo/versioned", "wb") as file:
                file.write(content)
            assert (mount / "outputs/demo/versioned").read_bytes() == content
        costage.Client().remove_output("/outputs/demo/versioned")
        assert not (mount / "outputs/demo/versioned").exists()

    testbed.run_function("east", read_versions)


def test_stat_and_open_see_changes_made_during_a_listing(testbed, mount):
    def change_listed_outputs():
        filesystem, root = fsspec.filesystem("costage"), "/outputs/demo/listed"
        filesystem.pipe({f"{root}/{name}": b"" for name in ("read", "appended", "removed")})
        os.chdir(f"{mount}{root}")
        with os.scandir() as listing:
            next(listing)
            filesystem.pipe({f"{root}/read": b"new", f"{root}/appended": b"new"})
            filesystem.rm(f"{root}/removed")
            assert Path("read").stat().st_size == 3 and not Path("removed").exists()
            assert Path("read").read_bytes() == b"new"
            for name in ("appended", "removed"):
                with open(name, "a") as file:
                    file.write("+")
        return list_outputs("listed")

    expected = {"read": (b"new", True), "appended": (b"new+", True), "removed": (b"+", True)}
    assert testbed.run_function("east", change_listed_outputs) == expected


@pytest.mark.parametrize("shell", ["bash", "sh"])
def test_killed_writer_leaves_no_complete_output(testbed, run_script, shell):
    script = f"""
        mkdir $OUTPUTS/{shell} && cd $OUTPUTS/{shell}
        sh -c 'echo whole' > succeeded
        echo old > overwritten
        touch placeholder
        ! sh -c 'exec 3> opened; echo half >&3; kill -9 $$'
        ! sh -c 'exec > overwritten; echo half; kill -9 $$'
        ! sh -c 'exec 3>> placeholder; echo half >&3; kill -9 $$'
        ! (exec sh -c 'echo half; kill -TERM $$' > redirected)
        ! (exec sh -c 'kill -9 $$' > unwritten)
        ! sh -c 'exec > synced; echo half; sync synced; echo lost; kill -9 $$'
    """
    run_script(script, shell)
    outputs = testbed.run_function("west", list_outputs, shell)
    complete_outputs = {name: data for name, (data, is_complete) in outputs.items() if is_complete}
    assert complete_outputs == {"succeeded": b"whole\n", "overwritten": b"old\n"}
    assert outputs["synced"] == (b"half\n", False)
    assert sorted(run_script(f"find $OUTPUTS/{shell} -type f ! -perm -1000 -printf '%f '").stdout.split()) == sorted(
        complete_outputs
    )


def test_refused_save_fails_a_job_whose_shell_ignores_it(testbed):
    testbed.run_command("east", ["costage", "admin", "quota", "other", "--outputs", "1kB"], user="admin", check=True)
    script = "cat {file} > $COSTAGE_MOUNT$COSTAGE_OUTPUT_DIRECTORY/copy; true"
    testbed.archive_files([ArchiveFile("/data/above-quota", 2000)])
    result = testbed.run_command(
        "east", ["costage", "run", "/data/above-quota", "--", "sh", "-c", script], user="other"
    )
    assert result.returncode == 1
    assert "quota" in result.stderr.splitlines()[-1]


def test_blocked_read_ends_only_at_a_termination_signal_and_delays_no_other(testbed, mount, run_script):
    def start_reader(directory):
        command = [sys.executable, "-c", script, directory / "data/held"]
        reader = testbed.start_command("east", command, stdout=subprocess.PIPE)
        assert reader.stdout.readline() == "opened\n"
        wait_until(lambda: psutil.Process(reader.pid).status() != psutil.STATUS_RUNNING)
        reader.send_signal(signal.SIGUSR1)
        return reader

    run_script("cmp $INPUTS/run1/a.root $LOCAL/run1/a.root")
    testbed.archive_files([ArchiveFile("/data/held", 100)])
    script = """if True:
        import ctypes, os, signal, sys
        signal.signal(signal.SIGUSR1, lambda *_: None)
        signal.signal(signal.SIGINT, signal.default_int_handler)
        descriptor, buffer = os.open(sys.argv[1], os.O_RDONLY), ctypes.create_string_buffer(100)
        print("opened", flush=True)
        print(ctypes.CDLL(None).read(descriptor, buffer, 100), buffer.raw.hex())
    """
    direct_mount = testbed.directory / "direct"
    with run_mount(testbed, "east", direct_mount, "--direct-io"):
        with pause_processes(testbed, testbed.config.movers):
            readers = [start_reader(mount), start_reader(direct_mount)]
            run_script(f"cmp {direct_mount}/data/run1/a.root $LOCAL/run1/a.root")
            for directory, number in (
                (mount, signal.SIGKILL),
                (direct_mount, signal.SIGTERM),
                (direct_mount, signal.SIGINT),
            ):
                reader = start_reader(directory)
                reader.send_signal(number)
                assert reader.wait(20) == -number
        for reader in readers:
            assert reader.communicate(timeout=60)[0] == f"100 {generate_content('/data/held', 0, 100).hex()}\n"


def test_read_ahead_of_many_handles_stays_within_the_budget(testbed, tmp_path):
    def read_files():
        files = [os.open(testbed.directory / "budget/data/large", os.O_RDONLY) for _ in range(200)]
        for descriptor in files:
            for offset in (0, 2**20):
                assert os.read(descriptor, 2**20) == generate_content("/data/large", offset, 2**20)
        growth = psutil.Process(mount_pid).memory_info().rss - initial_size
        for descriptor in files[::40]:
            assert os.fdopen(descriptor, "rb").read() == generate_content("/data/large", 2**21, 14 * 2**20)
        return growth

    testbed.archive_files([ArchiveFile("/data/large", 16 * 2**20)])
    with run_mount(
        testbed, "east", testbed.directory / "budget", "--direct-io", env={"COSTAGE_READ_AHEAD": "32MiB"}
    ) as process:
        mount_pid, initial_size = process.pid, psutil.Process(process.pid).memory_info().rss
        assert testbed.run_function("east", read_files) < 32 * 2**20 + 100e6


def test_killed_mount_leaves_no_stale_directory(testbed, local_directory):
    directory = testbed.directory / "killed"
    with run_mount(testbed, "east", directory) as process:
        testbed.run_command("east", ["ls", directory], check=True)
        process.kill()
    wait_until(lambda: testbed.run_command("east", ["rmdir", directory]).returncode == 0)


def test_workers_stop_without_their_agent(start_testbed, tmp_path):
    """One job is revoked while the agent is paused, and another's directory is lost with the agent's disk."""

    def start_worker(name, script):
        script = f"echo $$ > $COSTAGE_SUBMIT_DIRECTORY/{name}; {script}"
        command = ["costage", "submit", "/data", "--rate", "1MB/s", "--", "sh", "-c", script]
        testbed.run_command("east", command, cwd=tmp_path, check=True)
        return psutil.Process(int(wait_until(lambda: (tmp_path / name).exists() and (tmp_path / name).read_text())))

    testbed = start_testbed(INTERFACE_TOPOLOGY)
    testbed.archive_files([ArchiveFile("/data/file", 100_000)])
    starved_worker = start_worker("starved", "while dd if={file} iflag=nocache of=/dev/null status=none; do :; done")
    idle_worker = start_worker("idle", "sleep 600")
    with pause_processes(testbed, [testbed.get_process("agent-east"), *testbed.config.servers]):
        wait_until(lambda: not starved_worker.is_running())
    assert idle_worker.is_running()
    testbed.faults.erase_disk("agent-east")
    wait_until(lambda: not idle_worker.is_running())


def test_stopping_the_testbed_leaves_no_mount_of_a_job(start_testbed):
    testbed = start_testbed(INTERFACE_TOPOLOGY)
    testbed.archive_files([ArchiveFile("/data/empty", 0)])
    command = ["costage", "run", "/data", "--", "sh", "-c", "cat {file} && echo $COSTAGE_MOUNT; sleep 600"]
    with testbed.start_command("east", command, stdout=subprocess.PIPE) as process:
        directory = process.stdout.readline().strip()
        process.kill()
    testbed.stop()
    assert directory not in Path("/proc/mounts").read_text()


def test_overwrites_and_refused_renames_keep_the_right_content(testbed, mount):
    def change_outputs():
        directory = mount / "outputs/demo/changes"
        (directory / "sub").mkdir(parents=True)
        path, other_path = directory / "a[1]%41*", directory / "sub/b"
        path.write_bytes(b"first")
        other_path.write_bytes(b"other")
        with path.open("rb") as old_file, mmap.mmap(old_file.fileno(), 0, prot=mmap.PROT_READ) as old_pages:
            assert old_pages[:] == b"first"
            with costage.open(f"/outputs/demo/changes/{path.name}", "wb") as file:
                file.write(b"later")
            assert (path.read_bytes(), old_pages[:]) == (b"later", b"first")
            with path.open("ab") as file:
                file.write(b" appended")
        os.truncate(path, 9)
        path.rename(path)
        with pytest.raises(IsADirectoryError):
            path.rename(directory / "sub")
        with pytest.raises(NotADirectoryError):
            (directory / "sub").rename(path)
        with pytest.raises(OSError, match="Invalid argument"):
            directory.rename(directory / "sub/inner")
        return list_outputs("changes")

    assert testbed.run_function("east", change_outputs) == {"a[1]%41*": (b"later app", True), "b": (b"other", True)}


def test_open_succeeds_while_the_output_is_replaced_continually(testbed, mount):
    def count_failed_opens():
        def replace_output():
            while not is_finished.is_set():
                with costage.open(path, "wb") as file:
                    file.write(os.urandom(10))

        path, is_finished, failure_count = "/outputs/demo/replaced-continually", threading.Event(), 0
        costage.open(path, "wb").close()
        with ThreadPoolExecutor(2) as executor:
            writers = [executor.submit(replace_output) for _ in range(2)]
            for _ in range(60):
                try:
                    os.close(os.open(f"{mount}{path}", os.O_RDONLY))
                except OSError:
                    failure_count += 1
            is_finished.set()
        return failure_count + sum(writer.exception() is not None for writer in writers)

    assert testbed.run_function("east", count_failed_opens) == 0

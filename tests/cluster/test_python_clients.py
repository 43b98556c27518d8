"""The Python API and the fsspec file system, with real analysis libraries compared against local files."""

import multiprocessing
import operator
import os
import pickle
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from unittest import mock

import fsspec
import h5py
import numpy as np
import pytest
import uproot

import costage
from costage.model.identity import Identity
from tests.programs import INTERFACE_TOPOLOGY

EVENTS_URL = "costage:///data/python/events.root"
DIGITS = b"0123456789" * 10


def generate_energies():
    return np.random.default_rng(0).integers(2**30, size=2_000_000)


@pytest.fixture(scope="module")
def topology():
    return INTERFACE_TOPOLOGY


@pytest.fixture(scope="module", autouse=True)
def archive(testbed, tmp_path_factory):
    directory = tmp_path_factory.mktemp("archive")
    with uproot.recreate(directory / "events.root", compression=None) as file:
        tree = file.mktree("Events", {"energy": "int64"})
        for basket in np.split(generate_energies(), 20):
            tree.extend({"energy": basket})
    (directory / "digits.txt").write_bytes(DIGITS)
    testbed.archive_directory(directory, "/data/python")


def test_file_system_reads(testbed):
    def check_reads():
        filesystem, path = fsspec.core.url_to_fs("costage:///data/python/digits.txt", timeout=60)
        assert filesystem.glob("/data/python/events.*") == ["/data/python/events.root"]
        bounds = [(90, 200), (0, 4), (2, 6), (5, 5), (7, 3), (100, 101), (-3, None), (None, -98)] * 300
        starts, ends = map(list, zip(*bounds, strict=True))
        assert filesystem.cat_ranges([path] * len(bounds), starts, ends) == [DIGITS[slice(*pair)] for pair in bounds]
        with pytest.raises(FileNotFoundError, match="/data/missing"):
            filesystem.cat_ranges([path, "/data/missing"], 0, 2)
        results = filesystem.cat_ranges([path, "/data/missing"], 0, 2, on_error="return")
        assert (results[0], type(results[1])) == (b"01", costage.PathNotFoundError)
        assert filesystem.read_text(path) == DIGITS.decode()
        assert not filesystem.exists("/data/missing")
        with pytest.raises(costage.AccessDeniedError):
            filesystem.exists("/outputs/other/file")

    testbed.run_function("east", check_reads)


def test_file_system_writes(testbed, tmp_path):
    def check_writes():
        filesystem = fsspec.filesystem("costage")
        with fsspec.open("costage:///outputs/demo/tree/a.txt", "w") as file:
            file.write("first")
        with filesystem.open("/outputs/demo/tree/a.txt", "ab") as file:
            file.write(b" second")
        with pytest.raises(FileExistsError):
            filesystem.pipe_file("/outputs/demo/tree/a.txt", b"", mode="create")
        filesystem.copy("/outputs/demo/tree/a.txt", "/outputs/demo/tree/sub/b.txt")
        filesystem.mv("/outputs/demo/tree/a.txt", "/outputs/demo/tree/c.txt")
        filesystem.get("/outputs/demo/tree", str(tmp_path), recursive=True)
        filesystem.rm("/outputs/demo/tree", recursive=True)
        assert not filesystem.exists("/outputs/demo/tree")
        filesystem.put(str(tmp_path / "tree"), "/outputs/demo/copy", recursive=True)
        return filesystem.cat(filesystem.find("/outputs/demo/copy"))

    expected = dict.fromkeys(["/outputs/demo/copy/c.txt", "/outputs/demo/copy/sub/b.txt"], b"first second")
    assert testbed.run_function("east", check_writes) == expected


def test_move_keeps_a_file_whose_destination_is_itself(testbed):
    def move_files():
        filesystem, root = fsspec.filesystem("costage"), "/outputs/demo/moves"
        filesystem.pipe({f"{root}/old/a": b"a", f"{root}/old/sub/b": b"b"})
        filesystem.mv(f"{root}/old/a", f"{root}/old/")
        filesystem.mv(f"{root}/old/sub/*", f"{root}/old/sub")
        filesystem.mv(f"{root}/old", root, recursive=True)
        with pytest.raises(costage.UsageError, match="is inside"):
            filesystem.mv(f"{root}/old", f"{root}/old/sub", recursive=True)
        with pytest.raises(IsADirectoryError):
            filesystem.mv(f"{root}/old", f"{root}/new")
        filesystem.mv(f"{root}/old", f"{root}/new", recursive=True)
        assert abs(filesystem.modified(f"{root}/new/a").timestamp() - filesystem.info(f"{root}/new/a")["mtime"]) < 1
        return filesystem.cat(filesystem.find(root))

    expected = {"/outputs/demo/moves/new/a": b"a", "/outputs/demo/moves/new/sub/b": b"b"}
    assert testbed.run_function("east", move_files) == expected


def test_range_reads_never_mix_two_versions_of_an_output(testbed):
    def read_while_replacing():
        reader, writer, path = fsspec.filesystem("costage"), fsspec.filesystem("costage"), "/outputs/demo/replaced"
        writer.pipe_file(path, b"first")
        assert reader.cat_file(path, 0, 2) == b"fi"
        writer.pipe_file(path, b"second")
        with pytest.raises(costage.ConflictError):
            reader.cat_file(path, 2, 4)
        assert reader.cat_file(path) == b"second"
        reader.pipe_file(path, b"third")
        assert reader.cat_file(path, 0, 2) == b"th"

    testbed.run_function("east", read_while_replacing)


def test_uproot_and_h5py_write(testbed):
    def write_files():
        with uproot.recreate("costage:///outputs/demo/result.root") as file:
            tree = file.mktree("Events", {"energy": "int64"})
            tree.extend({"energy": [1, 2]})
            tree.extend({"energy": [3]})
            assert costage.Client().stat("/outputs/demo/result.root").size == 0
        with uproot.update("costage:///outputs/demo/result.root") as file:
            file["histogram"] = np.histogram([1, 1, 2], bins=2)
        with fsspec.open("costage:///outputs/demo/result.h5", "w+b") as file, h5py.File(file, "w") as hdf_file:
            hdf_file["first"] = [1, 2]
            hdf_file.create_dataset("second", data=[3], maxshape=(None,)).resize((2,))
            hdf_file.flush()
            hdf_file.attrs["unit"] = "GeV"
            assert not fsspec.filesystem("costage").exists("/outputs/demo/result.h5")

    def read_files():
        root_file = uproot.open("costage:///outputs/demo/result.root")
        with costage.open("/outputs/demo/result.h5") as file, h5py.File(file) as hdf_file:
            arrays = root_file["Events/energy"].array(), root_file["histogram"].values(), *hdf_file.values()
            return [list(array) for array in arrays], hdf_file.attrs["unit"]

    testbed.run_function("east", write_files)
    assert testbed.run_function("west", read_files) == ([[1, 2, 3], [2, 1], [1, 2], [3, 0]], "GeV")


def test_exception_in_a_librarys_with_block_completes_no_output(testbed):
    def fail_while_writing():
        with pytest.raises(ZeroDivisionError), uproot.recreate("costage:///outputs/demo/failed/a.root") as file:
            file["first"] = "text"
            file["second"] = 1 / 0
        with pytest.raises(ZeroDivisionError), fsspec.open("costage:///outputs/demo/failed/b.txt", "w") as file:
            file.write("text")
            file.write(1 / 0)
        report = fsspec.open("costage:///outputs/demo/failed/report.txt", "w").open()
        try:
            raise ValueError("handled")
        except ValueError as error:
            report.write(str(error))
            report.close()
        return [entry.path for entry in costage.Client().list_directory("/outputs/demo/failed") if entry.is_complete]

    assert testbed.run_function("east", fail_while_writing) == ["/outputs/demo/failed/report.txt"]


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_used_objects_work_in_other_processes(testbed, start_method):
    def read_in_processes():
        filesystem = fsspec.filesystem("costage", wait_timeout=50)
        file = filesystem.open("/data/python/digits.txt")
        file.read(13)
        tree = uproot.open(EVENTS_URL)["Events"]
        assert pickle.loads(pickle.dumps(filesystem)).storage_options == {"wait_timeout": 50}
        with ProcessPoolExecutor(2, multiprocessing.get_context(start_method)) as executor:
            return (
                executor.submit(operator.methodcaller("cat_file", "/data/python/digits.txt"), filesystem).result(),
                executor.submit(operator.methodcaller("read", 2), file).result(),
                executor.submit(operator.methodcaller("arrays", library="np"), tree).result()["energy"].sum(),
                file.read(2),
            )

    assert testbed.run_function("east", read_in_processes) == (DIGITS, b"34", generate_energies().sum(), b"34")


def test_dask_workers_read_under_a_reservation(testbed):
    def sum_with_dask():
        import distributed

        with (
            distributed.Client(n_workers=2, threads_per_worker=1, host="127.0.0.1", dashboard_address=None),
            costage.Client().reserve("/data/python", workers=2, rate="1MB/s", time="10m") as reservation,
        ):
            events = uproot.dask({EVENTS_URL: "Events"}, library="np", step_size=500_000, **reservation.storage_options)
            total = events["energy"].sum().compute()
            assert reservation.get_status().state == "running"
        return total, reservation.get_status().state

    assert testbed.run_function("west", sum_with_dask) == (generate_energies().sum(), "completed")


def test_threads_share_a_client(testbed):
    def run_jobs():
        client = costage.Client()

        def run_job(number):
            job = client.submit("/data/python/digits.txt", ["echo", str(number)], workers=1, rate="1MB/s")
            return job.wait(timeout=60).state, b"".join(chunk.data for chunk in job.read_logs())

        with ThreadPoolExecutor(8) as executor:
            return list(executor.map(run_job, range(8)))

    assert testbed.run_function("east", run_jobs) == [("completed", b"%d\n" % number) for number in range(8)]


def test_existing_name_is_not_expanded_as_a_glob(testbed, tmp_path):
    def use_names():
        filesystem, root = fsspec.filesystem("costage"), "/outputs/demo/globs"
        filesystem.pipe({f"{root}/{name}": name.encode() for name in ("a1", "a[1]", "a*", "b1", "b2")})
        filesystem.get(f"{root}/a[1]", f"{tmp_path}/")
        filesystem.get(f"{root}/a[1]", tmp_path / "renamed")
        assert [file.path for file in fsspec.open_files([f"costage://{root}/a[1]"])] == [f"{root}/a[1]"]
        assert [file.path for file in fsspec.open_files(f"costage://{root}/a*")] == [f"{root}/a*"]
        assert filesystem.glob("/outputs/*/globs/b[1]") == [f"{root}/b1"]
        filesystem.rm(f"{root}/a*")
        filesystem.mv(f"{root}/a[1]", f"{root}/d[1]/")
        assert filesystem.glob(f"{root}/d[1]/*") == [f"{root}/d[1]/a[1]"]
        assert costage.Client().stage(f"{root}/d[1]/*", dry_run=True).last_status.file_count == 1
        filesystem.mv(f"{root}/d[1]", f"{root}/sub/", recursive=True)
        filesystem.rm(f"{root}/b[12]")
        return {path.removeprefix(root): filesystem.cat(path) for path in filesystem.find(root)}

    assert testbed.run_function("east", use_names) == {"/a1": b"a1", "/sub/d[1]/a[1]": b"a[1]"}
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"a[1]": b"a[1]", "renamed": b"a[1]"}


def test_put_does_not_expand_an_existing_local_name(testbed, tmp_path):
    def upload_files():
        filesystem, root = fsspec.filesystem("costage"), "/outputs/demo/local-globs"
        filesystem.put(tmp_path / "d[1]/a", f"{root}/file")
        filesystem.put([f"{tmp_path}/d[1]/a"], f"{root}/")
        filesystem.put(tmp_path / "d[1]", root, recursive=True)
        return {path.removeprefix(root): filesystem.cat(path) for path in filesystem.find(root)}

    for name in ("d1", "d[1]"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "a").write_text(name)
    assert testbed.run_function("east", upload_files) == dict.fromkeys(["/file", "/a", "/d[1]/a"], b"d[1]")


def test_move_refuses_to_overwrite_its_own_files(testbed):
    def move_files():
        filesystem, root = fsspec.filesystem("costage"), "/outputs/demo/collisions"
        outer, inner = f"{root}/d/z", f"{root}/d/d/z"
        filesystem.pipe(expected := {outer: b"outer", inner: b"inner"})
        for source, target in ([outer, inner], f"{root}/new/"), ([outer, inner], [inner, outer]), (f"{root}/d/", root):
            with pytest.raises(costage.UsageError, match="nothing was moved"):
                filesystem.mv(source, target, recursive=True)
        assert filesystem.cat(filesystem.find(root)) == expected

    testbed.run_function("east", move_files)


def test_failed_listing_fails_a_recursive_download(testbed, tmp_path):
    def download_tree():
        filesystem, root = fsspec.filesystem("costage"), "/outputs/demo/listings"
        filesystem.pipe({f"{root}/a": b"a", f"{root}/sub/b": b"b"})
        assert filesystem.find(f"{root}/missing") == []
        list_directory = filesystem.ls

        def fail_in_subdirectory(path, **options):
            if path.endswith("/sub"):
                raise costage.UnavailableError("the agent is unreachable")
            return list_directory(path, **options)

        filesystem.ls = fail_in_subdirectory
        with pytest.raises(costage.UnavailableError):
            filesystem.get(root, str(tmp_path), recursive=True)

    testbed.run_function("east", download_tree)


def test_download_replaces_a_local_file_atomically_and_durably(testbed, tmp_path):
    def download_file():
        filesystem, path, local_path = fsspec.filesystem("costage"), "/data/python/digits.txt", tmp_path / "copy"
        local_path.write_bytes(b"old")
        with pytest.raises(KeyboardInterrupt):
            filesystem.get_file(path, local_path, mock.Mock(relative_update=mock.Mock(side_effect=KeyboardInterrupt)))
        assert [child.read_bytes() for child in tmp_path.iterdir()] == [b"old"]
        synced_inodes = []
        with mock.patch("os.fsync", lambda descriptor: synced_inodes.append(os.fstat(descriptor).st_ino)):
            filesystem.get_file(path, local_path)
        assert synced_inodes == [local_path.stat().st_ino, tmp_path.stat().st_ino]
        return local_path.read_bytes()

    assert testbed.run_function("east", download_file) == DIGITS


@pytest.mark.parametrize("cache", ["simplecache", "filecache", "blockcache"])
def test_path_tests_through_a_cache_raise_an_authentication_error(testbed, cache):
    def check_paths(token):
        filesystem, path = fsspec.url_to_fs(f"{cache}::{EVENTS_URL}")
        paths = (path, os.path.dirname(path), f"{path}.absent")
        assert [filesystem.exists(each) for each in paths] == [True, True, False]
        assert [filesystem.isfile(each) for each in paths] == [True, False, False]
        filesystem, _ = fsspec.url_to_fs(f"{cache}::{EVENTS_URL}", costage={"token": token})
        for method in (filesystem.exists, filesystem.isfile):
            with pytest.raises(costage.AuthenticationError):
                method(path)

    testbed.run_function("east", check_paths, testbed.issue_token(Identity("demo"), lifetime=-3600))

"""A client call that returns has done all of its work, once."""

import concurrent.futures
import contextlib
import gc
import gzip
import io
import os
import pickle
import resource
import subprocess
import sys
import zipfile
from unittest.mock import patch

import awkward
import fsspec
import pyarrow.parquet
import pytest

import costage
from costage.client.copying import copy_file
from costage.client.session import Session
from costage.protocol.api.upload_api import CommitUpload
from tests.programs import INTERFACE_TOPOLOGY


@pytest.fixture(scope="module")
def topology():
    return INTERFACE_TOPOLOGY


@pytest.fixture
def path(tmp_path):
    return f"/outputs/demo/{tmp_path.name}"


def save_output(path, data, mode="wb"):
    with costage.open(path, mode) as file:
        file.write(data)


def read_output(path):
    with costage.open(path) as file:
        return file.read()


def fail_commit(file, error_type, before_commit=lambda: None):
    """Call `file.close`, and replace the reply to its commit by an error."""

    def call(session, request, **options):
        if not isinstance(request, CommitUpload):
            return original_call(session, request, **options)
        with patch.object(Session, "call", original_call):
            before_commit()
        try:
            original_call(session, request, **options)
        finally:
            raise error_type("the reply was lost")

    original_call = Session.call
    with patch.object(Session, "call", call), pytest.raises(error_type):
        file.close()


@pytest.mark.parametrize("error_type", [costage.CostageTimeoutError, costage.AuthenticationError])
def test_repeated_close_does_not_undo_a_later_version(testbed, path, error_type):
    def close_twice():
        for mode in ("xb", "wb", "ab", "r+b"):
            file = costage.open(path, mode)
            file.write(b"first")
            fail_commit(file, error_type)
            save_output(path, b"later")
            file.close()
            assert read_output(path) == b"later", mode

    testbed.run_function("east", close_twice)


def test_repeated_close_of_an_append_saves_each_byte_once(testbed, path):
    def close_repeatedly():
        file = costage.open(path, "ab")
        file.write(b"a")
        fail_commit(file, costage.CostageTimeoutError, lambda: save_output(path, b"1", "ab"))
        file.fsync()
        file.write(b"b")
        fail_commit(file, costage.CostageTimeoutError)
        save_output(path, b"2", "ab")
        file.write(b"c")
        file.close()
        return read_output(path)

    assert testbed.run_function("east", close_repeatedly) == b"1ab2c"


def test_compressed_output_is_saved_only_by_its_close(testbed, path):
    def write_outputs():
        filesystem = fsspec.filesystem("costage")
        for name in ("gzip", "bz2", "xz", "zip"):
            with filesystem.open(path, "wt", compression=name) as file:
                file.write(name)
            with pytest.raises(KeyError), filesystem.open(path, "wt", compression=name):
                raise KeyError
            with pytest.warns(RuntimeWarning):
                filesystem.open(path, "wt", compression=name).write("unclosed")
            assert filesystem.open(path, "rt", compression=name).read() == name

    testbed.run_function("east", write_outputs)


def test_close_raises_after_a_failed_write(testbed, path):
    def write_output():
        file = costage.open(path, "wb")
        resource.setrlimit(resource.RLIMIT_FSIZE, (2**25, 2**25))
        for operation in (lambda: file.write(bytes(2**26)), file.close, file.close):
            with pytest.raises(OSError):
                operation()

    testbed.run_function("east", write_output)


def test_commands_transfer_every_byte_through_non_blocking_pipes(testbed, path):
    def copy_output():
        save_output(path, content := os.urandom(5_000_000))
        read_end, write_end = os.pipe2(os.O_NONBLOCK)
        cat = subprocess.Popen(["costage", "cat", path], stdout=write_end, env=os.environ | {"PYTHONUNBUFFERED": "1"})
        os.close(write_end)
        subprocess.run(["costage", "put", "-", f"{path}.copy"], stdin=read_end, check=True)
        return cat.wait(60), read_output(f"{path}.copy") == content

    assert testbed.run_function("east", copy_output) == (0, True)


@pytest.mark.filterwarnings("ignore::ResourceWarning")
def test_wrapped_text_file_is_saved_exactly_if_it_is_closed(testbed, path):
    def write_files():
        file = fsspec.open(f"costage://{path}", "wt", compression="gzip").open()
        file.write("whole")
        file.close()
        for cache in ("simplecache", "filecache"):
            with pytest.warns(RuntimeWarning, match="was not closed"):
                fsspec.open(f"{cache}::costage://{path}", "wt").open().write("part")
                gc.collect()
        with pytest.raises(FileExistsError), fsspec.open(f"simplecache::costage://{path}", "xb") as file:
            file.write(b"other")
        assert gzip.decompress(read_output(path)) == b"whole"

    testbed.run_function("east", write_files)


def test_recursive_transfer_of_a_list_skips_no_source(testbed, path, tmp_path):
    def transfer_files():
        filesystem, local_path = fsspec.filesystem("costage"), str(tmp_path / "local")
        save_output(f"{path}/a/sub/file", b"1")
        with pytest.raises(IsADirectoryError):
            filesystem.mv([f"{path}/a"], [f"{path}/b"])
        steps = {"mv": f"{path}/b", "copy": f"{path}/c", "get": local_path, "put": f"{path}/d"}
        for source, (method, target) in zip([f"{path}/a", *steps.values()], steps.items(), strict=False):
            with pytest.raises(FileNotFoundError):
                getattr(filesystem, method)([source, f"{source}.missing"], f"{target}/", recursive=True)
            getattr(filesystem, method)([source], [target], recursive=True)
        assert filesystem.find(path) == [f"{path}/{name}/sub/file" for name in "bcd"]

    testbed.run_function("east", transfer_files)


def test_glob_is_refused_by_a_failed_job_without_a_match(testbed, path, tmp_path):
    def expand_globs():
        client, filesystem = costage.Client(), fsspec.filesystem("costage")
        save_output(f"{path}/0/count", b"1")
        command = ["sh", "-c", "echo | costage put - $COSTAGE_OUTPUT_DIRECTORY/log; exit 1"]
        assert client.submit(path, command, directory=tmp_path).wait(90).state == "failed"
        for expand in (filesystem.glob, client.stage):
            with pytest.raises(costage.ConflictError):
                expand("/outputs/demo/*/*/count")
        assert filesystem.glob("/outputs/demo/[!0-9]*/*/count") == [f"{path}/0/count"]

    testbed.run_function("east", expand_globs)


def test_fsspec_checks_versions_after_pickling_and_refuses_pipe_in_a_transaction(testbed, path):
    def use_filesystem():
        filesystem = fsspec.filesystem("costage")
        save_output(path, b"old")
        filesystem.cat_file(path, 0, 1)
        save_output(path, b"new")
        with pytest.raises(costage.ConflictError):
            pickle.loads(pickle.dumps(filesystem)).cat_file(path, 1, 2)
        with pytest.raises(costage.UsageError), filesystem.transaction:
            filesystem.pipe(path, b"")

    testbed.run_function("east", use_filesystem)


def test_close_by_a_finalizer_saves_only_what_that_finalizer_opened(testbed, path):
    class Logger:
        def __del__(self):
            file = costage.open(f"{path}.log", "wb")
            file.write(b"ended")
            file.close()

    def collect_writers():
        save_output(path, b"old")
        table = pyarrow.table({"x": [1]})
        with pytest.warns(RuntimeWarning, match="garbage collection"):
            pyarrow.parquet.ParquetWriter(path, table.schema, fsspec.filesystem("costage")).write_table(table)
            gc.collect()
        Logger()
        return read_output(path), read_output(f"{path}.log")

    assert testbed.run_function("east", collect_writers) == (b"old", b"ended")


def test_flushed_bytes_of_a_forked_child_are_saved(testbed, path):
    def write_from_child():
        with costage.open(path, "wb") as file:
            file.write(b"header ")
            file.fsync()
            if not (child_id := os.fork()):
                file.write(b"child")
                file.flush()
                os._exit(0)
            os.waitpid(child_id, 0)
            file.fsync()
            assert costage.Client().stat(path).size == 12
        return read_output(path)

    assert testbed.run_function("east", write_from_child) == b"header child"


def test_caching_file_system_saves_nothing_after_an_exception(testbed, path):
    def write_through_caches():
        for name in ("simplecache", "filecache"):
            with fsspec.open(url := f"{name}::costage://{path}", "wb") as file:
                file.write(name.encode())
            for opener in (fsspec.open(url, "wb"), fsspec.open(url, "wt"), fsspec.open_files([url], "wb")):
                with pytest.raises(KeyError), opener:
                    raise KeyError
                assert read_output(path) == name.encode()

    testbed.run_function("east", write_through_caches)


def test_conditional_copy_refuses_a_replaced_source(testbed, path):
    def copy_versions():
        save_output(path, b"old")
        content_id = (client := costage.Client()).stat(path).content_id
        copy_file(client, path, f"{path}.copy", overwrite=True, content_id=content_id)
        save_output(path, b"new")
        with pytest.raises(costage.ConflictError):
            copy_file(client, path, f"{path}.copy", overwrite=True, content_id=content_id)
        return read_output(f"{path}.copy")

    assert testbed.run_function("east", copy_versions) == b"old"


def test_tasks_truncation_does_not_undo_another_writers_save(testbed, path):
    def truncate_output():
        save_output(path, b"rows, trailer")
        with patch.object(Session, "get_task_index", return_value=0):
            file = costage.open(path, "r+b")
        file.truncate(4)
        save_output(path, b"+", "ab")
        with pytest.raises(costage.ConflictError):
            file.close()
        file.abort()
        return read_output(path)

    assert testbed.run_function("east", truncate_output) == b"rows, trailer+"


ZIP_CHAINS = ["zip://{}::costage://{}", "zip://{}::simplecache::costage://{}", "simplecache::zip://{}::costage://{}"]


def read_archive(path):
    with zipfile.ZipFile(io.BytesIO(read_output(path))) as archive:
        return {name: archive.read(name) for name in archive.namelist()}


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.parametrize("chain", ZIP_CHAINS)
def test_zip_archive_is_saved_exactly_if_its_members_are_closed(testbed, path, chain):
    def write_archives():
        def open_member(mode="w"):
            return fsspec.open(chain.format("a", path), "wt", zip={"mode": mode})

        members = fsspec.open_files(chain.format("*", path), "wb", num=2, zip={"mode": "w"})
        for member in members:
            assert not fsspec.filesystem("costage").exists(path)
            with member as file:
                file.write(b"x")
        with (member := open_member("a")) as file:
            file.write("whole")
        assert read_archive(path) == (expected := {"0": b"x", "1": b"x", "a": b"whole"})
        with pytest.raises(ZeroDivisionError), open_member() as file:
            file.write("part")
            raise ZeroDivisionError
        with pytest.warns(RuntimeWarning, match="was not saved"):
            del file
            open_member().open().write("part")
            gc.collect()
        assert read_archive(path) == expected

    testbed.run_function("east", write_archives)


@pytest.mark.parametrize("cache", ["simplecache", "filecache", "blockcache"])
def test_caching_file_system_loses_no_write(testbed, path, cache):
    def write_files():
        filesystem = fsspec.filesystem(cache, target_protocol="costage", skip_instance_cache=True)
        with filesystem.open(path, "wb", compression="gzip") as file:
            file.write(b"whole")
        assert gzip.decompress(read_output(path)) == b"whole"
        save_output(path, b"1")
        with filesystem.open(path, "ab") as file:
            save_output(path, b"2", "ab")
            file.write(b"3")
        with filesystem.open(path, "r+b") as file:
            file.write(b"0")
        with pytest.raises(costage.ConflictError), filesystem.open(path, "r+b") as file:
            save_output(path, b"4", "ab")
            file.write(b"x")
        with pytest.raises(FileExistsError), fsspec.open_files([f"{cache}::costage://{path}"], "xb") as files:
            files[0].write(b"other")
        assert read_output(path) == b"0234"
        with fsspec.open_files([f"{cache}::costage://{path}"], "wt") as files:
            files[0].write("new")
        assert read_output(path) == b"new"
        with filesystem.open(path, "ab") as outer_file, filesystem.open(path, "ab") as inner_file:
            outer_file.write(b"2")
            inner_file.write(b"1")
        assert read_output(path) == filesystem.cat_file(path) == b"new12"

    testbed.run_function("east", write_files)


def test_block_cache_mixes_no_versions(testbed, path, tmp_path):
    def read_versions():
        for content in (b"old", b"new" * 2**21, b""):
            save_output(path, content)
            with fsspec.open(f"blockcache::costage://{path}", blockcache={"cache_storage": str(tmp_path)}) as file:
                assert file.read() == content
        save_output(path, gzip.compress(b"text"))
        with fsspec.open(f"blockcache::costage://{path}", blockcache={"compression": "gzip"}) as file:
            assert file.read() == b"text"

    testbed.run_function("east", read_versions)


@pytest.mark.parametrize("prefix", ["simplecache::", "zip://a::"])
def test_unclosed_wrapped_file_fails_its_job_with_a_warning(testbed, path, tmp_path, prefix):
    def run_job():
        program = f"import fsspec; f = fsspec.open('{prefix}costage://{path}', 'wb', zip=dict(mode='w')).open()"
        save_output(f"{path}.input", b"1")
        command = [sys.executable, "-c", f"{program}; f.write(b'part')"]
        job = costage.Client().submit(f"{path}.input", command, rate="1MB/s", directory=tmp_path)
        assert job.wait(60).state == "failed"
        assert b"so it was not saved" in b"".join(chunk.data for chunk in job.read_logs())
        assert not fsspec.filesystem("costage").exists(path)

    testbed.run_function("east", run_job)


def test_lists_and_cache_transactions_skip_nothing_silently(testbed, path, tmp_path):
    def list_accepted_calls():
        def create_in_transaction():
            cache = fsspec.filesystem("simplecache", fs=filesystem)
            with cache.transaction, cache.open(names[0], "xb") as file:
                file.write(b"other")

        filesystem, names = fsspec.filesystem("costage"), [f"{path}/a", f"{path}/sub/b"]
        filesystem.pipe(dict.fromkeys(names, b"1"))
        calls = {
            "transaction": create_in_transaction,
            "get": lambda: filesystem.get(names, [str(tmp_path / "a")]),
            "put": lambda: filesystem.put([sys.executable, os.__file__], [f"{path}.put"]),
            "copy": lambda: filesystem.copy(names, [f"{path}.copy"]),
            "mv": lambda: filesystem.mv(filesystem.ls(path, detail=False), f"{path}.moved/"),
        }
        accepted_names = []
        for name, call in calls.items():
            with contextlib.suppress(costage.UsageError, IsADirectoryError):
                call()
                accepted_names.append(name)
        return accepted_names

    assert testbed.run_function("east", list_accepted_calls) == []


def test_recursive_put_raises_for_an_unreadable_directory(testbed, path, tmp_path):
    def deny_listing(event, arguments):  # File modes do not restrict root.
        if event in ("os.listdir", "os.scandir") and "/private" in str(arguments[0]):
            raise PermissionError(arguments[0])

    def put_tree():
        sys.addaudithook(deny_listing)
        fsspec.filesystem("costage").put(str(tmp_path), path, recursive=True)

    (tmp_path / "private").mkdir()
    (tmp_path / "private/a").touch()
    with pytest.raises(PermissionError):
        testbed.run_function("east", put_tree)


def test_concurrent_saves_of_one_file_keep_each_record_once(testbed, path):
    def append_records():
        def append_record(index):
            file.write(b"%d" % index)
            file.fsync()

        def start_next_writer(session, request, **options):
            if isinstance(request, CommitUpload) and not futures:
                futures.append(executor.submit(append_record, 1))
                concurrent.futures.wait(futures, timeout=0.5)  # It must wait for this save.
            return original_call(session, request, **options)

        original_call, versions = Session.call, []
        for mode in ("ab", "wb"):
            futures = []
            with costage.open(path + mode, mode) as file, concurrent.futures.ThreadPoolExecutor() as executor:
                with patch.object(Session, "call", start_next_writer):
                    append_record(0)
                futures[0].result()
                versions.append(costage.open(file.name, allow_incomplete=True).read())
            versions.append(read_output(file.name))
        return versions

    assert testbed.run_function("east", append_records) == [b"01"] * 4


@pytest.mark.parametrize("method_name", ["fsync", "close"])
def test_save_by_a_forked_child_repeats_no_append(testbed, path, method_name):
    def append_from_both_processes():
        with costage.open(path, "ab") as file:
            file.write(b"1")
            file.flush()
            if not (child_id := os.fork()):
                file.write(b"2")
                getattr(file, method_name)()
                os._exit(0)
            os.waitpid(child_id, 0)
            assert costage.open(path, allow_incomplete=True).read() == b"12"
            file.write(b"3")
        return read_output(path)

    assert testbed.run_function("east", append_from_both_processes) == b"123"


@pytest.mark.parametrize("chain", ZIP_CHAINS[:2])
def test_zip_archive_is_saved_with_the_member_of_its_url_and_accepts_more(testbed, path, chain):
    def write_members():
        archive, name = fsspec.url_to_fs(chain.format("a", path), zip={"mode": "w"})
        with archive.open(name, "wb") as file:
            file.write(b"1")
        assert read_archive(path) == {"a": b"1"}
        archive.pipe_file("b", b"2")
        with archive.open("c", "wb") as file:
            file.write(b"3")
        assert read_archive(path) == {"a": b"1"}
        archive.close()
        return read_archive(path)

    assert testbed.run_function("east", write_members) == {"a": b"1", "b": b"2", "c": b"3"}


def test_cached_update_and_explicit_commit_are_saved_once(testbed, path):
    def write_files():
        save_output(path, b"old")
        with fsspec.open_files([url := f"simplecache::costage://{path}"], "r+b") as files:
            files[0].write(b"new")
        with fsspec.open(url, "ab") as file:
            file.write(b"+")
            file.flush()
            file.commit()
        return read_output(path)

    assert testbed.run_function("east", write_files) == b"new+"


@pytest.mark.parametrize("prefix", ["", "simplecache::"])
def test_failed_iterator_of_row_groups_saves_no_parquet_file(testbed, path, prefix):
    def generate_row_groups():
        yield awkward.Array({"x": [1, 2]})
        raise ZeroDivisionError

    def write_files():
        save_output(path, b"old")
        log_file = costage.open(f"{path}.log", "wb")
        try:
            awkward.to_parquet_row_groups(generate_row_groups(), url := f"{prefix}costage://{path}")
        except ZeroDivisionError:
            assert read_output(path) == b"old"
            log_file.close()
            awkward.to_parquet_row_groups(iter([awkward.Array({"x": [3]})] * 2), url)
        return read_output(f"{path}.log"), awkward.from_parquet(f"costage://{path}").x.tolist()

    assert testbed.run_function("east", write_files) == (b"", [3, 3])


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_cached_incomplete_output_needs_allow_incomplete(testbed, path, tmp_path, cache):
    def save_incomplete_output():
        file = costage.open(path, "wb")
        file.write(b"part")
        file.fsync()
        file.abort()

    def read_cached_output(options):
        filesystem = fsspec.filesystem(
            cache, target_protocol="costage", target_options=options, cache_storage=str(tmp_path)
        )
        with filesystem.open(path) as file:
            return file.read()

    testbed.run_function("east", save_incomplete_output)
    assert testbed.run_function("east", read_cached_output, {"allow_incomplete": True}) == b"part"
    with pytest.raises(costage.ConflictError):
        testbed.run_function("east", read_cached_output, {})

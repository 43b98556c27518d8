"""A signal handler cannot use an output whose save it has interrupted, and an unclosed output is not lost."""

import gc
import gzip
import io
import signal
import sys
import warnings
from contextlib import nullcontext
from unittest.mock import patch

import fsspec
import pytest

import costage
from costage.client.session import Session
from costage.protocol.api.upload_api import CommitUpload, OpenUpload
from tests.cluster.test_mount_sharing import read_version, save_output
from tests.output_load import disable_inline_commits


def interrupt_request(request_type, handle_signal, *, is_after_reply=False):
    """Return a patch that signals `handle_signal` before the first `request_type`, or after its success."""

    def call(session, request, **options):
        if not isinstance(request, request_type) or requests:
            return original_call(session, request, **options)
        reply = original_call(session, request, **options) if is_after_reply else None
        requests.append(request)
        signal.raise_signal(signal.SIGTERM)
        return reply if is_after_reply else original_call(session, request, **options)

    original_call, requests = Session.call, []
    if request_type is OpenUpload:
        disable_inline_commits()
    signal.signal(signal.SIGTERM, lambda *_: handle_signal())
    return patch.object(Session, "call", call)


@pytest.mark.parametrize("request_type", [OpenUpload, CommitUpload])
@pytest.mark.parametrize("is_after_reply", [False, True])
@pytest.mark.parametrize("is_caught", [False, True])
def test_handlers_call_during_a_save_raises_and_changes_nothing(
    testbed, tmp_path, request_type, is_after_reply, is_caught
):
    def save_output_once(mode, method):
        def use_file():
            for call in (file.fsync, file.close, file.abort, file.truncate, file.flush, file.read, file.tell):
                with pytest.raises(RuntimeError, match="signal handler"):
                    call()
            with pytest.raises(RuntimeError) if is_caught else nullcontext():
                file.write(b"2")

        path = f"/outputs/demo/{tmp_path.name}/{mode}-{method}"
        with costage.open(path, mode) as file:
            file.write(b"1")
            if mode == "ab":
                save_output(path, b"0")
            with (
                interrupt_request(request_type, use_file, is_after_reply=is_after_reply),
                nullcontext() if is_caught else pytest.raises(RuntimeError),
            ):
                getattr(file, method)()
        assert read_version(path) == (b"01" if mode == "ab" else b"1", True), path

    def run_cases():
        for mode in ("wb", "xb", "ab"):
            for method in ("fsync", "close"):
                save_output_once(mode, method)

    testbed.run_function("east", run_cases)


TEXT_OPENERS = {
    "fsspec": lambda path: fsspec.open(f"costage://{path}", "w"),
    "filesystem": lambda path: fsspec.filesystem("costage").open(path, "w"),
    "wrapper": lambda path: io.TextIOWrapper(costage.open(path, "wb")),
    "buffer": lambda path: io.TextIOWrapper(io.BufferedWriter(costage.open(path, "wb"))),
    "cache": lambda path: fsspec.open(f"simplecache::costage://{path}", "w"),
    "gzip": lambda path: fsspec.open(f"costage://{path}", "w", compression="gzip"),
}


@pytest.mark.parametrize("opener_name", TEXT_OPENERS)
def test_handlers_text_write_during_close_raises(testbed, opener_name):
    def write_text():
        def write_record():
            with pytest.raises(RuntimeError, match="signal handler") as raised:
                file.write("2")
            errors.append(raised.value)

        errors, path = [], f"/outputs/demo/text-{opener_name}"
        gc.freeze()
        with interrupt_request(OpenUpload, write_record), TEXT_OPENERS[opener_name](path) as file:
            file.write("1")
        content, is_complete = read_version(path)
        return len(errors), gzip.decompress(content) if opener_name == "gzip" else content, is_complete

    assert testbed.run_function("east", write_text) == (1, b"1", True)


@pytest.mark.parametrize("ending", ["pass", "del file", "1 / 0"])
@pytest.mark.parametrize(
    "opener",
    [
        "costage.open(path, 'wb'); file.write(b'rows')",
        "fsspec.filesystem('costage').open(path, 'w'); file.write('rows')",
        "fsspec.url_to_fs('simplecache::costage://')[0].open(path, 'wb'); file.write(b'rows')",
    ],
    ids=["binary", "text", "cache"],
)
def test_warning_names_the_content_of_an_output_that_is_never_closed(testbed, tmp_path, opener, ending):
    path = f"/outputs/demo/{tmp_path.name}"
    command = [sys.executable, "-c", f"import costage, fsspec; path = {path!r}; file = {opener}; {ending}"]
    result = testbed.run_command("east", command, cwd=tmp_path, env={"TMPDIR": str(tmp_path)}, timeout=60)
    (kept_path,) = tmp_path.glob("costage-unsaved-*")
    assert f"so it was not saved; its content is in {kept_path}" in result.stderr
    assert kept_path.read_bytes() == b"rows"
    with pytest.raises(FileNotFoundError):
        testbed.run_function("east", read_version, path)


def test_refused_save_raises_and_does_not_warn(testbed):
    def save_twice():
        with pytest.raises(FileExistsError), costage.open(path, "xb") as file:
            file.write(b"second")
            save_output(path, b"first")
        with warnings.catch_warnings(record=True) as records:
            warnings.simplefilter("always")
            file.__del__()
        return records

    path = "/outputs/demo/refused"
    assert testbed.run_function("east", save_twice) == []

"""A signal handler may use an output whose save it has interrupted."""

import gzip
import io
import os
import signal
import time
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import patch

import fsspec
import pytest

import costage
from costage.client.session import Session
from costage.client.write import output, upload
from costage.protocol.upload_api import CommitUpload, OpenUpload
from tests.cluster.test_mount_sharing import read_version, save_output


def test_signal_handler_saves_its_last_record_during_an_fsync(testbed):
    def save_in_handler():
        def finish_output(*_):
            with suppress(costage.UsageError):
                file.write(b" last")
                file.close()
            raise SystemExit

        def signal_first_commit(session, request, **options):
            if isinstance(request, CommitUpload) and not commits:
                commits.append(request)
                os.kill(os.getpid(), signal.SIGTERM)
            return original_call(session, request, **options)

        original_call, commits = Session.call, []
        signal.signal(signal.SIGTERM, finish_output)
        file = costage.open("/outputs/demo/checkpoint", "wb")
        file.write(b"first")
        file.fsync()
        with patch.object(Session, "call", signal_first_commit), suppress(SystemExit):
            file.fsync()
        file.abort()
        return costage.open(file.name, allow_incomplete=True).read()

    content = testbed.run_function("east", save_in_handler)
    assert content == b"first last"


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
    signal.signal(signal.SIGTERM, lambda *_: handle_signal())
    return patch.object(Session, "call", call)


@pytest.mark.parametrize("request_type", [OpenUpload, CommitUpload])
@pytest.mark.parametrize("is_after_reply", [False, True])
def test_resumed_save_neither_undoes_nor_repeats_the_handlers(testbed, tmp_path, request_type, is_after_reply):
    def save_twice(mode, interrupted_method, handler_method):
        def save_record():
            file.write(b"2")
            getattr(file, handler_method)()

        path = f"/outputs/demo/{tmp_path.name}/{mode}-{interrupted_method}-{handler_method}"
        with costage.open(path, mode) as file:
            file.write(b"1")
            if mode == "ab":
                save_output(path, b"0")
            with interrupt_request(request_type, save_record, is_after_reply=is_after_reply):
                getattr(file, interrupted_method)()
            expected_content = b"012" if mode == "ab" else b"12"
            assert read_version(path) == (expected_content, "close" in (interrupted_method, handler_method)), path
        assert read_version(path) == (expected_content, True), path

    def run_cases():
        for mode in ("wb", "xb", "ab"):
            for methods in (("fsync", "close"), ("close", "fsync"), ("close", "flush")):
                save_twice(mode, *methods)

    testbed.run_function("east", run_cases)


def test_close_raises_if_a_signal_handler_has_aborted_the_file(testbed):
    def abort_in_handler():
        file = costage.open("/outputs/demo/aborted", "wb")
        with interrupt_request(OpenUpload, file.abort), pytest.raises(ValueError, match="closed file"):
            file.close()
        with pytest.raises(FileNotFoundError):
            read_version(file.name)

    testbed.run_function("east", abort_in_handler)


TEXT_OPENERS = {
    "fsspec": lambda path: fsspec.open(f"costage://{path}", "w"),
    "filesystem": lambda path: fsspec.filesystem("costage").open(path, "w"),
    "wrapper": lambda path: io.TextIOWrapper(costage.open(path, "wb")),
    "cache": lambda path: fsspec.open(f"simplecache::costage://{path}", "w"),
    "gzip": lambda path: fsspec.open(f"costage://{path}", "w", compression="gzip"),
}


def write_text_during_close(path, opener_name):
    """Return whether the handler's write has succeeded, and the saved content."""

    def write_record():
        with suppress(ValueError):
            written_lengths.append(file.write("2"))

    written_lengths = []
    with interrupt_request(OpenUpload, write_record), TEXT_OPENERS[opener_name](path) as file:
        file.write("1")
    content, is_complete = read_version(path)
    assert is_complete
    return bool(written_lengths), gzip.decompress(content) if opener_name == "gzip" else content


@pytest.mark.parametrize("opener_name", TEXT_OPENERS)
def test_handlers_text_write_during_close_is_saved_or_raises(testbed, opener_name):
    result = testbed.run_function("east", write_text_during_close, f"/outputs/demo/text-{opener_name}", opener_name)
    assert result == (True, b"12") or (opener_name in ("cache", "gzip") and result == (False, b"1"))


@pytest.mark.parametrize("method", ["close", "fsync"])
def test_timeout_covers_all_restarts_of_a_save(testbed, method):
    def save_with_periodic_handler():
        def write_record(*_):
            file.write(b"x")
            clock.now += 400

        def call(session, request, **options):
            if isinstance(request, OpenUpload) and file.tell() < 5:
                signal.raise_signal(signal.SIGALRM)
            return original_call(session, request, **options)

        original_call, clock = Session.call, SimpleNamespace(now=0, monotonic=lambda: clock.now, sleep=time.sleep)
        signal.signal(signal.SIGALRM, write_record)
        file = costage.open(f"/outputs/demo/periodic-{method}", "wb", timeout=1000)
        with (
            patch.object(Session, "call", call),
            patch.object(upload, "time", clock),
            patch.object(output, "time", clock, create=True),
            pytest.raises(costage.CostageTimeoutError),
        ):
            getattr(file, method)()
        file.close()
        return read_version(file.name)

    assert testbed.run_function("east", save_with_periodic_handler) == (b"xxx", True)

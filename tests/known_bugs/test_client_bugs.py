"""Open bugs of the Python API and of copies."""

import io
import signal
import sys
from contextlib import suppress
from unittest.mock import patch

import pyarrow
import pytest

import costage
from costage.client.session import Session
from costage.protocol.upload_api import OpenUpload
from tests.cluster.test_signal_saves import interrupt_request, write_text_during_close
from tests.known_bugs.support import check_promise, mark_known_bug, read_output, run_costage, save_output


@mark_known_bug("T17-3")
def test_unclosed_arrow_stream_is_not_saved_when_its_function_returns(testbed):
    def write_rows():
        stream = pyarrow.output_stream(costage.open(path, "wb"), buffer_size=4096)
        stream.write(b"row 1")

    path = "/outputs/demo/unclosed"
    testbed.run_function("east", write_rows)
    content, is_complete = read_output(testbed, path)
    check_promise(not is_complete, f"the unclosed content {content!r} is complete")


@mark_known_bug("R19-4")
def test_handlers_text_write_during_close_passes_a_buffered_writer(testbed):
    def write_text():
        file = io.TextIOWrapper(io.BufferedWriter(costage.open(path, "wb")))
        with interrupt_request(OpenUpload, lambda: file.write("2")), file:
            file.write("1")

    path = "/outputs/demo/buffered-text"
    testbed.run_function("east", write_text)
    content, is_complete = read_output(testbed, path)
    assert is_complete
    check_promise(content == b"12", f"the complete output has {content!r}")


@mark_known_bug("R14-1")
@pytest.mark.parametrize("opener_name", ["cache", "gzip"])
def test_signal_handler_writes_through_a_cache_or_compressor_during_close(testbed, opener_name):
    result = testbed.run_function("east", write_text_during_close, f"/outputs/demo/{opener_name}", opener_name)
    check_promise(result == (True, b"12"), "the handler's write raised ValueError")


@mark_known_bug("R14-3")
def test_close_ends_while_a_periodic_handler_writes(testbed):
    def count_restarts():
        def write_record(*_):
            with suppress(ValueError):
                file.write(b"x")

        def call(session, request, **options):
            if isinstance(request, OpenUpload) and len(upload_ids) < max_count:
                upload_ids.add(request.reservation.spec.upload_id)
                signal.raise_signal(signal.SIGALRM)
            return original_call(session, request, **options)

        original_call, upload_ids = Session.call, set()
        signal.signal(signal.SIGALRM, write_record)
        with patch.object(Session, "call", call), costage.open("/outputs/demo/periodic", "wb") as file:
            file.write(b"x")
        return len(upload_ids)

    max_count = 20
    check_promise(testbed.run_function("east", count_restarts) < max_count, "close ended only when the signals did")


@mark_known_bug("T17-9")
def test_get_that_is_resumed_on_another_host_leaves_no_temporary_file(testbed, tmp_path):
    program = (
        "import pathlib, signal\n"
        "from costage.cli.main import main\n"
        "from costage.client import copying\n"
        "copying._read_pid_namespace = lambda: 'another host'\n"
        "pathlib.Path.replace = lambda *_: signal.raise_signal(signal.SIGKILL)\n"
        "main()"
    )
    save_output(testbed, "/outputs/demo/resumed/rows", b"rows")
    arguments = ["get", "-r", "--no-clobber", "/outputs/demo/resumed", str(tmp_path / "copy")]
    assert testbed.run_command("east", [sys.executable, "-c", program, *arguments], check=False).returncode
    run_costage(testbed, *arguments)
    names = [path.name for path in (tmp_path / "copy").iterdir()]
    check_promise(names == ["rows"], f"the copy has {names}")

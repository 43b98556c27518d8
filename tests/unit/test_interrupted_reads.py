"""A KeyboardInterrupt ends one read, and leaves the file and its connections usable."""

import gc
import itertools
import signal
import sys
import threading

import pytest

from costage.client.read.file import open_input
from costage.model.errors import InternalError
from costage.model.striping.geometry import BLOCK_SIZE
from costage.transfer.connection import BlockConnection
from tests.unit import test_input_file
from tests.unit.test_input_file import CONTENT

session = test_input_file.session
RANGES = [(offset, 20000) for offset in range(0, len(CONTENT), BLOCK_SIZE // 2)]


def check_sequential_read(file):
    file.seek(0)
    assert file.read() == CONTENT


def check_sparse_read(file):
    assert file.read_ranges(RANGES) == [CONTENT[offset : offset + length] for offset, length in RANGES]


each_pattern = pytest.mark.parametrize("check_read", [check_sequential_read, check_sparse_read])


@each_pattern
def test_interrupt_inside_a_reply_leaves_the_file_usable(session, monkeypatch, check_read):
    get_buffer, has_read_ended, remaining_lengths = BlockConnection.get_buffer, threading.Event(), []

    def interrupt_reply(connection):
        if connection._remaining_length > 10000 and not remaining_lengths:
            remaining_lengths.append(connection._remaining_length)
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
            has_read_ended.wait(20)
        return get_buffer(connection)

    monkeypatch.setattr(session, "key", object())
    monkeypatch.setattr(BlockConnection, "get_buffer", interrupt_reply)
    # A shell makes its background commands ignore SIGINT.
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    with open_input(session, "/data/large", timeout=20) as file:
        try:
            with pytest.raises(KeyboardInterrupt):
                check_read(file)
        finally:
            has_read_ended.set()
            signal.signal(signal.SIGINT, previous_handler)
        check_read(file)


@each_pattern
def test_interrupt_at_any_function_of_a_read_leaves_the_file_usable(session, check_read):
    """The interpreter runs signal handlers when a function starts. Each pass interrupts one further call site."""
    interrupted_sites = set()

    def interrupt_new_call(frame, event, argument):
        site = frame.f_code, frame.f_back.f_code, frame.f_back.f_lineno
        if "costage/" in frame.f_code.co_filename and site not in interrupted_sites:
            interrupted_sites.add(site)
            raise KeyboardInterrupt

    gc.collect()  # A finalizer would swallow the interrupt.
    previous_tracer = sys.gettrace()
    for interrupt_count in itertools.count():
        with open_input(session, "/data/large", timeout=20) as file:
            sys.settrace(interrupt_new_call)
            try:
                check_read(file)
            except KeyboardInterrupt:
                check_read(file)
            else:
                assert interrupt_count > 20
                return
            finally:
                sys.settrace(previous_tracer)


@each_pattern
def test_programming_error_in_the_transport_ends_the_read(session, monkeypatch, check_read):
    monkeypatch.setattr(session, "key", object())
    monkeypatch.delattr(BlockConnection, "_send_hello")
    with open_input(session, "/data/large", timeout=20) as file, pytest.raises(InternalError, match="AttributeError"):
        check_read(file)

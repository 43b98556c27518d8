"""Forks, interrupts and abandoned requests leave a working client."""

import os
import sys
import time
from unittest.mock import patch

import pytest

import costage
from costage.client import session
from costage.client.read import leases
from costage.client.read.context import ReadCall
from costage.client.session import Session
from costage.protocol.api.user_api import RenewLeases
from costage.testbed import ArchiveFile, wait_until
from tests.programs import INTERFACE_TOPOLOGY

FORK_AFTER_SAVE = """
import costage, os, sys
with costage.open("/outputs/demo/large", "wb") as file:
    file.write(bytes(2_000_000))
if not (child_id := os.fork()):
    sys.exit(0)
sys.exit(os.waitpid(child_id, 0)[1] != 0)
"""

FORK_DURING_IMPORT = """
import costage, multiprocessing, os, sys, threading
client, is_importing, is_forking = costage.Client(), threading.Event(), threading.Event()
def block_import(event, arguments):
    if event == "import" and arguments[0] == "costage.client.read.locations" and not is_importing.is_set():
        is_importing.set()
        is_forking.wait()
sys.addaudithook(block_import)
os.register_at_fork(before=is_forking.set)
threading.Thread(target=client.open, args=["/data/file"]).start()
is_importing.wait()
child = multiprocessing.get_context("fork").Process(target=client.open, args=["/data/file"], daemon=True)
child.start()
child.join(60)
sys.exit(child.exitcode != 0)
"""

# Raises in turn at each return from a C function in `threading`, where the interpreter also runs signal handlers.
INTERRUPT_LOOP = """
import costage, faulthandler, sys
def run_transfer(interrupt_index):
    def interrupt_call(frame, event, argument):
        nonlocal interrupt_index
        if event == "c_return" and frame.f_code.co_name in ("__enter__", "_release_save"):
            is_lock_call = frame.f_globals["__name__"] in ("threading", "concurrent.futures._base")
            if is_lock_call and (interrupt_index := interrupt_index - 1) == 0:
                raise KeyboardInterrupt
    sys.setprofile(interrupt_call)
    try:
        return transfer_file()
    except KeyboardInterrupt:
        return None
    finally:
        sys.setprofile(None)
assert run_transfer(0) == expected_size
faulthandler.dump_traceback_later(90, exit=True)
for index in range(1, 6):
    run_transfer(index)
    assert run_transfer(0) == expected_size
"""
INTERRUPTED_READS = f"""
expected_size = 20_000_000
def transfer_file():
    with costage.open("/data/file") as file:
        return sum(map(len, iter(lambda: file.read(2**20), b"")))
{INTERRUPT_LOOP}"""
INTERRUPTED_SAVES = f"""
expected_size = 2_000_000
def transfer_file():
    with costage.open("/outputs/demo/interrupted", "wb") as file:
        return file.write(bytes(expected_size))
{INTERRUPT_LOOP}"""


@pytest.fixture(scope="module")
def topology():
    return INTERFACE_TOPOLOGY


@pytest.fixture(scope="module", autouse=True)
def archive_file(testbed):
    testbed.archive_files([ArchiveFile("/data/file", size=20_000_000)])


@pytest.mark.parametrize(
    "program",
    [FORK_AFTER_SAVE, FORK_DURING_IMPORT, INTERRUPTED_READS, INTERRUPTED_SAVES],
    ids=["save", "import", "interrupt", "interrupted save"],
)
def test_process_works_after_a_fork_or_an_interrupt(testbed, program):
    result = testbed.run_command("east", [sys.executable, "-c", program], timeout=150)
    assert result.returncode == 0, result.stderr


def test_forked_child_renews_the_lease_of_an_output_that_it_has_not_read(testbed):
    def run_child():
        with costage.open("/outputs/demo/leased", "wb") as file:
            file.write(b"old")
        lease_counts, call = [], Session.call

        def record_call(instance, request, **options):
            if isinstance(request, RenewLeases):
                lease_counts.append((os.getpid(), len(request.leases)))
            return call(instance, request, **options)

        with patch.object(Session, "call", record_call), costage.open("/outputs/demo/leased") as file:
            if not (child_id := os.fork()):
                try:
                    wait_until(lambda: (os.getpid(), 1) in lease_counts, 15 * leases.LEASE_RENEWAL_INTERVAL)
                    file.close()
                    wait_until(lambda: (os.getpid(), 0) in lease_counts, 15 * leases.LEASE_RENEWAL_INTERVAL)
                    os._exit(0)
                finally:
                    os._exit(1)
        return os.waitpid(child_id, 0)[1]

    assert testbed.run_function("east", run_child) == 0


def test_blocked_read_ends_when_its_caller_has_gone(testbed):
    def wait_for_data():
        def check_caller(is_final):
            raise ConnectionResetError

        with costage.open("/data/file") as file:
            session.current_caller_check.set(check_caller)
            with pytest.raises(ConnectionResetError):
                ReadCall(file._context, file._file, 20).wait_until(time.sleep)

    testbed.run_function("east", wait_for_data)


def test_saves_with_many_tokens_keep_a_bounded_number_of_connections(testbed):
    def count_descriptors():
        descriptor_counts = []
        for index in range(40):
            client = costage.Client()
            client.session.key = (*client.session.key, index)
            with client.open("/outputs/demo/tokens", "wb") as file:
                file.write(bytes(1_200_000))
            descriptor_counts.append(len(os.listdir("/proc/self/fd")))
        return descriptor_counts

    descriptor_counts = testbed.run_function("east", count_descriptors)
    assert min(descriptor_counts[-10:]) < 1.5 * max(descriptor_counts[:12])

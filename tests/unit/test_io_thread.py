import subprocess
import sys

# The C handler extends the time between the interpreter's finalization and the process's end, as a busy machine does.
SCRIPT = """
import asyncio, atexit, ctypes

atexit.register(lambda: print(run_coroutine(asyncio.sleep(0, "served"))))
from costage.client.io_thread import get_io_loop, run_coroutine

libc = ctypes.CDLL(None)
getattr(libc, "__cxa_atexit")(libc.usleep, ctypes.c_void_p(1_000_000), None)
asyncio.run_coroutine_threadsafe(asyncio.sleep(0.7), get_io_loop())
"""


def test_loop_serves_exit_handlers_and_runs_no_timer_after_finalization():
    result = subprocess.run([sys.executable, "-c", SCRIPT], capture_output=True, text=True, timeout=60)
    assert (result.returncode, result.stdout, result.stderr) == (0, "served\n", "")


def test_exit_waits_for_a_slow_import_of_the_io_thread():
    script = """
import threading, time
from costage.client import io_thread
from costage.model.imports import deferred_import_lock

def import_slowly():
    with deferred_import_lock:
        has_started.set()
        time.sleep(1)
        print("imported", flush=True)

io_thread._SUSPENSION_TIMEOUT, has_started = 0.1, threading.Event()
io_thread.get_io_loop().call_soon_threadsafe(import_slowly)
has_started.wait()
"""
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=60)
    assert (result.returncode, result.stdout, result.stderr) == (0, "imported\n", "")

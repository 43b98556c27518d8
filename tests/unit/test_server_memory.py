import contextlib
import gc
import subprocess
import sys
import weakref

import pytest

from costage.blockserver.disk.driver import Disk
from costage.blockserver.disk.memory import MemoryBudget, choose_run_memory
from costage.blockserver.disk.piece import SLOT_SIZE
from costage.blockserver.disk.store import PieceStore

SLOT_COUNT = 100
PREAMBLE = f"""
import asyncio, pathlib, sys, threading
import costage.blockserver.service
from costage.blockserver.disk import driver, memory, store
memory.use_single_heap()

async def run_case():
    disk = driver.Disk(store.PieceStore(pathlib.Path(sys.argv[1]), 10**9), {SLOT_COUNT * SLOT_SIZE})
    driver._populate_slots(disk._slots)
    budget = memory.MemoryBudget(disk)
    budget.max_size = budget.measure_size() + 10**7
"""
THREAD_CASE = """
    barrier = threading.Barrier(16)

    def allocate_buffer():
        barrier.wait()
        bytearray(5 * 10**6)

    await asyncio.gather(*(disk.run(allocate_buffer) for _ in range(barrier.parties)))
    budget.enforce_limit(0)
    assert budget.measure_size() < budget.max_size and not disk.retired_slots, len(disk.retired_slots)
"""
LIVE_BUFFER_CASE = f"""
    buffers = [b"x" * (index + 2**20) for index in range(60)]
    budget.enforce_limit(0)
    assert budget.measure_size() < budget.max_size and 40 < disk.runs.free_count < 50, disk.runs.free_count
    buffers.clear()
    budget.enforce_limit(2)
    async with asyncio.timeout(30):
        while disk.runs.free_count < {SLOT_COUNT}:
            await asyncio.sleep(0.01)
    assert budget.measure_size() < budget.max_size
"""


class CyclicBuffer:
    def __init__(self):
        self.data, self.owner = b"x" * 10**8, self


async def test_large_garbage_cycle_is_released_after_the_process_has_grown(tmp_path):
    gc.collect()
    with contextlib.closing(Disk(PieceStore(tmp_path, 10**9), SLOT_SIZE)) as disk:
        budget, buffer = MemoryBudget(disk), CyclicBuffer()
        reference = weakref.ref(buffer)
        gc.collect()  # Only a full collection examines it from now on.
        del buffer
        budget.enforce_limit(0)
    assert reference() is None


@pytest.mark.parametrize("memory_share", [100e6, 125e6, 187.5e6, 1e9, 64e9])
async def test_default_budget_fits_the_share_and_the_documented_maximum(tmp_path, memory_share):
    with contextlib.closing(Disk(PieceStore(tmp_path, 10**9), choose_run_memory(None, memory_share))) as disk:
        assert MemoryBudget(disk, memory_share).max_size <= min(0.95 * memory_share, 1.2e9)


@pytest.mark.parametrize("case", [THREAD_CASE, LIVE_BUFFER_CASE], ids=["freed_in_threads", "live_buffers"])
def test_process_stays_within_its_budget_and_loses_slots_only_to_live_buffers(tmp_path, case):
    subprocess.run([sys.executable, "-c", f"{PREAMBLE}{case}asyncio.run(run_case())", tmp_path], check=True)

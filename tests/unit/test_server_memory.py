import gc
import weakref

from costage.blockserver.disk.memory import HeapTrimmer


class CyclicBuffer:
    def __init__(self):
        self.data, self.owner = b"x" * 10**8, self


def test_large_garbage_cycle_is_released_after_the_process_has_grown():
    gc.collect()
    trimmer, buffer = HeapTrimmer(), CyclicBuffer()
    reference = weakref.ref(buffer)
    gc.collect()  # Only a full collection examines it from now on.
    del buffer
    trimmer.trim_heap()
    assert reference() is None

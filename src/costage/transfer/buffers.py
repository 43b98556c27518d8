"""Receive buffers that become the result of a read without being cleared or copied."""

import ctypes

_PYBUF_WRITE = 0x200
_MALLOC_THRESHOLD = 31 << 20

_create_bytes = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_char_p, ctypes.c_ssize_t)(
    ("PyBytes_FromStringAndSize", ctypes.pythonapi)
)
_create_view = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_char_p, ctypes.c_ssize_t, ctypes.c_int)(
    ("PyMemoryView_FromMemory", ctypes.pythonapi)
)

# glibc raises its mmap and trim thresholds to the largest chunk that was freed. Below them, the memory of a freed
# block is reused; above them, each block costs 256 page faults. The pages of this chunk are never touched.
bytes(_MALLOC_THRESHOLD)


def allocate_bytes(length: int) -> tuple[bytes, memoryview]:
    """Return uninitialized bytes and a writable view of them.

    The view holds no reference. Keep the bytes while it exists, and let nothing else see them until they are filled.
    """
    data = _create_bytes(None, length)
    return data, _create_view(data, length, _PYBUF_WRITE)

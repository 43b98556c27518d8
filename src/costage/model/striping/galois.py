"""Arithmetic in GF(2^8) by ISA-L, which pyeclib's wheel contains. pyeclib's own API copies and frames every block.

That wheel exists only for Linux. Elsewhere `bytes.translate` multiplies the buffers.
"""

import ctypes
import functools
import itertools
from collections.abc import Sequence
from pathlib import Path

from costage.model.linux import IS_LINUX
from costage.model.striping.tags import Buffer

_POLYNOMIAL = 0x11D
_TABLE_SIZE = 32
"""Bytes for each coefficient."""


class _BufferView(ctypes.Structure):
    """`Py_buffer` of Python's stable ABI."""

    _fields_ = (
        *((name, ctypes.c_void_p) for name in ("buf", "obj", "len", "itemsize")),
        *((name, ctypes.c_int) for name in ("readonly", "ndim")),
        *((name, ctypes.c_void_p) for name in ("format", "shape", "strides", "suboffsets", "internal")),
    )


def _load_library() -> ctypes.PyDLL:
    import pyeclib

    directory = Path(pyeclib.__file__).parent.with_name("pyeclib.libs")
    if (path := next(directory.glob("libisal*"), None)) is None:
        raise ImportError(f"{directory} has no libisal: install pyeclib from its binary wheel")
    # PyDLL keeps the GIL. A call takes a fraction of a millisecond, and regaining the GIL can take five.
    return ctypes.PyDLL(str(path))


_library = _load_library() if IS_LINUX else None
_POWERS = list(itertools.accumulate(range(254), lambda power, _: power << 1 ^ _POLYNOMIAL * (power >> 7), initial=1))
_LOGARITHMS = {power: exponent for exponent, power in enumerate(_POWERS)}


def multiply_elements(first: int, second: int) -> int:
    return first and second and _POWERS[(_LOGARITHMS[first] + _LOGARITHMS[second]) % len(_POWERS)]


def invert_element(element: int) -> int:
    return element and _POWERS[-_LOGARITHMS[element]]


def _combine_portably(row: bytes, operands: Sequence[memoryview], length: int) -> bytearray:
    total = 0
    for coefficient, operand in zip(row, operands, strict=True):
        products = bytes(multiply_elements(coefficient, element) for element in range(256))
        total ^= int.from_bytes(bytes(operand[:length]).translate(products), "little")
    return bytearray(total.to_bytes(length, "little"))


@functools.lru_cache(4096)
def _build_tables(matrix: tuple[bytes, ...]) -> ctypes.Array[ctypes.c_char]:
    assert _library
    tables = ctypes.create_string_buffer(_TABLE_SIZE * len(matrix) * len(matrix[0]))
    _library.ec_init_tables(len(matrix[0]), len(matrix), b"".join(matrix), tables)
    return tables


def _list_addresses(buffers: Sequence[Buffer]) -> ctypes.Array[ctypes.c_void_p]:
    """Unlike `from_buffer`, this accepts read-only buffers. The caller keeps them alive and at their size."""
    addresses, view = (ctypes.c_void_p * len(buffers))(), _BufferView()
    for index, buffer in enumerate(buffers):
        ctypes.pythonapi.PyObject_GetBuffer(ctypes.py_object(buffer), ctypes.byref(view), 0)
        addresses[index] = view.buf
        ctypes.pythonapi.PyBuffer_Release(ctypes.byref(view))
    return addresses


def combine_buffers(matrix: tuple[bytes, ...], buffers: Sequence[Buffer], length: int) -> list[bytearray]:
    """Return for each row of `matrix` that linear combination of `buffers`, truncated or zero-padded to `length`."""
    if not buffers or {len(row) for row in matrix} != {len(buffers)}:
        raise ValueError(f"each row of matrix {matrix} needs one coefficient for each of {len(buffers)} buffers")
    operands = [memoryview(each if len(each) >= length else bytes(each).ljust(length, b"\0")) for each in buffers]
    if _library is None:
        return [_combine_portably(row, operands, length) for row in matrix]
    results = [bytearray(length) for _ in matrix]
    _library.ec_encode_data(
        length, len(operands), len(matrix), _build_tables(matrix), _list_addresses(operands), _list_addresses(results)
    )
    return results

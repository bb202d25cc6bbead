"""Converts between stored bytes and Python values. An array is stored in the NPY format, as in <neap/array.h>."""

import io
import math
import tokenize
from typing import Any

import numpy as np
from numpy.lib import format as npy
from numpy.typing import DTypeLike, NDArray

from ._errors import InvalidError
from ._native import Bytes

Value = bytes | NDArray[Any]
StorableValue = Value | bytearray | memoryview | np.generic

# The magic and version 1.0. Later versions exist only for structured dtypes with huge headers or non-Latin names.
_ARRAY_PREFIX = b"\x93NUMPY\x01\x00"


def encode_value(subject: str, value: StorableValue) -> tuple[bytes, Bytes]:
    """Returns a header and the data that follows it. It copies only a value that is not C-contiguous."""
    if isinstance(value, (np.ndarray, np.generic)):
        return _encode_array(subject, value)
    if not isinstance(value, (bytes, bytearray, memoryview)):
        raise TypeError(f"{subject} has type {type(value).__name__}, expected bytes or a NumPy array")
    view = memoryview(value)
    return b"", np.frombuffer(view, np.uint8) if view.c_contiguous else view.tobytes()


def _encode_array(subject: str, value: NDArray[Any] | np.generic) -> tuple[bytes, Bytes]:
    if np.ma.is_masked(value):  # type: ignore[no-untyped-call]
        raise InvalidError(f"{subject} has masked elements, and a mask cannot be stored; pass its filled() array")
    array = np.asarray(value, order="C")
    if array.dtype.hasobject:
        raise TypeError(f"{subject} has dtype {array.dtype}, whose elements are references")
    header = io.BytesIO()
    try:
        npy.write_array_header_1_0(header, npy.header_data_from_array_1_0(array))  # type: ignore[no-untyped-call]
    except ValueError as error:
        raise InvalidError(f"{subject} has dtype {array.dtype}, which NPY 1.0 cannot describe: {error}") from None
    return header.getvalue(), array.reshape(-1).view(np.uint8)


def _make_writable(data: Bytes) -> NDArray[np.uint8]:
    return np.frombuffer(data, np.uint8).copy() if isinstance(data, bytes) else data


def parse_array(data: Bytes) -> NDArray[Any] | None:
    """Returns None unless `data` is exactly one array. The array shares the memory of a large `data`."""
    if bytes(data[: len(_ARRAY_PREFIX)]) != _ARRAY_PREFIX:
        return None
    data_offset = 10 + int.from_bytes(bytes(data[8:10]), "little")
    header = io.BytesIO(bytes(data[len(_ARRAY_PREFIX) : data_offset]))
    try:
        shape, is_column_major, dtype = npy.read_array_header_1_0(header)  # type: ignore[no-untyped-call]
        if dtype.hasobject or math.prod(shape) * dtype.itemsize != len(data) - data_offset:
            return None
        return np.ndarray(shape, dtype, _make_writable(data).data, data_offset, order="F" if is_column_major else "C")
    except (ValueError, TypeError, SyntaxError, tokenize.TokenError):
        return None


def decode_value(data: Bytes) -> Value:
    array = parse_array(data)
    return bytes(data) if array is None else array


def decode_array(subject: str, data: Bytes, dtype: DTypeLike) -> NDArray[Any]:
    """Returns a stored array, which must have `dtype` unless that is None, or raw bytes as elements of `dtype`."""
    array = parse_array(data)
    if dtype is None:
        if array is None:
            raise InvalidError(f"{subject} holds raw bytes; pass the dtype of their elements")
        return array
    expected_dtype = np.dtype(dtype)
    if array is not None:
        if array.dtype != expected_dtype:
            raise InvalidError(f"{subject} has dtype {array.dtype}, expected {expected_dtype}")
        return array
    if expected_dtype.itemsize == 0 or len(data) % expected_dtype.itemsize != 0:
        raise InvalidError(f"{subject} has {len(data)} bytes, which is not a whole number of {expected_dtype} elements")
    return np.frombuffer(_make_writable(data).data, expected_dtype)

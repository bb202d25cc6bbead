"""Calls the C++ client through native/c_interface.cpp, which describes the life cycle of a call."""

import ctypes
import functools
import os
import weakref
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _errors

# A byte string that is passed without a copy.
Bytes = bytes | NDArray[np.uint8]
# A string is sent as UTF-8, and an integer as decimal text.
Argument = Bytes | str | int

# The longest delay of a signal handler while a call blocks.
_WAIT_INTERVAL_MS = 50
# A larger result stays in the library's memory.
_MAX_COPIED_BYTES = 1 << 16
_ERROR_TYPES: dict[bytes, type[Exception]] = {
    b"not_found": _errors.NotFoundError,
    b"outcome_unknown": _errors.OutcomeUnknownError,
    b"invalid": _errors.InvalidError,
    b"unavailable": _errors.UnavailableError,
    b"rejected": _errors.RejectedError,
    b"lost": _errors.LostError,
    b"memory": MemoryError,
    b"internal": _errors.NeapError,
}


class _View(ctypes.Structure):
    _fields_ = [("data", ctypes.c_void_p), ("size", ctypes.c_size_t)]


def _load_library() -> ctypes.CDLL:
    library = ctypes.CDLL(str(Path(__file__).parent / "_runtime" / "lib" / "libneap_python.so"))
    pointer, size, views = ctypes.c_void_p, ctypes.c_size_t, ctypes.POINTER(_View)
    signatures: dict[str, tuple[Any, ...]] = {
        "neap_get_version": (ctypes.c_char_p,),
        "neap_create_connection": (pointer,),
        "neap_close_connection": (None, pointer),
        "neap_destroy_connection": (None, pointer),
        "neap_create_call": (pointer,),
        "neap_start_call": (None, pointer, pointer, ctypes.c_char_p, views, size),
        "neap_wait_for_call": (ctypes.c_bool, pointer, ctypes.c_uint32),
        "neap_get_error_name": (ctypes.c_char_p, pointer),
        "neap_get_results": (views, pointer, ctypes.POINTER(size)),
        "neap_take_result": (pointer, pointer, size, views),
        "neap_free_result": (None, pointer),
        "neap_destroy_call": (None, pointer),
    }
    for name, (result_type, *argument_types) in signatures.items():
        function = getattr(library, name)
        function.restype, function.argtypes = result_type, argument_types
    return library


_library = _load_library()
VERSION: str = _library.neap_get_version().decode()


def encode_text(text: str) -> bytes:
    return text.encode(errors="surrogateescape")


def decode_text(text: Bytes) -> str:
    return bytes(text).decode(errors="surrogateescape")


def _encode_argument(argument: Argument) -> Bytes:
    if isinstance(argument, int):
        return b"%d" % argument
    return encode_text(argument) if isinstance(argument, str) else argument


def _make_view(value: Bytes) -> _View:
    address = ctypes.cast(ctypes.c_char_p(value), ctypes.c_void_p) if isinstance(value, bytes) else value.ctypes.data
    return _View(address, len(value))


class _LargeResult:
    """Owns a result in the library's memory, as the base object of an array."""

    def __init__(self, call: int, index: int) -> None:
        view = _View()
        result = _library.neap_take_result(call, index, view)
        # An exit handler or a daemon thread may still use the array.
        weakref.finalize(self, _library.neap_free_result, result).atexit = False
        self.__array_interface__ = {"version": 3, "typestr": "|u1", "shape": (view.size,), "data": (view.data, False)}


def _read_results(call: int) -> list[Bytes]:
    count = ctypes.c_size_t()
    views = _library.neap_get_results(call, count)[: count.value]
    return [
        np.asarray(_LargeResult(call, index))
        if view.size > _MAX_COPIED_BYTES
        else ctypes.string_at(view.data, view.size)
        for index, view in enumerate(views)
    ]


def _call_in_process(process_id: int, handle: int, function: Callable[[int], None]) -> None:
    """A forked child has none of the client's threads, so it would wait for them for ever."""
    if os.getpid() == process_id:
        function(handle)


class Connection:
    """A C++ client. Any number of threads may call it."""

    def __init__(self, method: str, *arguments: Argument) -> None:
        self._process_id = os.getpid()
        self._handle: int = _library.neap_create_connection()
        call_with_handle = functools.partial(_call_in_process, self._process_id, self._handle)
        # At exit, a daemon thread may still be in a call, so the connection is then closed but not destroyed.
        weakref.finalize(self, call_with_handle, _library.neap_destroy_connection).atexit = False
        self._close = weakref.finalize(self, call_with_handle, _library.neap_close_connection)
        self.call_method(method, *arguments)

    def close(self) -> None:
        self._close()

    def call_method(self, method: str, *arguments: Argument) -> list[Bytes]:
        if os.getpid() != self._process_id:
            raise _errors.ClosedError(f"the pool belongs to process {self._process_id}; connect again after a fork")
        values = [_encode_argument(argument) for argument in arguments]
        views = (_View * len(values))(*map(_make_view, values))
        call = _library.neap_create_call()
        try:
            _library.neap_start_call(call, self._handle, method.encode(), views, len(views))
            while not _library.neap_wait_for_call(call, _WAIT_INTERVAL_MS):
                pass
            error_name, results = _library.neap_get_error_name(call), _read_results(call)
        finally:
            _library.neap_destroy_call(call)
        if error_name == b"closed":
            raise _errors.ClosedError("the pool is closed")
        if error_name is not None:
            raise _ERROR_TYPES[error_name](bytes(results[0]).decode(errors="replace"))
        return results

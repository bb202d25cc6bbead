"""A connection to a cluster, or a runtime in this process."""

import concurrent.futures
import os
from collections.abc import Iterable, Iterator, Mapping, MutableMapping
from datetime import datetime, timezone
from numbers import Real
from typing import Any

from numpy.typing import DTypeLike, NDArray

from ._errors import InvalidError, NotFoundError
from ._executor import Executor
from ._native import Argument, Bytes, Connection, decode_text
from ._program import Program, convert_timeout
from ._records import ClusterStatus, ProgramInfo, parse_cluster_status, parse_program_info
from ._values import StorableValue, Value, decode_array, decode_value, encode_value

Path = str | os.PathLike[str]

_MAX_WORKER_COUNT = 4096
# The C++ clock counts nanoseconds in 64 bits.
_DEADLINE_RANGE = (datetime(1971, 1, 1, tzinfo=timezone.utc), datetime(2262, 1, 1, tzinfo=timezone.utc))


def _check_string(subject: str, value: str) -> str:
    if not isinstance(value, str):
        raise TypeError(f"{subject} has type {type(value).__name__}, expected str")
    return value


def _encode_path(subject: str, path: Path | None) -> bytes:
    encoded_path = b"" if path is None else os.fsencode(path)
    if b"\0" in encoded_path:
        raise InvalidError(f"{subject} {path!r} contains a NUL byte")
    return encoded_path


def _encode_directory(directory: Path) -> bytes:
    if not os.fspath(directory):
        raise InvalidError("the directory is an empty string")
    return _encode_path("directory", directory)


def _format_argument(argument: object) -> str:
    if isinstance(argument, (str, os.PathLike)):
        return os.fsdecode(argument)
    if not isinstance(argument, Real):
        raise TypeError(f"an argument has type {type(argument).__name__}, expected a string, a path or a number")
    return str(int(argument) if isinstance(argument, bool) else argument)


def _convert_deadline(deadline: datetime | None) -> int:
    if deadline is None:
        return 0
    if not _DEADLINE_RANGE[0].timestamp() <= deadline.timestamp() < _DEADLINE_RANGE[1].timestamp():
        raise InvalidError(f"deadline is {deadline}, expected a year from 1971 to 2261")
    return round(deadline.timestamp() * 1000)


class Pool(MutableMapping[str, Value]):
    """A mapping of the named items, which also runs programs. connect() and start_local() return one.

    Any number of threads may share it. Each call blocks, retries and fails over between sites until the pool's timeout,
    and counts once. Ctrl-C ends a call; an interrupted write may still take effect.
    """

    def __init__(self, connection: Connection, is_local: bool = False) -> None:
        self._connection = connection
        self._is_local = is_local

    def __enter__(self) -> "Pool":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends the calls of other threads with ClosedError. Programs on a cluster continue, and local ones end."""
        self._connection.close()

    # A mapping's own definitions would read all items.
    __eq__ = object.__eq__
    __hash__ = object.__hash__

    def __bool__(self) -> bool:
        return True

    def __setitem__(self, name: str, value: StorableValue) -> None:
        """Creates or atomically overwrites an item. No other thread may change `value` meanwhile."""
        self._connection.call_method("put_item", _check_string("name", name), *encode_value(f"item {name!r}", value))

    def __getitem__(self, name: str) -> Value:
        """Returns an array if the item is in the NPY format, and otherwise bytes."""
        return decode_value(self._read_item(name))

    def __delitem__(self, name: str) -> None:
        if not int(bytes(self._connection.call_method("delete_item", _check_string("name", name))[0])):
            raise NotFoundError(f"there is no item {name!r}")

    def __contains__(self, name: object) -> bool:
        return isinstance(name, str) and self._connection.call_method("find_item", name) == [b"item"]

    def __iter__(self) -> Iterator[str]:
        return iter(self.list_items())

    def __len__(self) -> int:
        return len(self.list_items())

    def get_bytes(self, name: str) -> bytes:
        """Returns the stored bytes, which for an array are a .npy file."""
        return bytes(self._read_item(name))

    def get_array(self, name: str, dtype: DTypeLike = None) -> NDArray[Any]:
        """Returns an array. With `dtype`, it also reads the raw numbers of a module's Item<T>."""
        return decode_array(f"item {name!r}", self._read_item(name), dtype)

    def list_items(self) -> dict[str, int]:
        """Returns the size in bytes of each item, in name order. It is not a snapshot across names."""
        return self._list_sizes("list_items", False)

    def put_data_set(self, name: str, directory: Path) -> None:
        """Creates or atomically replaces a data set. It uploads only the contents that the cluster lacks."""
        self._connection.call_method("put_data_set", _check_string("name", name), _encode_directory(directory))

    def get_data_set(self, name: str, output_directory: Path) -> None:
        """Writes all files of a data set, or none, to `output_directory`, which must be new or empty."""
        self._connection.call_method("get_data_set", _check_string("name", name), _encode_directory(output_directory))

    def list_data_set(self, name: str) -> dict[str, int]:
        """Returns the size in bytes of each file of a data set, in path order."""
        return self._list_sizes("list_data_set", _check_string("name", name))

    def list_data_sets(self) -> dict[str, int]:
        """Returns the size in bytes of each data set. They share the names of items, but are not in the mapping."""
        return self._list_sizes("list_items", True)

    def submit(
        self,
        module: Path,
        arguments: Iterable[Path | float] = (),
        *,
        inputs: Mapping[str, StorableValue] | None = None,
        data_sets: Iterable[str] | Mapping[str, Path | None] = (),
        name: str = "",
        deadline: datetime | None = None,
        durable: bool = False,
        verify: bool = False,
    ) -> Program:
        """Uploads and starts a program. The options are those of `neap submit`. Ctrl-C cancels the submission.

        `inputs` are read-only items of up to 64 MiB each. `data_sets` are the names of stored data sets, or a mapping
        of names to directories, in which None stands for the stored one. A `deadline` without a time zone is local.
        """
        if isinstance(arguments, (str, bytes)):
            raise TypeError(f"arguments is the single string {arguments!r}, expected a list")
        texts = list(map(_format_argument, arguments))
        fields: list[Argument] = [_encode_path("module", module), len(texts), *texts, _check_string("name", name)]
        fields += [bool(durable), bool(verify), _convert_deadline(deadline)]
        if isinstance(data_sets, str):
            raise TypeError(f"data_sets is the single string {data_sets!r}, expected a list")
        directories = data_sets if isinstance(data_sets, Mapping) else dict.fromkeys(data_sets)
        fields.append(len(directories))
        for key, directory in directories.items():
            fields += [
                _check_string("a data set's name", key),
                b"" if directory is None else _encode_directory(directory),
            ]
        for key, value in (inputs or {}).items():
            fields += [_check_string("an input key", key), *encode_value(f"input {key!r}", value)]
        return Program(self._connection, decode_text(self._connection.call_method("submit_program", *fields)[0]))

    def executor(self, *, verify: bool = True) -> concurrent.futures.Executor:
        """Returns an executor that ships each function, this interpreter and its imported packages to the sites.

        With `verify`, a result counts once two disjoint sets of sites agree on it, if the pool has two sites.
        """
        return Executor(self._connection, bool(verify) and not self._is_local)

    def get_program(self, program_id: str) -> Program:
        """Returns a program that any client has submitted. Raises NotFoundError if there is none."""
        program = Program(self._connection, _check_string("program_id", program_id))
        program.get_info()
        return program

    def list_programs(self) -> list[ProgramInfo]:
        """Returns all programs in submission order, without their logs."""
        return [parse_program_info(bytes(text)) for text in self._connection.call_method("list_programs")]

    def get_status(self) -> ClusterStatus:
        return parse_cluster_status(bytes(self._connection.call_method("get_status")[0]))

    def _list_sizes(self, method: str, argument: Argument) -> dict[str, int]:
        results = self._connection.call_method(method, argument)
        return {decode_text(name): int(bytes(size)) for name, size in zip(results[::2], results[1::2])}

    def _read_item(self, name: str) -> Bytes:
        return self._connection.call_method("get_item", _check_string("name", name))[0]


def connect(addresses: str | Iterable[str] = (), key_file: Path | None = None, *, timeout: float = 60) -> Pool:
    """Returns a pool for a cluster. The first request opens the first connection.

    `addresses` are "host:port" of any sites, by default from NEAP_CONNECT. `key_file` defaults to NEAP_KEY_FILE. Each
    request is retried for `timeout` seconds.
    """
    texts = [_check_string("an address", text) for text in ([addresses] if isinstance(addresses, str) else addresses)]
    return Pool(Connection("connect", len(texts), *texts, _encode_path("key_file", key_file), convert_timeout(timeout)))


def start_local(worker_count: int | None = None, *, check: bool = False, trace_file: Path | None = None) -> Pool:
    """Returns a pool that runs in this process, with sandboxed workers. Its items and programs end with it.

    `worker_count` defaults to the available cores. `check` and `trace_file` are `--check` and `--trace` of `neap run`.
    """
    if worker_count is not None and not 1 <= worker_count <= _MAX_WORKER_COUNT:
        raise InvalidError(f"worker_count is {worker_count}, expected 1 to {_MAX_WORKER_COUNT}")
    connection = Connection("start_local", int(worker_count or 0), bool(check), _encode_path("trace_file", trace_file))
    return Pool(connection, is_local=True)

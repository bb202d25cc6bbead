"""Runs Python calls on the pool.

The calls that arrive together become one job of commands (src/command/protocol.h). Each run is an interpreter that
makes a batch of calls, since starting one takes far longer than a short call.
"""

import concurrent.futures
import io
import itertools
import pickle
import threading
import time
import warnings
from collections import defaultdict
from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import Future
from contextlib import closing, suppress
from dataclasses import dataclass
from typing import Any, NamedTuple, ParamSpec, TypeVar

import cloudpickle

from ._environment import TASK_ARGUMENTS, describe_image, find_imported_packages, list_file_versions
from ._errors import CallAbortedError, NeapError, RemoteTraceback
from ._native import Argument, Bytes, Connection, decode_text
from ._program import Program, wait_for_success
from ._records import parse_cluster_status

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
# The content of a run's files by path, among them is_verified, and exit_code or missing_reason.
_Files = dict[str, bytearray]

# Calls share a program until none has arrived for one interval.
_COLLECTION_INTERVAL_S = 0.02
_MAX_COLLECTION_INTERVAL_COUNT = 50
# While this many programs run, further calls wait and then share one.
_MAX_PROGRAM_COUNT = 8
# More batches balance uneven calls better, and start more interpreters.
_BATCHES_PER_CORE = 4
# A batch that is stopped or irreproducible is divided until the call at fault is alone.
_PARTS_PER_MISSING_BATCH = 4
# An empty pool may grow while the program waits.
_CORE_COUNT_OF_EMPTY_POOL = 64


class _Call(NamedTuple):
    sequence_number: int  # It makes equal calls draw different random numbers.
    function: bytes
    arguments: bytes
    future: "Future[Any]"


@dataclass(frozen=True)
class _PickledFunction:
    """Lets map() pickle its function once."""

    data: bytes


def _pickle_function(function: object) -> bytes:
    data: bytes = function.data if isinstance(function, _PickledFunction) else cloudpickle.dumps(function)
    return data


def _pickle_batch(calls: list[_Call]) -> bytes:
    functions: dict[bytes, bytes] = {}  # pickle stores one object once.
    return pickle.dumps(
        [(call.sequence_number, functions.setdefault(call.function, call.function), call.arguments) for call in calls]
    )


def _complete_calls(calls: list[_Call], results: bytes) -> list[_Call]:
    """Returns the calls that have no result."""
    stream = io.BytesIO(results)
    for index, call in enumerate(calls):
        try:
            value, pickled_error, traceback_text = pickle.load(stream)
        except (EOFError, pickle.UnpicklingError):
            return calls[index:]
        try:
            if value is not None:
                call.future.set_result(pickle.loads(value))
            else:
                error = pickle.loads(pickled_error)
                error.__cause__ = RemoteTraceback("\n" + traceback_text)
                call.future.set_exception(error)
        except Exception as unpickling_error:
            call.future.set_exception(unpickling_error)
    return []


def _complete_batch(batch: list[_Call], files: _Files) -> list[list[_Call]]:
    """Returns the batches in which the calls that have no result must run again."""
    if missing_reason := files["missing_reason"].decode():
        if len(batch) == 1:
            batch[0].future.set_exception(CallAbortedError(f"the call {missing_reason}"))
            return []
        part_count = min(len(batch), _PARTS_PER_MISSING_BATCH)
        return [batch[index::part_count] for index in range(part_count)]
    calls = _complete_calls(batch, bytes(files["results"]))
    message = f"the interpreter exited with code {files['exit_code'].decode()}"
    # Only an interpreter that fails before its first call writes to stderr. It would do so again.
    error_text = files["stderr"].decode(errors="replace")
    failed_count = len(calls) if error_text else 1
    for call in calls[:failed_count]:
        call.future.set_exception(CallAbortedError(f"{message}\n{error_text}".strip()))
    return [calls[failed_count:]] if calls[failed_count:] else []


class Executor(concurrent.futures.Executor):
    """See Pool.executor()."""

    def __init__(self, connection: Connection, is_verified: bool) -> None:
        self._connection = connection
        self._is_verified = is_verified
        self._threads = concurrent.futures.ThreadPoolExecutor(_MAX_PROGRAM_COUNT, "neap-executor")
        self._lock = threading.RLock()
        self._sequence_numbers = itertools.count()
        self._pending_calls: list[_Call] = []
        self._programs: set[Program] = set()
        self._is_shut_down = False
        self._is_interrupted = False
        self._image_lock = threading.Lock()
        self._image_versions: list[tuple[str, int, int]] | None = None
        self._packed_command: list[Bytes] = []

    def submit(
        self, function: Callable[_Parameters, _Result], /, *arguments: _Parameters.args, **keywords: _Parameters.kwargs
    ) -> "Future[_Result]":
        """Pickles the call at once, so later changes of its arguments do not affect it."""
        pickled_function = _pickle_function(function)
        pickled_arguments = cloudpickle.dumps((arguments, keywords))
        future: Future[_Result] = Future()
        with self._lock:
            if self._is_shut_down:
                raise RuntimeError("cannot schedule new futures after shutdown")
            if not self._pending_calls:
                self._threads.submit(self._run_pending_calls)
            self._pending_calls.append(_Call(next(self._sequence_numbers), pickled_function, pickled_arguments, future))
        return future

    def map(
        self, fn: Callable[..., _Result], *iterables: Iterable[Any], timeout: float | None = None, chunksize: int = 1
    ) -> Iterator[_Result]:
        """`chunksize` is ignored."""
        function: Any = _PickledFunction(cloudpickle.dumps(fn))
        argument_lists = list(zip(*iterables))
        with self._lock:  # All calls then share a program.
            return super().map(function, *zip(*argument_lists), timeout=timeout)

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        with self._lock:
            self._is_shut_down = True
            cancelled_calls = self._pending_calls.copy() if cancel_futures else []
        for call in cancelled_calls:
            call.future.cancel()
        try:
            self._threads.shutdown(wait)
        except KeyboardInterrupt:
            self._cancel_programs()
            raise

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        if exception_type is KeyboardInterrupt:
            self._cancel_programs()
        self.shutdown(cancel_futures=exception_type is KeyboardInterrupt)

    def _cancel_programs(self) -> None:
        with self._lock:
            self._is_interrupted = True
            programs = self._programs.copy()
        for program in programs:
            with suppress(NeapError):
                program.cancel()

    def _run_pending_calls(self) -> None:
        for _ in range(_MAX_COLLECTION_INTERVAL_COUNT):
            call_count = len(self._pending_calls)
            time.sleep(_COLLECTION_INTERVAL_S)
            if len(self._pending_calls) == call_count:
                break
        with self._lock:
            calls, self._pending_calls = self._pending_calls, []
        calls = [call for call in calls if call.future.set_running_or_notify_cancel()]
        try:
            status = parse_cluster_status(bytes(self._connection.call_method("get_status")[0]))
            batch_count = min(len(calls), _BATCHES_PER_CORE * (status.core_count or _CORE_COUNT_OF_EMPTY_POOL))
            batches = [calls[index::batch_count] for index in range(batch_count)]
            while batches:
                batches = self._run_batches(batches)
        except BaseException as error:
            for call in calls:
                if not call.future.done():
                    call.future.set_exception(error)

    def _pack_command(self) -> list[Bytes]:
        with self._image_lock:
            packages = find_imported_packages()
            # A module may have been edited and reloaded.
            if (versions := list_file_versions(packages)) != self._image_versions:
                self._packed_command = self._connection.call_method("pack_command", *describe_image(packages))
                self._image_versions = versions
            return self._packed_command

    def _run_program(self, batches: list[list[_Call]]) -> Generator[tuple[int, _Files], None, None]:
        """Yields the index and the files of each run once it has ended."""
        command = self._pack_command()
        arguments: list[Argument] = [self._is_verified, len(command) // 2, *command]
        arguments += [len(TASK_ARGUMENTS), *TASK_ARGUMENTS, "calls", *map(_pickle_batch, batches)]
        program = Program(self._connection, decode_text(self._connection.call_method("submit_job", *arguments)[0]))
        with self._lock:
            self._programs.add(program)
        try:
            if self._is_interrupted:
                program.cancel()
            while results := self._connection.call_method("read_job_runs", program.id):
                runs: dict[int, _Files] = defaultdict(lambda: defaultdict(bytearray))
                for index, path, data in zip(results[::3], results[1::3], results[2::3]):
                    runs[int(bytes(index))][decode_text(path)] += bytes(data)
                yield from runs.items()
            wait_for_success(program)
        finally:
            with self._lock:
                self._programs.remove(program)
            with suppress(NeapError):
                self._connection.call_method("close_job", program.id)
        with suppress(NeapError):
            program.remove()

    def _run_batches(self, batches: list[list[_Call]]) -> list[list[_Call]]:
        """Returns the batches that remain, because one of their calls has ended its interpreter or is missing."""
        remaining_batches = []
        must_warn = self._is_verified
        with closing(self._run_program(batches)) as runs:
            for index, files in runs:
                if must_warn and "exit_code" in files and not files["is_verified"]:
                    warnings.warn("the results are not verified: no second site could compute them", RuntimeWarning)
                    must_warn = False
                remaining_batches += _complete_batch(batches[index], files)
        return remaining_batches

"""Runs a batch of calls on a site. The image has this file as the module _neap_task, so it imports nothing of neap.

The file `calls` is a pickled list of (sequence number, pickled function, pickled arguments). The file `results` gets
a pickled (value, exception, traceback) as soon as each call has ended, so it also tells which call has crashed.
"""

import os
import pickle
import traceback
from pathlib import Path

import cloudpickle


def _pickle_exception(error: BaseException) -> tuple[None, bytes, str]:
    # The image's path differs between sites, whose results must be equal.
    text = "".join(traceback.format_exception(error)).replace(os.environ["PYTHONHOME"], "/neap/image")
    try:
        pickled_error = cloudpickle.dumps(error)
        pickle.loads(pickled_error)
    except Exception:
        pickled_error = pickle.dumps(RuntimeError(f"{type(error).__name__}, which cannot be pickled: {error}"))
    return None, pickled_error, text


def _run_call(function: bytes, arguments: bytes) -> tuple[bytes | None, bytes | None, str]:
    try:
        positional_arguments, keyword_arguments = pickle.loads(arguments)
        # Each call gets its own copy of the function, so that its result does not depend on its batch.
        return cloudpickle.dumps(pickle.loads(function)(*positional_arguments, **keyword_arguments)), None, ""
    except BaseException as error:
        return _pickle_exception(error)


def _run_batch() -> None:
    calls = pickle.loads(Path("calls").read_bytes())
    # Warnings can depend on the machine.
    for stream in (1, 2):
        os.dup2(os.open(os.devnull, os.O_WRONLY), stream)
    with open("results", "wb") as results:
        for _, function, arguments in calls:
            pickle.dump(_run_call(function, arguments), results)
            results.flush()
    os._exit(0)  # This spares the interpreter's cleanup, and waits for no thread that a call has left.


if __name__ == "__main__":
    _run_batch()

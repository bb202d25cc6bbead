"""The Python client of Neap. See docs/python.md.

pool = neap.connect()
pool["mesh/bed"] = bed
output = pool.submit("model.so", ["8"]).result()
"""

from . import _native
from ._errors import (
    CallAbortedError,
    ClosedError,
    InvalidError,
    LostError,
    NeapError,
    NotFoundError,
    OutcomeUnknownError,
    ProgramCancelledError,
    ProgramError,
    ProgramFailedError,
    RejectedError,
    UnavailableError,
    WaitTimeoutError,
)
from ._output import Output, OutputKey
from ._pool import Pool, connect, start_local
from ._program import Program
from ._records import ClusterStatus, ProgramInfo, SiteStatus
from ._values import Value

__version__ = _native.VERSION

__all__ = [
    "CallAbortedError",
    "ClosedError",
    "ClusterStatus",
    "InvalidError",
    "LostError",
    "NeapError",
    "NotFoundError",
    "OutcomeUnknownError",
    "Output",
    "OutputKey",
    "Pool",
    "Program",
    "ProgramCancelledError",
    "ProgramError",
    "ProgramFailedError",
    "ProgramInfo",
    "RejectedError",
    "SiteStatus",
    "UnavailableError",
    "Value",
    "WaitTimeoutError",
    "connect",
    "start_local",
]

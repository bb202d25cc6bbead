"""The package's exceptions. Unless it is an OutcomeUnknownError, a failed write or submission changed nothing."""

from ._records import ProgramInfo


class NeapError(Exception):
    """The base of all exceptions that a pool raises, except TypeError and MemoryError."""


class NotFoundError(NeapError, KeyError):
    """There is no such item, program or output key."""

    def __str__(self) -> str:
        return Exception.__str__(self)  # KeyError would quote the message.


class InvalidError(NeapError, ValueError):
    """An argument, file or module is invalid, or a limit is exceeded."""


class UnavailableError(NeapError):
    """No site answered before the pool's timeout. The request changed nothing."""


class OutcomeUnknownError(NeapError):
    """A write or submission was sent, but not answered before the pool's timeout. It may still take effect."""


class RejectedError(NeapError):
    """The sites have another cluster key or protocol version."""


class LostError(NeapError):
    """The item or program was lost in a recovery, or an output is refused because it may be wrong."""


class ClosedError(NeapError):
    """The pool was closed, or belongs to another process. A write that was running meanwhile may have taken effect."""


class WaitTimeoutError(NeapError, TimeoutError):
    """The timeout of wait() or result() passed. The program continues."""


class ProgramError(NeapError):
    """A program ended without output. `info` has its id, error and log."""

    def __init__(self, info: ProgramInfo) -> None:
        super().__init__(info)
        self.info = info

    def __str__(self) -> str:
        outcome = "was cancelled" if self.info.state == "cancelled" else f"failed: {self.info.error}"
        return f"program {self.info.id} ({self.info.name}) {outcome}"


class ProgramFailedError(ProgramError):
    """A program failed."""


class ProgramCancelledError(ProgramError):
    """A program was cancelled."""


class CallAbortedError(NeapError):
    """A call of an executor crashed or ended its interpreter, or exceeded a limit of the sites."""


class RemoteTraceback(Exception):
    """The cause of an exception that a call of an executor has raised. Its text is the traceback on the site."""

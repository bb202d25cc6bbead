"""A submitted program."""

import math

from ._errors import InvalidError, ProgramCancelledError, ProgramFailedError, UnavailableError, WaitTimeoutError
from ._native import Connection, decode_text
from ._output import Output
from ._records import ProgramInfo, parse_program_info

# A century, which stands for any longer timeout.
_MAX_TIMEOUT_S = 100 * 365 * 86400


def convert_timeout(timeout_s: float) -> int:
    """Returns milliseconds."""
    if math.isnan(timeout_s):
        raise InvalidError("timeout is NaN, expected a number of seconds")
    return math.ceil(min(max(timeout_s, 0), _MAX_TIMEOUT_S) * 1000)


class Program:
    """A program, which runs without this process. result(), done() and cancel() are named as in concurrent.futures."""

    def __init__(self, connection: Connection, program_id: str) -> None:
        self._connection = connection
        self.id = program_id

    def __repr__(self) -> str:
        return f"<neap.Program {self.id}>"

    def result(self, timeout: float | None = None) -> Output:
        """Waits as wait() does, and returns the output. Raises ProgramFailedError or ProgramCancelledError."""
        wait_for_success(self, timeout)
        results = self._connection.call_method("get_output", self.id)
        return Output(zip(map(decode_text, results[::2]), results[1::2]))

    def wait(self, timeout: float | None = None) -> ProgramInfo:
        """Returns once the program has ended, or raises WaitTimeoutError after `timeout` seconds.

        Without a timeout, it outlasts any outage. A timeout or Ctrl-C leaves the program running.
        """
        if timeout is None:
            return self._request_info("wait_for_program")
        try:
            return self._request_info("wait_for_program", convert_timeout(timeout))
        except UnavailableError as error:
            raise WaitTimeoutError(str(error)) from None

    def done(self) -> bool:
        return self.get_info().has_ended

    def cancel(self) -> bool:
        """Stops the program, even if it is running. Returns False if it had already succeeded or failed."""
        return self._request_info("cancel_program").state == "cancelled"

    def get_info(self) -> ProgramInfo:
        return self._request_info("get_program")

    def explain(self) -> str:
        """Returns lines of text that say what the program waits for."""
        return "\n".join(map(decode_text, self._connection.call_method("explain_program", self.id)))

    def remove(self) -> None:
        """Deletes the record and the output of a program that has ended."""
        self._connection.call_method("remove_program", self.id)

    def _request_info(self, method: str, *arguments: int) -> ProgramInfo:
        return parse_program_info(bytes(self._connection.call_method(method, self.id, *arguments)[0]))


def wait_for_success(program: Program, timeout: float | None = None) -> ProgramInfo:
    info = program.wait(timeout)
    if info.state != "succeeded":
        raise ProgramCancelledError(info) if info.state == "cancelled" else ProgramFailedError(info)
    return info

"""Paths of the built programs, and functions that run them."""

import os
import subprocess
import time
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("NEAP_BUILD_DIR", SOURCE_DIRECTORY / "build")).resolve()
NEAP = BUILD_DIRECTORY / "bin" / "neap"
NEAP_FLOOD = BUILD_DIRECTORY / "bin" / "neap-flood"

COMMAND_TIMEOUT_S = 300


def start_command(*arguments, environment=None, **popen_options):
    """Starts a process with piped streams. It inherits no NEAP_* variable; `environment` adds variables."""
    inherited = {name: value for name, value in os.environ.items() if not name.startswith("NEAP_")}
    # A site of a test must not keep the machine from suspending.
    inherited["DBUS_SYSTEM_BUS_ADDRESS"] = f"unix:path={BUILD_DIRECTORY}/absent-bus"
    inherited["XDG_STATE_HOME"] = str(BUILD_DIRECTORY / "test-state")
    inherited["XDG_CACHE_HOME"] = str(BUILD_DIRECTORY / "test-cache")
    streams = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    return subprocess.Popen(
        [argument if isinstance(argument, bytes) else str(argument) for argument in arguments],
        env=inherited | (environment or {}),
        **(streams | popen_options),
    )


def finish_command(process, expected_exit_code=0, stdin=None, timeout_s=COMMAND_TIMEOUT_S):
    """Waits for `process` and returns a CompletedProcess with stdout as bytes and stderr as text.

    Asserts the exit code unless `expected_exit_code` is None.
    """
    try:
        stdout, stderr = process.communicate(stdin, timeout_s)
    except subprocess.TimeoutExpired:
        process.kill()
        raise AssertionError(f"{process.args} ran over {timeout_s} s: {process.communicate()[1]!r}") from None
    result = subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr.decode(errors="replace"))
    if expected_exit_code is not None:
        assert result.returncode == expected_exit_code, f"{result.args} exited {result.returncode}: {result.stderr}"
    return result


def run_command(*arguments, expected_exit_code=0, stdin=None, timeout_s=COMMAND_TIMEOUT_S, **start_options):
    """Combines start_command() and finish_command()."""
    return finish_command(start_command(*arguments, **start_options), expected_exit_code, stdin, timeout_s)


def wait_until(predicate, description, timeout_s=120):
    """Polls `predicate` until it returns a true value, and returns that value."""
    deadline = time.monotonic() + timeout_s
    while not (value := predicate()):
        assert time.monotonic() < deadline, f"timed out after {timeout_s} s waiting until {description}"
        time.sleep(0.05)
    return value


def get_module_path(name):
    return BUILD_DIRECTORY / "modules" / f"{name}.so"


def read_files(directory):
    """Returns the contents of the files that `neap exec` has written for its runs, by relative path."""
    paths = (path for path in Path(directory).rglob("*") if path.is_file() and path.name != ".job")
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}

"""Expected failures for the open bugs of docs/known-issues.md."""

import time

import pytest


class KnownBugError(Exception):
    """Raised only by verify_promise(), so that a failed setup is not an expected failure."""


def mark_known_bug(slug):
    """Marks a test that must raise KnownBugError, and appends `[KnownBug]` to its name. The fix removes the mark."""
    failure = pytest.mark.xfail(strict=True, raises=KnownBugError, reason=f"journal/bugs/{slug}.md")
    return pytest.mark.parametrize((), [pytest.param(id="KnownBug", marks=failure)])


def verify_promise(is_kept, message):
    if not is_kept:
        raise KnownBugError(message)


def poll_condition(predicate, timeout_s):
    """Returns whether `predicate` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return bool(value)

"""Hooks of pytest's main process, which loads this file before it starts its workers."""

import signal


def pytest_configure(config):
    """A shell starts a background job with SIGINT ignored. Child interpreters would inherit that, and miss Ctrl-C."""
    # An xdist worker inherits the default action, and may not run in its main thread.
    if not hasattr(config, "workerinput"):
        signal.signal(signal.SIGINT, signal.default_int_handler)

"""Imports the Python package of the build tree."""

import os
import sys

from commands import BUILD_DIRECTORY

PACKAGE_ENVIRONMENT = {"PYTHONPATH": str(BUILD_DIRECTORY / "python")}

os.environ["XDG_STATE_HOME"] = str(BUILD_DIRECTORY / "test-state")
os.environ["XDG_CACHE_HOME"] = str(BUILD_DIRECTORY / "test-cache")
sys.path.insert(0, PACKAGE_ENVIRONMENT["PYTHONPATH"])

import neap  # noqa: E402, F401

"""Builds the wheel of the Python package, which serves all versions of Python, and prints its path."""

import shutil
import sys
from pathlib import Path

from bundling import COMPILED_IN_PACKAGES, PACKAGING_DIRECTORY, bundle_libraries, run_builder, run_tool, write_notices

SOURCE_DIRECTORY = PACKAGING_DIRECTORY.parent
# Debian 12 has glibc 2.36. The tag also promises the libstdc++ of distributions with that glibc, which is GCC 12's.
TAG = "py3-none-manylinux_2_36_x86_64"
METADATA_TEMPLATE = """\
Metadata-Version: 2.1
Name: neap
Version: {version}
Summary: The client of Neap, a parallel computer made of the machines that are online
Requires-Python: >=3.10
Requires-Dist: cloudpickle>=2.2
Requires-Dist: numpy>=1.24
Classifier: Typing :: Typed
Description-Content-Type: text/markdown

{manual}"""


def build_wheel(build_directory: Path, version: str, staging_directory: Path) -> Path:
    root = staging_directory / "root"
    shutil.copytree(SOURCE_DIRECTORY / "python" / "neap", root / "neap", ignore=shutil.ignore_patterns("__pycache__"))
    runtime_directory = root / "neap" / "_runtime"
    run_tool("cmake", "--install", build_directory, "--prefix", runtime_directory, "--component", "wheel", "--strip")
    packages = bundle_libraries(runtime_directory, includes_cxx_runtime=False) | COMPILED_IN_PACKAGES
    metadata_directory = root / f"neap-{version}.dist-info"
    write_notices(metadata_directory / "licenses" / "third-party", sorted(packages))
    shutil.copy(SOURCE_DIRECTORY / "LICENSE", metadata_directory / "licenses")
    manual = (SOURCE_DIRECTORY / "docs" / "python.md").read_text()
    (metadata_directory / "METADATA").write_text(METADATA_TEMPLATE.format(version=version, manual=manual))
    (metadata_directory / "WHEEL").write_text(
        f"Wheel-Version: 1.0\nGenerator: neap\nRoot-Is-Purelib: false\nTag: {TAG}\n"
    )
    run_tool(sys.executable, "-m", "wheel", "pack", root, "--dest-dir", staging_directory)
    return staging_directory / f"neap-{version}-{TAG}.whl"


if __name__ == "__main__":
    run_builder(build_wheel, __doc__)

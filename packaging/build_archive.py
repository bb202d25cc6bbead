"""Builds a relocatable archive that needs nothing but glibc on the target machine, and prints its path."""

import shutil
from pathlib import Path

from bundling import COMPILED_IN_PACKAGES, PACKAGING_DIRECTORY, bundle_libraries, run_builder, run_tool, write_notices

DATA_DIRECTORIES = {"gdal-data": "share/gdal", "proj-data": "share/proj"}


def bundle_geographic_data(root: Path) -> None:
    for directory in DATA_DIRECTORIES.values():
        shutil.copytree(Path("/usr") / directory, root / directory)
    (root / "libexec").mkdir()
    (root / "bin" / "neap-flood").rename(root / "libexec" / "neap-flood")
    shutil.copy(PACKAGING_DIRECTORY / "neap-flood.sh", root / "bin" / "neap-flood")


def build_archive(build_directory: Path, version: str, staging_directory: Path) -> Path:
    root = staging_directory / f"neap-{version}-linux-x86_64"
    run_tool("cmake", "--install", build_directory, "--prefix", root)
    bundle_geographic_data(root)
    packages = bundle_libraries(root, includes_cxx_runtime=True) | COMPILED_IN_PACKAGES | DATA_DIRECTORIES.keys()
    write_notices(root / "share" / "doc" / "neap" / "third-party", sorted(packages))
    archive = Path(f"{root}.tar.gz")
    run_tool("tar", "--owner=0", "--group=0", "-czf", archive, "-C", root.parent, root.name)
    return archive


if __name__ == "__main__":
    run_builder(build_archive, __doc__)

"""Builds a relocatable archive that needs nothing but glibc on the target machine, and prints its path."""

import argparse
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

PACKAGING_DIRECTORY = Path(__file__).resolve().parent
# Apart from lib/, so that a program which links the client library does not find these instead of the system's.
BUNDLED_LIBRARY_DIRECTORY = "lib/neap/bundled"
DATA_DIRECTORIES = {"gdal-data": "share/gdal", "proj-data": "share/proj"}
# Packages whose code is compiled into the binaries, so that ldd does not show them.
COMPILED_IN_PACKAGES = {
    "libasio-dev",
    "libboost1.74-dev",
    "libcereal-dev",
    "libcli11-dev",
    "musl",
    "nlohmann-json3-dev",
}


def run_tool(*command: str | Path) -> str:
    return subprocess.check_output(command, text=True).strip()


def is_dynamic_binary(path: Path) -> bool:
    if path.is_symlink() or not path.is_file() or path.suffix == ".o":
        return False
    with path.open("rb") as file:
        return file.read(4) == b"\x7fELF"


def find_package(library: Path) -> str:
    # dpkg lists a file of the merged /usr/lib under either /lib or /usr/lib.
    return run_tool("dpkg-query", "--search", f"*/{library.resolve().relative_to('/usr')}").split(":")[0]


def set_search_path(binary: Path, directories: list[Path]) -> None:
    """Sets DT_RPATH, which, unlike DT_RUNPATH, also applies to indirect dependencies and precedes LD_LIBRARY_PATH."""
    search_path = ":".join(f"$ORIGIN/{os.path.relpath(directory, binary.parent)}" for directory in directories)
    run_tool("patchelf", "--force-rpath", "--set-rpath", search_path, binary)


def bundle_libraries(root: Path) -> set[str]:
    """Copies the libraries that the binaries under `root` need, except glibc, and returns their packages."""
    bundled_directory = root / BUNDLED_LIBRARY_DIRECTORY
    bundled_directory.mkdir(parents=True)
    binaries = list(filter(is_dynamic_binary, root.rglob("*")))
    for binary in binaries:
        # A module travels to other sites, and uses the libraries that its worker has loaded.
        if binary.parent in (root / "bin", root / "libexec", root / "lib"):
            set_search_path(binary, [root / "lib", bundled_directory])
    listing = run_tool("ldd", *binaries)
    if "not found" in listing:
        raise RuntimeError(f"a library is missing:\n{listing}")
    packages = set()
    for library in map(Path, set(re.findall(r"=> (.+) \(0x", listing))):
        if not library.is_relative_to(root) and (package := find_package(library)) != "libc6":
            packages.add(package)
            shutil.copy(library, bundled_directory)
            if run_tool("patchelf", "--print-rpath", library):
                set_search_path(bundled_directory / library.name, [bundled_directory])
    return packages


def bundle_geographic_data(root: Path) -> None:
    for directory in DATA_DIRECTORIES.values():
        shutil.copytree(Path("/usr") / directory, root / directory)
    (root / "libexec").mkdir()
    (root / "bin" / "neap-flood").rename(root / "libexec" / "neap-flood")
    shutil.copy(PACKAGING_DIRECTORY / "neap-flood.sh", root / "bin" / "neap-flood")


def write_notices(output_directory: Path, packages: list[str]) -> None:
    shutil.copytree("/usr/share/common-licenses", output_directory / "common-licenses")
    for package in packages:
        shutil.copy(f"/usr/share/doc/{package}/copyright", output_directory / f"{package}.copyright")
    sources = run_tool("dpkg-query", "--show", "-f", "${Package}: ${source:Package}=${source:Version}\n", *packages)
    (output_directory / "README").write_text(
        "Neap contains code and data from the Debian 12 packages below, each under its own licence:\n"
        "see PACKAGE.copyright and common-licenses/. `apt-get source SOURCE=VERSION` fetches the source code.\n"
        f"\n{sources}\n"
    )


def build_archive(build_directory: Path, output_directory: Path) -> Path:
    version = run_tool(build_directory / "bin" / "neap", "--version").split()[-1]
    output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=output_directory.resolve()) as staging_directory:
        root = Path(staging_directory) / f"neap-{version}-linux-x86_64"
        run_tool("cmake", "--install", build_directory, "--prefix", root)
        bundle_geographic_data(root)
        packages = bundle_libraries(root) | COMPILED_IN_PACKAGES | DATA_DIRECTORIES.keys()
        write_notices(root / "share" / "doc" / "neap" / "third-party", sorted(packages))
        archive = Path(f"{root}.tar.gz")
        run_tool("tar", "--owner=0", "--group=0", "-czf", archive, "-C", root.parent, root.name)
        return archive.replace(output_directory / archive.name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-dir", type=Path, required=True)
    parser.add_argument("--output-dir", type=Path, required=True)
    arguments = parser.parse_args()
    print(build_archive(arguments.build_dir, arguments.output_dir))


if __name__ == "__main__":
    main()

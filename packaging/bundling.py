"""What the package builders share: the command line, the copies of shared libraries, and their licence notices."""

import argparse
import hashlib
import os
import re
import shutil
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path

PACKAGING_DIRECTORY = Path(__file__).resolve().parent
# Apart from lib/, so that a program which links the client library does not find these instead of the system's.
BUNDLED_LIBRARY_DIRECTORY = "lib/neap/bundled"
# A process can have only one C++ runtime, and modules name it too. So it keeps its names, and only Neap's own
# executables search its directory: the client library uses the runtime of the program that loads it.
CXX_RUNTIME_DIRECTORY = "lib/neap/cxx-runtime"
CXX_RUNTIME_PACKAGES = {"libgcc-s1", "libstdc++6"}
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


def list_libraries(binaries: list[Path]) -> set[Path]:
    """Returns the direct and indirect dependencies of `binaries`."""
    listing = run_tool("ldd", *binaries)
    if "not found" in listing:
        raise RuntimeError(f"a library is missing:\n{listing}")
    return set(map(Path, re.findall(r"=> (.+) \(0x", listing)))


def rename_libraries(libraries: list[Path], binaries: list[Path]) -> None:
    """Gives each of `libraries` a name with its hash, and updates the references in `binaries`, which include them.

    The loader reuses any loaded library of the same name. Otherwise a program that had loaded the client library would
    get Debian's libcrypto.so.3 where it needs its own newer one, as conda's Python does.
    """
    new_names = {
        library.name: library.name.replace(".so", f"-{hashlib.sha256(library.read_bytes()).hexdigest()[:8]}.so", 1)
        for library in libraries
    }
    for binary in binaries:
        for name in new_names.keys() & run_tool("patchelf", "--print-needed", binary).split():
            run_tool("patchelf", "--replace-needed", name, new_names[name], binary)
    for library in libraries:
        run_tool("patchelf", "--set-soname", new_names[library.name], library)
        library.rename(library.with_name(new_names[library.name]))


def bundle_libraries(root: Path, includes_cxx_runtime: bool) -> set[str]:
    """Copies the libraries that the binaries under `root` need, except glibc, and returns their packages."""
    bundled_directory, runtime_directory = root / BUNDLED_LIBRARY_DIRECTORY, root / CXX_RUNTIME_DIRECTORY
    # This omits modules, which travel to other sites and use the libraries that their worker has loaded.
    executables = list(filter(is_dynamic_binary, [*root.glob("bin/*"), *root.glob("libexec/*")]))
    own_libraries = list(filter(is_dynamic_binary, root.glob("lib/*")))
    for executable in executables:
        set_search_path(executable, [root / "lib", bundled_directory, runtime_directory])
    for library in own_libraries:
        set_search_path(library, [root / "lib", bundled_directory])
    packages = set()
    omitted_packages = {"libc6"} if includes_cxx_runtime else {"libc6"} | CXX_RUNTIME_PACKAGES
    shared_names = {library.name for library in list_libraries(own_libraries)}
    for library in list_libraries(executables + own_libraries):
        if not library.is_relative_to(root) and (package := find_package(library)) not in omitted_packages:
            packages.add(package)
            directory = runtime_directory if package in CXX_RUNTIME_PACKAGES else bundled_directory
            directory.mkdir(parents=True, exist_ok=True)
            shutil.copy(library, directory)
            if run_tool("patchelf", "--print-rpath", library):
                set_search_path(directory / library.name, [bundled_directory])
    copies = list(bundled_directory.iterdir())
    rename_libraries([copy for copy in copies if copy.name in shared_names], executables + own_libraries + copies)
    return packages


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


def run_builder(build_package: Callable[[Path, str, Path], Path], description: str) -> None:
    """Calls `build_package` with the build directory, the version and a staging directory, and keeps its result."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--build-dir", type=Path, required=True)
    parser.add_argument("--output-dir", type=Path, required=True)
    arguments = parser.parse_args()
    version = run_tool(arguments.build_dir / "bin" / "neap", "--version").split()[-1]
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=arguments.output_dir.resolve()) as staging_directory:
        package = build_package(arguments.build_dir, version, Path(staging_directory))
        print(package.replace(arguments.output_dir / package.name))

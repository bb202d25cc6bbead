"""Builds a Debian package that uses the system's libraries, and prints its path."""

import shutil
import subprocess
from pathlib import Path

from bundling import COMPILED_IN_PACKAGES, PACKAGING_DIRECTORY, is_dynamic_binary, run_builder, run_tool, write_notices

CONFIGURATION_FILE = "etc/neap/site.toml"
PACKAGING_FILES = {
    "site.toml": CONFIGURATION_FILE,
    "neap.service": "lib/systemd/system/neap.service",
    "polkit.rules": "usr/share/polkit-1/rules.d/50-neap.rules",
    "logind.conf": "usr/lib/systemd/logind.conf.d/50-neap.conf",
    "../LICENSE": "usr/share/doc/neap/copyright",
    "debian/postinst.sh": "DEBIAN/postinst",
    "debian/prerm.sh": "DEBIAN/prerm",
    "debian/postrm.sh": "DEBIAN/postrm",
}
CONTROL_TEMPLATE = """\
Package: neap
Version: {version}
Architecture: amd64
Maintainer: The Neap authors
Section: science
Priority: optional
Installed-Size: {size_kib}
Depends: adduser, {library_packages}
Suggests: cmake, g++, python3
Description: parallel computer made of the machines that are online
 Neap runs dataflow programs on machines that join, leave and crash.
 This package has the site daemon, the SDK and the flood forecast.
"""


def find_library_packages(root: Path) -> str:
    """`root` must be debian/neap in a staging directory, because dpkg-shlibdeps expects a source package's layout."""
    (root.parent / "control").write_text("Source: neap\n\nPackage: neap\nArchitecture: amd64\n")
    binaries = map(str, filter(is_dynamic_binary, root.rglob("*")))
    output = subprocess.check_output(["dpkg-shlibdeps", "-O", *binaries], cwd=root.parents[1], text=True)
    return output.strip().removeprefix("shlibs:Depends=")


def build_package(build_directory: Path, version: str, staging_directory: Path) -> Path:
    root = staging_directory / "debian" / "neap"
    run_tool("cmake", "--install", build_directory, "--prefix", root / "usr")
    write_notices(root / "usr/share/doc/neap/third-party", sorted(COMPILED_IN_PACKAGES))
    for source, destination in PACKAGING_FILES.items():
        (root / destination).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(PACKAGING_DIRECTORY / source, root / destination)
    (root / "DEBIAN/conffiles").write_text(f"/{CONFIGURATION_FILE}\n")
    (root / "DEBIAN/triggers").write_text("activate-noawait ldconfig\n")
    fields = {"size_kib": run_tool("du", "-sk", root).split()[0], "library_packages": find_library_packages(root)}
    (root / "DEBIAN/control").write_text(CONTROL_TEMPLATE.format(version=version, **fields))
    package = root.parent / f"neap_{version}_amd64.deb"
    run_tool("chmod", "-R", "u+w,go=rX", root)
    run_tool("dpkg-deb", "--root-owner-group", "--build", root, package)
    return package


if __name__ == "__main__":
    run_builder(build_package, __doc__)

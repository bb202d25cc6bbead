"""The release archive, unpacked away from the source and build directories."""

import json
import re
import shutil
import sys
from pathlib import Path

import pytest

from commands import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_command
from continuous_load import ContinuousLoad

# One process runs these tests, so that the archive is built once.
pytestmark = pytest.mark.xdist_group("archive")


@pytest.fixture(scope="module")
def archive_root(tmp_path_factory):
    directory = tmp_path_factory.mktemp("archive")
    script = SOURCE_DIRECTORY / "packaging" / "build_archive.py"
    archive = run_command(sys.executable, script, "--build-dir", BUILD_DIRECTORY, "--output-dir", directory).stdout
    root = directory / "unpacked elsewhere"
    root.mkdir()
    run_command("tar", "-xf", archive.strip(), "-C", root, "--strip-components=1")
    return root


def assert_only_glibc_is_external(library_paths, archive_root):
    glibc_files = {Path(path).resolve() for path in run_command("dpkg", "--listfiles", "libc6").stdout.decode().split()}
    libraries = {Path(path).resolve() for path in library_paths} - glibc_files
    assert libraries
    assert [path for path in libraries if not path.is_relative_to(archive_root)] == []


@pytest.mark.parametrize("binary", ["bin/neap", "bin/neap-worker", "libexec/neap-flood"])
def test_binary_links_only_to_bundled_libraries_and_glibc(archive_root, binary):
    listing = run_command("ldd", archive_root / binary).stdout.decode()
    assert "not found" not in listing
    assert_only_glibc_is_external(re.findall(r"=> (.+) \(0x", listing), archive_root)


def test_client_library_leaves_the_names_of_its_dependencies_to_the_program(archive_root):
    listing = run_command("ldd", archive_root / "lib/libneap_client.so").stdout.decode()
    assert "not found" not in listing
    paths = dict(re.findall(r"(\S+) => (.+) \(0x", listing))
    for name in ("libstdc++.so.6", "libgcc_s.so.1"):
        assert not Path(paths.pop(name)).is_relative_to(archive_root)
    assert_only_glibc_is_external(paths.values(), archive_root)
    bundled_names = [name for name, path in paths.items() if Path(path).is_relative_to(archive_root)]
    assert [name for name in bundled_names if not re.search(r"-[0-9a-f]{8}\.so", name)] == []


def test_demo_loads_only_bundled_libraries_and_glibc(archive_root, tmp_path):
    share = archive_root / "share" / "neap"
    options = [
        "--bin-dir",
        archive_root / "bin",
        "--scenario",
        share / "examples/flood/demo.toml",
        "--output-dir",
        "out",
    ]
    # The loader's trace includes the libraries that dlopen() loads, which ldd does not see.
    environment = {"LD_DEBUG": "files", "LD_DEBUG_OUTPUT": str(tmp_path / "trace")}
    result = run_command(sys.executable, share / "demo.py", *options, environment=environment, cwd=tmp_path)
    assert re.search("joined.*left.*was killed.*byte-identical", result.stderr, re.DOTALL)
    assert json.loads(result.stdout)["max_depth_m"] > 0
    # Each process has its own file. This selects those of neap and neap-flood, and omits the Python interpreter's.
    trace = "".join(text for path in tmp_path.glob("trace.*") if "libneap_client" in (text := path.read_text()))
    assert "libgdal" in trace
    assert_only_glibc_is_external(re.findall(r"calling init: (.+)", trace), archive_root)


def test_module_built_outside_the_repository_travels_to_all_sites(archive_root, start_cluster, tmp_path):
    project = tmp_path / "project"
    project.mkdir()
    shutil.copy(SOURCE_DIRECTORY / "tests" / "modules" / "cli" / "continuous_load.cpp", project)
    (project / "CMakeLists.txt").write_text(
        """
        cmake_minimum_required(VERSION 3.25)
        project(External LANGUAGES CXX)
        find_package(Neap REQUIRED)
        neap_add_module(external SOURCES continuous_load.cpp)
        """
    )
    run_command("cmake", "-S", project, "-B", project / "build", "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={archive_root}")
    run_command("cmake", "--build", project / "build")

    cluster = start_cluster(2, program=archive_root / "bin" / "neap")
    load = ContinuousLoad(cluster, module=project / "build" / "external.so")
    shutil.rmtree(project)
    cluster.start_sites(4)
    for index in range(4):
        cluster.wait_until_site_commits(index)
    load.finish_and_verify()


def test_archive_has_licence_notices(archive_root):
    documents = archive_root / "share" / "doc" / "neap"
    assert "The Neap authors" in (documents / "LICENSE").read_text()
    for package in ("libgdal32", "libssl3", "libcli11-dev", "proj-data"):
        assert f"{package}: " in (documents / "third-party" / "README").read_text()
        assert "copyright" in (documents / "third-party" / f"{package}.copyright").read_text().lower()

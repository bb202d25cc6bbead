"""The release archive, unpacked away from the source and build directories."""

import json
import os
import re
import shutil
import sys
from pathlib import Path

import pytest

from commands import BUILD_DIRECTORY, SOURCE_DIRECTORY, read_files, run_command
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


def build_external_module(archive_root, project, languages, sources):
    (project / "CMakeLists.txt").write_text(
        f"""
        cmake_minimum_required(VERSION 3.25)
        project(External LANGUAGES {languages})
        find_package(Neap REQUIRED)
        neap_add_module(external SOURCES {sources})
        """
    )
    run_command("cmake", "-S", project, "-B", project / "build", "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={archive_root}")
    run_command("cmake", "--build", project / "build")
    return project / "build" / "external.so"


def test_module_built_outside_the_repository_travels_to_all_sites(archive_root, start_cluster, tmp_path):
    project = tmp_path / "project"
    project.mkdir()
    shutil.copy(SOURCE_DIRECTORY / "tests" / "modules" / "cli" / "continuous_load.cpp", project)
    module = build_external_module(archive_root, project, "CXX", "continuous_load.cpp")

    cluster = start_cluster(2, program=archive_root / "bin" / "neap")
    load = ContinuousLoad(cluster, module=module)
    shutil.rmtree(project)
    cluster.start_sites(4)
    for index in range(4):
        cluster.wait_until_site_commits(index)
    load.finish_and_verify()


@pytest.mark.skipif("NEAP_SWMM_DIR" not in os.environ, reason="NEAP_SWMM_DIR names no environment with SWMM")
def test_swmm_ensemble_equals_its_local_run_while_sites_crash_and_leave(archive_root, start_cluster, tmp_path):
    neap = archive_root / "bin" / "neap"
    example = archive_root / "share/neap/examples/swmm"
    arguments = ["--image", os.environ["NEAP_SWMM_DIR"], "--input", example / "case", "--each", example / "storms.csv"]
    arguments += ["--output", "sewer.rpt", "--output", "sewer.out"]
    arguments += ["--", "./run_member.sh", "{peak_mm_per_h}", "{rise_minutes}"]
    cluster = start_cluster(5, program=neap)
    cluster.wait_until_replicated()
    process = cluster.start_command(neap, "exec", "--json", "--output-dir", "pool", *arguments, cwd=tmp_path)
    assert json.loads(cluster.crash_and_leave_during(process).stdout)["is_verified"]
    run_command(neap, "exec", "--local", "--workers", 2, "--output-dir", "local", *arguments, cwd=tmp_path)
    files = read_files(tmp_path / "pool")
    assert files == read_files(tmp_path / "local") and len(files) == 40 * 5
    smallest, largest = (
        float(re.search(rb"Flooding Loss \.+ +(\S+)", files[f"{run}/sewer.rpt"])[1]) for run in (0, 39)
    )
    assert smallest == 0 < largest


def test_fortran_example_equals_its_local_run_while_sites_crash_and_leave(archive_root, start_cluster, tmp_path):
    neap = archive_root / "bin" / "neap"
    project = shutil.copytree(archive_root / "share/neap/examples/runoff", tmp_path / "project")
    module = build_external_module(archive_root, project, "CXX Fortran", "runoff.cpp reservoirs.f90")
    cluster = start_cluster(5, program=neap)
    cluster.wait_until_replicated()
    arguments = [module, "--", 50_000]
    output = cluster.crash_and_leave_during(cluster.start_command(neap, "run", *arguments)).stdout
    assert output == run_command(neap, "run", "--local", *arguments).stdout and len(output.splitlines()) == 50_000


def test_archive_has_licence_notices(archive_root):
    documents = archive_root / "share" / "doc" / "neap"
    assert "The Neap authors" in (documents / "LICENSE").read_text()
    for package in ("libgdal32", "libssl3", "libcli11-dev", "proj-data"):
        assert f"{package}: " in (documents / "third-party" / "README").read_text()
        assert "copyright" in (documents / "third-party" / f"{package}.copyright").read_text().lower()

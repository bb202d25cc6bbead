"""The wheel, installed away from the source and build directories."""

import os
import re
import shutil
import sys
from pathlib import Path

import pytest

from commands import BUILD_DIRECTORY, SOURCE_DIRECTORY, finish_command, get_module_path, run_command, wait_until

# One process runs these tests, so that the wheel is built once.
pytestmark = pytest.mark.xdist_group("wheel")


@pytest.fixture(scope="module")
def site_packages(tmp_path_factory):
    directory = tmp_path_factory.mktemp("wheel")
    script = SOURCE_DIRECTORY / "packaging" / "build_wheel.py"
    wheel = run_command(sys.executable, script, "--build-dir", BUILD_DIRECTORY, "--output-dir", directory).stdout
    target = directory / "installed elsewhere"
    run_command(sys.executable, "-m", "pip", "install", "--no-index", "--no-deps", "--target", target, wheel.strip())
    return target


def run_script(source, site_packages, directory, environment=None):
    environment = {"PYTHONPATH": str(site_packages)} | (environment or {})
    return run_command(sys.executable, "-c", source, environment=environment, cwd=directory).stdout.decode()


def test_first_example_of_the_manual_runs_locally_and_on_a_cluster(site_packages, start_cluster, tmp_path):
    source = re.search("```python\n(.*?)```", (SOURCE_DIRECTORY / "docs" / "python.md").read_text(), re.DOTALL)[1]
    shutil.copy(get_module_path("fibonacci"), tmp_path)
    expected = "float64 (300, 200)\n75025\n\n"
    assert run_script(source, site_packages, tmp_path, start_cluster(3).environment) == expected
    assert run_script(source.replace("neap.connect()", "neap.start_local()"), site_packages, tmp_path) == expected


def test_calibration_equals_its_local_run_while_sites_crash_and_leave(site_packages, start_cluster, tmp_path):
    script = shutil.copy(SOURCE_DIRECTORY / "examples" / "calibration" / "calibrate.py", tmp_path)
    environment = {"PYTHONPATH": str(site_packages)}
    cluster = start_cluster(5)
    cluster.wait_until_replicated()
    process = cluster.start_command(sys.executable, script, environment=environment)
    wait_until(lambda: any(cluster.get_counters("committed_frame_count").values()), "the program runs")
    cluster.kill_site(1)
    cluster.wait_until_replicated()
    cluster.terminate_sites(2)
    output = finish_command(process).stdout
    assert re.fullmatch(rb"\(0.5, -1\) failed: storage_days .*\n999 sets, .* best: \(0.4, 12.0\)\n", output)
    assert run_command(sys.executable, script, "--local", environment=environment).stdout == output


@pytest.mark.parametrize("binary", ["bin/neap-runner", "bin/neap-worker", "lib/libneap_python.so"])
def test_binary_needs_only_glibc_and_the_cxx_runtime(site_packages, binary):
    listing = run_command("ldd", site_packages / "neap" / "_runtime" / binary).stdout.decode()
    assert "not found" not in listing
    paths = dict(re.findall(r"(\S+) => (.+) \(0x", listing))
    external_names = {name for name, path in paths.items() if not Path(path).is_relative_to(site_packages)}
    assert external_names <= {"libc.so.6", "libm.so.6", "libgcc_s.so.1", "libstdc++.so.6"}
    assert paths.keys() > external_names


@pytest.mark.parametrize("is_neap_first", [True, False])
def test_package_loads_beside_other_versions_of_its_dependencies(site_packages, start_cluster, tmp_path, is_neap_first):
    """As in conda, an extension has its own libraries, whose names are Debian's and whose symbol versions are not."""
    names = ["libcrypto.so.3", "libssl.so.3", "libzstd.so.1", "liblz4.so.1", "libfmt.so.9"]
    (tmp_path / "versions.map").write_text("NEWER_3.3.0 { global: *; };")
    compile_library = ["gcc", "-shared", "-fPIC", "-xc", "-", "-xnone", "-o"]
    for index, name in enumerate(names):
        source = f"int get_version_{index}(void) {{ return 1; }}".encode()
        run_command(
            *compile_library, name, f"-Wl,-soname={name},--version-script=versions.map", stdin=source, cwd=tmp_path
        )
    calls = [f"get_version_{index}()" for index in range(len(names))]
    source = f"int {', '.join(calls)}; int count_libraries(void) {{ return {' + '.join(calls)}; }}".encode()
    run_command(*compile_library, "extension.so", *names, "-Wl,-rpath=$ORIGIN", stdin=source, cwd=tmp_path)

    # NumPy would load Debian's libcrypto through hashlib, which has a fallback.
    imports = ["import neap", "extension = ctypes.CDLL('./extension.so')"]
    script = os.linesep.join(
        [
            "import ctypes, sys; sys.modules['_hashlib'] = None",
            *(imports if is_neap_first else reversed(imports)),
            "print(extension.count_libraries(), neap.connect().get_status().core_count)",
        ]
    )
    assert run_script(script, site_packages, tmp_path, start_cluster(1).environment) == "5 1\n"


def test_type_checker_reads_the_annotations(site_packages, tmp_path):
    (tmp_path / "script.py").write_text("import neap\nsize: str = neap.connect().list_items()['name']\n")
    environment = {"PYTHONPATH": str(site_packages)}
    command = [sys.executable, "-m", "mypy", "--strict", "script.py"]
    result = run_command(*command, environment=environment, cwd=tmp_path, expected_exit_code=1)
    assert re.fullmatch(r'script.py:2: error: Incompatible types.*"int".*\nFound 1 error.*\n', result.stdout.decode())

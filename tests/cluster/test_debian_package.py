"""The Debian package, unpacked into a temporary root."""

import json
import os
import re
import shutil
import sys
import tempfile
from pathlib import Path

import pytest

from commands import BUILD_DIRECTORY, SOURCE_DIRECTORY, finish_command, run_command, wait_until
from continuous_load import ContinuousLoad
from ports import reserve_address

# One process runs these tests, so that the package is built once.
pytestmark = pytest.mark.xdist_group("debian_package")

SERVICE_USER_ID = 65534
DESKTOP_USER_ID = 65533


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    script = SOURCE_DIRECTORY / "packaging" / "build_deb.py"
    options = ["--build-dir", BUILD_DIRECTORY, "--output-dir", tmp_path_factory.mktemp("package")]
    return run_command(sys.executable, script, *options).stdout.strip()


@pytest.fixture(scope="module")
def root(package):
    # Other users cannot enter pytest's temporary directories.
    with tempfile.TemporaryDirectory() as directory:
        run_command("dpkg-deb", "--extract", package, directory)
        yield Path(directory)


def read_relocated_file(root, path):
    return re.sub("/(usr/bin|etc|var/lib|run)/neap", rf"{root}\g<0>", (root / path).read_text())


def get_user_options(user_id):
    return {"user": user_id, "group": user_id, "extra_groups": []} if os.geteuid() == 0 else {}


def test_package_depends_on_its_libraries(package):
    dependencies = run_command("dpkg-deb", "--field", package, "Depends").stdout.decode().split(", ")
    names = {dependency.split()[0] for dependency in dependencies}
    assert names >= {"libc6", "libcpp-httplib0.11", "libgdal32", "liblmdb0", "libseccomp2", "libssl3"}


def test_demo_runs_from_the_package(root, tmp_path):
    share = root / "usr/share/neap"
    options = ["--bin-dir", root / "usr/bin", "--scenario", share / "examples/flood/demo.toml", "--output-dir", "out"]
    result = run_command(sys.executable, share / "demo.py", *options, cwd=tmp_path)
    assert re.search("joined.*left.*was killed.*byte-identical", result.stderr, re.DOTALL)
    assert str(root) in run_command("ldd", root / "usr/bin/neap").stdout.decode()


def test_systemd_accepts_the_unit(root, tmp_path):
    (tmp_path / "neap.service").write_text(read_relocated_file(root, "lib/systemd/system/neap.service"))
    assert "neap.service" not in run_command("systemd-analyze", "verify", tmp_path / "neap.service").stderr


def test_unit_command_runs_unprivileged_and_any_user_can_pause_it(root, start_cluster):
    cluster = start_cluster(3)
    load = ContinuousLoad(cluster)
    (root / "etc/neap/site.toml").write_text(read_relocated_file(root, "etc/neap/site.toml"))
    shutil.copy(cluster.key_file, root / "etc/neap/key")
    for directory in ("var/lib/neap", "run/neap"):
        (root / directory).mkdir(parents=True)
    if os.geteuid() == 0:
        run_command("chown", SERVICE_USER_ID, "etc/neap/key", "var/lib/neap", "run/neap", cwd=root)
    unit = read_relocated_file(root, "lib/systemd/system/neap.service")
    command = re.search(r"^ExecStart=(.*) \$NEAP_OPTIONS$", unit, re.MULTILINE)[1].split()
    address = reserve_address()
    options = ["--listen", address, "--join", cluster.addresses[0], "--workers", 1, "--schedule", "Mon-Sun"]
    site = cluster.start_command(*command, *options, cwd="/", **get_user_options(SERVICE_USER_ID))
    wait_until(lambda: cluster.get_counters("committed_frame_count").get(address), "the site commits a frame")

    for request, is_active in [("pause", False), ("resume", True)]:
        arguments = [request, "--control-socket", root / "run/neap/control"]
        run_command(command[0], *arguments, **get_user_options(DESKTOP_USER_ID))
        wait_until(lambda: (address in cluster.get_active_addresses()) == is_active, f"{request} takes effect")
    site.terminate()
    assert json.loads(finish_command(site).stderr.splitlines()[-1])["message"] == "left the cluster"
    load.finish_and_verify()

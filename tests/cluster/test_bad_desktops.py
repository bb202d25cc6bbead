"""Sites that are misconfigured, or whose machine has a full disk or a slow name server."""

import os
import shutil
import socket

import pytest

from commands import finish_command, get_module_path, run_command, wait_until
from continuous_load import ContinuousLoad
from ports import HOST, reserve_address

# Sends no query. A lookup of "offline*" never ends, and any other name has the address in RESOLVED_HOST.
# FIRST_HOST, if it is set, precedes that address.
RESOLVER_SOURCE = b"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char* name, const char* port, const struct addrinfo* hints, struct addrinfo** addresses) {
  while (strstr(name, "offline") == name) pause();
  typeof(&getaddrinfo) resolve = dlsym(RTLD_NEXT, "getaddrinfo");
  if (getenv("FIRST_HOST") && resolve(getenv("FIRST_HOST"), port, hints, addresses) == 0) {
    while (*addresses) addresses = &(*addresses)->ai_next;
  }
  return resolve(getenv("RESOLVED_HOST"), port, hints, addresses);
}
"""


@pytest.fixture
def resolver_environment(tmp_path):
    run_command("cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "resolver.so", stdin=RESOLVER_SOURCE)
    return {"LD_PRELOAD": str(tmp_path / "resolver.so"), "RESOLVED_HOST": HOST}


@pytest.mark.parametrize("options", [[], ["--schedule", "Mon-Sun"]])
def test_site_with_a_copied_data_directory_is_refused(cluster, tmp_path, options):
    cluster.terminate_sites(3)
    shutil.copytree(cluster.directory / "site-3", tmp_path / "copy")
    cluster.restart_stopped_sites()
    load = ContinuousLoad(cluster)
    command = cluster.make_site_command(reserve_address(), tmp_path / "copy")
    error = run_command(*command, *options, expected_exit_code=2).stderr
    assert f"the one at {cluster.addresses[3]} run on copies of one data directory" in error
    assert cluster.get_active_addresses() == set(cluster.addresses)
    load.finish_and_verify()


def test_site_with_the_address_of_another_is_refused(cluster, tmp_path):
    load = ContinuousLoad(cluster)
    command = cluster.make_site_command(reserve_address(), tmp_path / "data")
    error = run_command(*command, "--advertise", cluster.addresses[3], expected_exit_code=2).stderr
    assert f"another running site advertises the address {cluster.addresses[3]}" in error
    assert len(cluster.get_status()["sites"]) == len(cluster.addresses)
    load.finish_and_verify()


def test_one_site_is_refused_if_both_machines_resolve_their_name_locally(cluster, tmp_path, resolver_environment):
    """Only the mock resolves the name, so all other sites restart with it."""
    cluster.terminate_sites(0, 1, 2, 3)
    for index, address in enumerate(cluster.addresses):
        command = cluster.make_site_command(address, cluster.directory / f"site-{index}")
        cluster.start_command(*command, environment=resolver_environment)
    address = reserve_address().replace(HOST, "desk")
    first = cluster.start_command(
        *cluster.make_site_command(address, tmp_path / "first"), environment=resolver_environment
    )

    def run_client(*arguments):
        return cluster.run_neap(*arguments, environment=resolver_environment).stdout

    wait_until(lambda: address.encode() in run_client("status"), "the first site has joined")
    # The test owns this loopback address too: HOST is in 127.64.0.0/10.
    other_host = socket.inet_ntoa((0x7F800000 + os.getpid()).to_bytes(4, "big"))
    command = cluster.make_site_command(address, tmp_path / "second")
    second = cluster.start_command(*command, environment=resolver_environment | {"RESOLVED_HOST": other_host})
    [refused] = wait_until(lambda: [site for site in (first, second) if site.poll()], "a site exits")
    assert "give each machine a unique host name" in finish_command(refused, expected_exit_code=2).stderr
    assert run_client("run", get_module_path("fibonacci"), "--", 20) == b"6765\n"
    assert None in (first.poll(), second.poll())


def test_endless_name_lookups_block_neither_another_nor_the_exit(cluster, resolver_environment):
    cluster.put_item("item", b"value")
    addresses = [cluster.addresses[0].replace(HOST, name) for name in ("offline1", "offline2", "desk", "offline3")]
    result = cluster.run_neap("get", "item", "--connect", ",".join(addresses), environment=resolver_environment)
    assert result.stdout == b"value"


def test_name_whose_first_address_drops_packets_is_reached(cluster, resolver_environment):
    cluster.put_item("item", b"value")
    port = int(cluster.addresses[0].split(":")[1])
    # The test owns this loopback address too. A listener with a full backlog drops further connection requests.
    silent_host = socket.inet_ntoa((0x7F800000 + os.getpid()).to_bytes(4, "big"))
    with socket.create_server((silent_host, port), backlog=0), socket.create_connection((silent_host, port)):
        environment = resolver_environment | {"FIRST_HOST": silent_host}
        result = cluster.run_neap("get", "item", "--connect", f"desk:{port}", "--timeout", 30, environment=environment)
    assert result.stdout == b"value"


@pytest.mark.parametrize("mode", [0o640, 0o604, 0o620])
@pytest.mark.parametrize("options", [[], ["--schedule", "Mon 03:00-03:01"]])
def test_site_refuses_a_key_file_that_others_can_access(start_cluster, tmp_path, mode, options):
    cluster = start_cluster(1)
    cluster.key_file.chmod(mode)
    command = cluster.make_site_command(reserve_address(), tmp_path / "data")
    assert f"{cluster.key_file} has mode {mode:04o}" in run_command(*command, *options, expected_exit_code=1).stderr
    assert not (tmp_path / "data").exists()


@pytest.fixture
def unshare():
    command = ["unshare", "--mount", "--map-root-user"]
    if run_command(*command, "true", expected_exit_code=None).returncode != 0:
        pytest.skip("a small file system needs a mount namespace")
    return command


def test_voter_with_a_nearly_full_disk_resumes_the_cluster(start_cluster, tmp_path, unshare):
    cluster = start_cluster(2)
    cluster.put_item("item", b"value")
    cluster.terminate_sites(0, 1)
    disk = tmp_path / "disk"
    disk.mkdir()
    script = (
        'mount -t tmpfs -o size=64m none "$0" && cp -a --sparse=always "$1" "$0/data" && fallocate -l 8m "$0/free" && '
        '{ cat /dev/zero > "$0/other-file"; rm "$0/free"; shift; exec "$@"; }'
    )
    command = cluster.make_site_command(cluster.addresses[1], disk / "data")
    cluster.start_command(*unshare, "sh", "-c", script, disk, cluster.directory / "site-1", *command)
    cluster.start_command(*cluster.make_site_command(cluster.addresses[0], cluster.directory / "site-0"))
    assert cluster.get_item("item") == b"value"


def test_site_with_a_full_disk_names_the_cause_and_rejoins_once_there_is_space(cluster, tmp_path, unshare):
    disk, log_path, address = tmp_path / "disk", tmp_path / "log", reserve_address()
    disk.mkdir()
    script = 'mount -t tmpfs -o size=64m none "$0" && fallocate -l 44m "$0/other-file" && { "$@" || exec "$@"; }'
    with log_path.open("w") as log:
        command = cluster.make_site_command(address, disk / "data")
        site = cluster.start_command(*unshare, "sh", "-c", script, disk, *command, stderr=log)
    wait_until(lambda: address in cluster.get_active_addresses(), "the site has joined")
    value, names = os.urandom(1 << 20), []
    while "the site joins once" not in log_path.read_text():
        assert len(names) < 1000
        names.append(f"item{len(names)}")
        cluster.put_item(names[-1], value)
    assert "store.mdb: the disk is full" in log_path.read_text()
    for name in names:
        assert cluster.get_item(name) == value
        cluster.run_neap("delete", name)
    assert address not in cluster.get_active_addresses()
    assert log_path.read_text().count("joined cluster") == 1

    os.remove(f"/proc/{site.pid}/root{disk}/other-file")
    wait_until(lambda: address in cluster.get_active_addresses(), "the site has joined again")

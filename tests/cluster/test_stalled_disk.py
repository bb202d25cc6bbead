"""A site whose syncs do not return fails over, and rejoins once they do."""

import pytest

from commands import NEAP, get_module_path, run_command, wait_until
from test_recovery import put_items, verify_items

# Stalls the disk of the process whose id is the name of a file in STALL_DIRECTORY.
STALL_SOURCE = b"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  char path[4096];
  snprintf(path, sizeof(path), "%s/%d", getenv("STALL_DIRECTORY"), getpid());
  while (access(path, F_OK) == 0) usleep(10000);
  return syscall(SYS_fdatasync, descriptor);
}
"""


@pytest.mark.parametrize("stalled_index", [0, 2], ids=["leader", "follower"])
def test_requests_and_durable_programs_outlast_a_stalled_disk(start_cluster, tmp_path, stalled_index):
    library, wrapper = tmp_path / "stall.so", tmp_path / "neap"
    run_command("cc", "-shared", "-fPIC", "-xc", "-", "-o", library, stdin=STALL_SOURCE)
    wrapper.write_text(f"#!/bin/sh\nexec env LD_PRELOAD='{library}' STALL_DIRECTORY='{tmp_path}' '{NEAP}' \"$@\"\n")
    wrapper.chmod(0o700)
    cluster = start_cluster(4, program=wrapper)
    cluster.wait_until_replicated()
    put_items(cluster, b"old")
    address, stall_path = (cluster.addresses[stalled_index], tmp_path / str(cluster.pids[stalled_index]))

    stall_path.touch()
    try:
        put_items(cluster, b"new")
        assert cluster.run_neap("run", "--durable", get_module_path("fibonacci"), "--", 15).stdout == b"610\n"
        wait_until(lambda: address not in cluster.get_active_addresses(), "the site is suspect")
        assert f"The disk of {address} has stalled" in cluster.run_neap("status").stdout.decode()
        assert cluster.get_status()["awaited_addresses"] == []
    finally:
        stall_path.unlink()
    wait_until(lambda: cluster.get_active_addresses() == set(cluster.addresses), "the site is active again")
    verify_items(cluster, b"new")

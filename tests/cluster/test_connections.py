"""Keys, timeouts, failover and link shaping, as a client sees them."""

import random
import signal
import time

from commands import NEAP, run_command


def measure_duration_s(function):
    start = time.monotonic()
    function()
    return time.monotonic() - start


def test_wrong_key_is_refused(cluster, tmp_path):
    key_option = ["--key-file", tmp_path / "other"]
    run_command(NEAP, "init", "--data-dir", tmp_path / "data", *key_option)
    # A client that retried until this timeout would exceed that of run_command().
    put = cluster.run_neap("put", "item", "-", *key_option, "--timeout", 3600, stdin=b"1", expected_exit_code=1)
    assert "key" in put.stderr
    up_options = ["--sites", 1, "--dir", tmp_path / "joiner", "--join", cluster.addresses[0], "--timeout", 3600]
    assert "key" in run_command(NEAP, "cluster", "up", *up_options, *key_option, expected_exit_code=1).stderr
    cluster.run_neap("get", "item", expected_exit_code=3)
    assert len(cluster.get_status()["sites"]) == 4


def test_options_replace_the_environment_and_skip_a_dead_site(cluster):
    cluster.put_item("item", b"value")
    cluster.kill_site(0)
    options = ["--connect", ",".join(cluster.addresses[:2]), "--key-file", cluster.key_file]
    assert run_command(NEAP, "get", "item", *options).stdout == b"value"


def test_write_that_reached_no_site_is_a_definite_failure(start_cluster):
    cluster = start_cluster(1)
    cluster.signal_site(0, signal.SIGSTOP)
    result = cluster.run_neap("put", "item", "-", "--timeout", 1, stdin=b"1", expected_exit_code=1)
    assert cluster.addresses[0] in result.stderr


def test_first_site_alone_acknowledges_no_write(start_cluster):
    cluster = start_cluster(1)
    assert cluster.get_status()["under_replicated_shard_count"] > 0
    result = cluster.run_neap("put", "item", "-", "--timeout", 3, stdin=b"1", expected_exit_code=None)
    assert result.returncode in (1, 4)
    assert "only one live site" in result.stderr
    cluster.start_sites(2)
    if result.returncode == 1:
        cluster.run_neap("get", "item", expected_exit_code=3)
    cluster.put_item("other", b"2")
    assert cluster.get_item("other") == b"2"


def test_last_live_site_acknowledges_no_write_and_names_the_missing_sites(start_cluster):
    cluster = start_cluster(3)
    cluster.put_item("item", b"old")
    cluster.kill_site(1)
    cluster.kill_site(2)
    result = cluster.run_neap("put", "item", "-", "--timeout", 3, stdin=b"new", expected_exit_code=None)
    assert result.returncode in (1, 4)
    status = cluster.get_status()
    assert not status["has_quorum"]
    assert status["under_replicated_shard_count"] > 0
    assert set(status["awaited_addresses"]) == set(cluster.addresses[1:])
    cluster.restart_stopped_sites()
    assert cluster.get_item("item") in ([b"old", b"new"] if result.returncode == 4 else [b"old"])


# These two assert only lower bounds on time, which no load on the machine can violate.
def test_link_rtt_delays_a_write(start_cluster):
    cluster = start_cluster(3, "--link-rtt-ms", 200)
    assert measure_duration_s(lambda: cluster.put_item("item", b"1")) >= 0.2


def test_link_mbit_limits_a_write(start_cluster):
    cluster = start_cluster(3, "--link-mbit", 16)
    value = random.Random(1).randbytes(4_000_000)
    assert measure_duration_s(lambda: cluster.put_item("item", value)) >= 1.9
    assert cluster.get_item("item") == value

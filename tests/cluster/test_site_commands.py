"""`neap init`, `site`, `status` and `cluster`."""

import fcntl
import json
import os
import shutil
import signal
import socket
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from commands import NEAP, finish_command, get_module_path, run_command, wait_until
from ports import reserve_address


def has_exited(pid):
    return os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None


def test_init_creates_a_private_key_and_never_overwrites(tmp_path):
    key_file = tmp_path / "key"
    run_command(NEAP, "init", "--data-dir", tmp_path / "data", "--key-file", key_file)
    assert stat.S_IMODE(key_file.stat().st_mode) == 0o600
    key = key_file.read_bytes()
    run_command(NEAP, "init", "--data-dir", tmp_path / "other", "--key-file", key_file, expected_exit_code=1)
    run_command(NEAP, "init", "--data-dir", tmp_path / "data", "--key-file", tmp_path / "new", expected_exit_code=1)
    assert key_file.read_bytes() == key
    assert sorted(path.name for path in tmp_path.iterdir()) == ["data", "key"]


def test_site_reads_its_config_and_restarts_with_the_same_command_line(cluster):
    with socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        port = reservation.getsockname()[1]
        address = f"localhost:{port}"
        config = cluster.directory / "site.toml"
        config.write_text(
            f"""
            listen = "127.0.0.1:{port}"
            advertise = "{address}"
            data_dir = "configured"
            key_file = "key"
            join = {json.dumps([address, *cluster.addresses])}
            workers = 2
            zone = "overridden"
            always_on = true
            link_rtt_ms = 0.5
            """
        )
        for _ in range(2):
            process = cluster.start_command(NEAP, "site", "--config", config, "--zone", "east")
            wait_until(lambda: address in cluster.get_active_addresses(), "the site has joined")
            [site] = [site for site in cluster.get_status()["sites"] if site["address"] == address]
            assert (site["worker_count"], site["zone"], site["is_always_on"]) == (2, "east", True)
            process.terminate()
            assert finish_command(process).stdout == b""
    assert (cluster.directory / "configured").is_dir()


def test_up_returns_a_replicated_cluster_and_passes_on_site_options(start_cluster):
    cluster = start_cluster(5, "--workers", 2, "--zone", "a\x1bb", "--always-on")
    status = cluster.get_status()
    assert status["under_replicated_shard_count"] == 0
    assert sorted(site["address"] for site in status["sites"]) == sorted(cluster.addresses)
    for site in status["sites"]:
        assert (site["state"], site["worker_count"], site["zone"], site["is_always_on"]) == (
            "active",
            2,
            "a\x1bb",
            True,
        )
    text = cluster.run_neap("status").stdout.decode()
    assert "\x1b" not in text
    for address, pid in zip(cluster.addresses, cluster.pids, strict=True):
        assert address in text
        with open(f"/proc/{pid}/cmdline") as command_line:
            assert f"--listen\0{address}\0" in command_line.read()
    assert stat.S_IMODE(cluster.key_file.stat().st_mode) == 0o600


@pytest.mark.parametrize("site_count", [2, 3, 8])
def test_down_and_up_keep_addresses_and_data(start_cluster, site_count):
    cluster = start_cluster(site_count)
    addresses = cluster.addresses
    cluster.put_item("item", b"value")
    run_command(NEAP, "cluster", "down", "--dir", cluster.directory)
    assert [cluster.wait_for_exit(index) for index in range(site_count)] == [0] * site_count
    cluster.restart_stopped_sites()
    assert cluster.addresses == addresses
    assert cluster.get_item("item") == b"value"
    assert {site["worker_count"] for site in cluster.get_status()["sites"]} == {1}


def test_up_on_a_running_cluster_changes_nothing(cluster, tmp_path):
    pids = cluster.pids
    up = [NEAP, "cluster", "up", "--dir", cluster.directory]
    assert json.loads(run_command(*up, "--json").stdout)["started_site_count"] == 0
    assert "--sites 3" in run_command(*up, "--sites", 3, expected_exit_code=2).stderr
    run_command(NEAP, "init", "--data-dir", tmp_path / "data", "--key-file", tmp_path / "other")
    assert "differs" in run_command(*up, "--key-file", tmp_path / "other", expected_exit_code=2).stderr
    assert cluster.pids == pids
    assert cluster.get_active_addresses() == set(cluster.addresses)


def test_concurrent_ups_make_separate_clusters_with_a_given_key(start_cluster, tmp_path):
    key_file = tmp_path / "key"
    run_command(NEAP, "init", "--data-dir", tmp_path / "data", "--key-file", key_file)
    with ThreadPoolExecutor() as executor:
        clusters = list(executor.map(lambda _: start_cluster(3, "--key-file", key_file), range(4)))
    assert len({cluster.get_status()["cluster_id"] for cluster in clusters}) == 4
    for cluster in clusters:
        assert cluster.key_file.read_bytes() == key_file.read_bytes()
        assert {site["address"] for site in cluster.get_status()["sites"]} == set(cluster.addresses)


def test_failed_up_names_the_cause_and_leaves_no_process(cluster):
    cluster.terminate_sites(0, 1, 2, 3)
    host, port = cluster.addresses[2].split(":")
    pids = cluster.pids
    with socket.create_server((host, int(port))):
        result = run_command(NEAP, "cluster", "up", "--dir", cluster.directory, expected_exit_code=1)
    assert cluster.addresses[2] in result.stderr
    assert "in use" in result.stderr
    assert cluster.pids == pids
    with (cluster.directory / "site-2" / "lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        result = run_command(NEAP, "cluster", "up", "--dir", cluster.directory, expected_exit_code=1)
    assert cluster.addresses[2] in result.stderr
    assert "in use" in result.stderr
    assert all(has_exited(pid) for pid in cluster.pids)
    cluster.restart_stopped_sites()


@pytest.mark.parametrize("method, expected_exit_code", [("timeout", 1), ("sigint", 130)])
def test_abandoned_up_stops_only_the_sites_that_it_started(start_cluster, method, expected_exit_code):
    cluster = start_cluster(1)
    cluster.signal_site(0, signal.SIGSTOP)
    timeout_s = 1 if method == "timeout" else 3600
    up = cluster.start_command(NEAP, "cluster", "up", "--dir", cluster.directory, "--sites", 3, "--timeout", timeout_s)
    if method == "sigint":
        wait_until(lambda: len(cluster.pids) == 3, "the sites have started")
        up.send_signal(signal.SIGINT)
    finish_command(up, expected_exit_code)
    assert [has_exited(pid) for pid in cluster.pids] == [False, True, True]


def test_down_never_signals_a_recycled_pid(start_cluster):
    stopped, running = start_cluster(2), start_cluster(1)
    stopped.terminate_sites(0, 1)
    unrelated_process = running.start_command("sleep", 3600)
    (stopped.directory / "pids").write_text(f"{running.pids[0]}\n{unrelated_process.pid}\n")
    result = run_command(NEAP, "cluster", "down", "--dir", stopped.directory, "--json")
    assert json.loads(result.stdout) == {"stopped_site_count": 0}
    assert unrelated_process.poll() is None
    assert running.get_active_addresses() == set(running.addresses)


def test_up_on_a_copy_of_a_running_cluster_starts_no_site(start_cluster, tmp_path):
    cluster = start_cluster(3)
    cluster.terminate_sites(0, 1, 2)
    copy = shutil.copytree(cluster.directory, tmp_path / "copy")
    cluster.restart_stopped_sites()
    pids = (copy / "pids").read_text()
    assert "in use" in run_command(NEAP, "cluster", "up", "--dir", copy, expected_exit_code=1).stderr
    assert (copy / "pids").read_text() == pids


def test_up_and_down_find_the_sites_of_a_renamed_directory_with_no_pids(start_cluster, tmp_path):
    cluster = start_cluster(2)
    pids = cluster.pids
    cluster.directory = cluster.directory.rename(tmp_path / "renamed")
    (cluster.directory / "pids").unlink()
    cluster.restart_stopped_sites()
    assert cluster.pids == pids
    (cluster.directory / "pids").unlink()
    run_command(NEAP, "cluster", "down", "--dir", cluster.directory)
    assert [cluster.wait_for_exit(index) for index in range(2)] == [0, 0]


def test_up_remembers_a_relative_token_file(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "token").write_text("0123456789abcdef" * 2)
    (tmp_path / "token").chmod(0o600)
    with monkeypatch.context() as context:
        context.chdir(tmp_path)
        cluster = start_cluster(1, "--http", reserve_address(), "--http-token-file", "token")
    cluster.terminate_sites(0)
    run_command(NEAP, "cluster", "up", "--dir", cluster.directory)
    run_command(NEAP, "cluster", "down", "--dir", cluster.directory)


def test_down_refuses_another_directory(tmp_path):
    for directory in (tmp_path, tmp_path / "missing"):
        assert str(directory) in run_command(NEAP, "cluster", "down", "--dir", directory, expected_exit_code=1).stderr


def test_site_that_inherits_an_ignored_sigchld_learns_how_a_worker_ended(start_cluster, tmp_path):
    cluster = start_cluster(2, "--workers", 0)
    command = cluster.make_site_command(reserve_address(), tmp_path / "data")
    cluster.start_command("env", "--ignore-signal=CHLD", *command, stderr=subprocess.DEVNULL)
    result = cluster.run_neap("run", get_module_path("scripted_actions"), "--", "abort", expected_exit_code=1)
    assert "crashed with SIGABRT" in result.stderr


def test_parameters_are_listed_and_checked():
    rows = [line.split() for line in run_command(NEAP, "parameters").stdout.decode().splitlines()]
    assert ["time_slice", "50ms", "1ms", "500ms"] in rows
    for assignment, message in (("time_slice=9h", "from 1ms to 500ms"), ("slice=1ms", "unknown parameter 'slice'")):
        assert message in run_command(NEAP, "site", "--set", assignment, expected_exit_code=2).stderr


@pytest.mark.parametrize("audit_fraction", [0, 0.5])
def test_parameter_reaches_the_sites_of_a_cluster(start_cluster, audit_fraction):
    cluster = start_cluster(2, "--set", f"time_slice=20ms,audit_fraction={audit_fraction}")
    cluster.run_neap("run", get_module_path("fibonacci"), "--", 20)
    assert any(cluster.get_counters("audited_task_count").values()) == (audit_fraction > 0)

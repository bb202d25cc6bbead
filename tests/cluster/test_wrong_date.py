"""Clusters in which the date of some sites is wrong."""

import os
import time

import pytest

from commands import NEAP, NEAP_FLOOD, get_module_path, run_command, wait_until
from test_flood import format_generated_terrain, write_scenario
from test_history import list_events
from test_schedule import CLOCK_SOURCE


def set_clock_error(directory, error_s):
    os.utime(directory / "neap", (time.time() + error_s,) * 2)


@pytest.fixture
def wrapper(tmp_path):
    """A `neap` whose clock is two days behind, until set_clock_error() changes that."""
    run_command("cc", "-shared", "-fPIC", "-x", "c", "-", "-o", tmp_path / "clock.so", stdin=CLOCK_SOURCE)
    wrapper = tmp_path / "neap"
    variables = f"LD_PRELOAD='{tmp_path}/clock.so' CLOCK_FILE='{wrapper}' STALL_FILE='{tmp_path}/absent'"
    wrapper.write_text(f"#!/bin/sh\nexec env {variables} '{NEAP}' \"$@\"\n")
    wrapper.chmod(0o700)
    set_clock_error(tmp_path, -2 * 86400)
    return wrapper


@pytest.fixture
def correct_site(start_cluster, wrapper):
    """A site with a correct clock, in a cluster whose catalog is on two sites with a wrong one."""
    site = start_cluster(1, join=start_cluster(2, "--always-on", "--workers", 0, program=wrapper))
    site.wait_until_replicated()
    return site


def run_failing_program(cluster):
    program_id = cluster.submit_program(get_module_path("scripted_actions"), "--", "throw", "error")
    cluster.run_neap("wait", program_id, expected_exit_code=1)
    return program_id


@pytest.mark.parametrize("error_s", [-2 * 86400, 2 * 86400])
def test_history_lists_a_failure_on_a_site_with_a_wrong_date(correct_site, tmp_path, error_s):
    set_clock_error(tmp_path, error_s)
    program_id = run_failing_program(correct_site)
    [unix_ms] = [event["unix_ms"] for event in list_events(correct_site) if event["program_id"] == program_id]
    assert abs(unix_ms / 1000 - time.time()) < 300


def test_history_lists_a_failure_after_the_date_is_corrected(correct_site, tmp_path):
    program_id = run_failing_program(correct_site)
    set_clock_error(tmp_path, 0)
    assert any(event["program_id"] == program_id for event in list_events(correct_site))


def test_fast_clock_moves_no_old_event_past_a_new_one(start_cluster, wrapper, tmp_path):
    def list_changes():
        return [event["kind"] for event in list_events(reader) if event["address"] == desktop.addresses[0]]

    set_clock_error(tmp_path, 50)
    servers = start_cluster(3, "--always-on", program=wrapper)
    servers.wait_until_replicated()
    reader, desktop = (start_cluster(1, join=servers) for _ in range(2))
    wait_until(lambda: list_changes() == ["site_joined"], "the join is listed")
    # To the servers, this is an hour after the join, with a clock that has always been this far ahead.
    set_clock_error(tmp_path, 3600)
    desktop.kill_site(0)
    wait_until(lambda: "site_failed" in list_changes(), "the crash is listed")
    assert list_changes()[:2] == ["site_joined", "site_failed"]


@pytest.mark.parametrize("return_error_s", [-8, 0])
def test_leave_of_a_site_with_a_slow_clock_keeps_its_crash(start_cluster, wrapper, tmp_path, return_error_s):
    set_clock_error(tmp_path, -8)
    servers = start_cluster(3, "--always-on")
    desktop = start_cluster(1, join=servers, program=wrapper)

    def list_changes():
        events = [event for event in list_events(servers) if event["address"] == desktop.addresses[0]]
        return {event["kind"]: event["unix_ms"] for event in events}

    time.sleep(8)
    desktop.kill_site(0)
    wait_until(lambda: "site_failed" in list_changes(), "the crash is listed")
    desktop.restart_stopped_sites()
    time.sleep(2)
    set_clock_error(tmp_path, -8)  # That clock stands still.
    desktop.terminate_sites(0)
    wait_until(lambda: "site_left" in list_changes(), "the leave is listed")
    expected = list_changes()
    set_clock_error(tmp_path, return_error_s)
    desktop.restart_stopped_sites()
    time.sleep(4)  # It reports the leave 2 s after its admission.
    assert list_changes().get("site_failed") == expected["site_failed"]
    assert return_error_s == 0 or list_changes()["site_left"] > expected["site_joined"] + 1000


def test_collect_accepts_a_new_forecast_from_a_site_with_a_wrong_date(correct_site, tmp_path):
    scenario = write_scenario(tmp_path, "river", terrain=format_generated_terrain(16, 16))
    correct_site.run_command(NEAP_FLOOD, "run", scenario, "--detach")
    correct_site.run_command(NEAP_FLOOD, "collect", "--output-dir", tmp_path / "out")

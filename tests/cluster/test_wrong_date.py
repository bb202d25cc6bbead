"""Clusters in which the date of some sites is wrong."""

import os
import time

import pytest

from commands import NEAP, NEAP_FLOOD, get_module_path, run_command
from known_bugs import mark_known_bug, verify_promise
from test_flood import format_generated_terrain, write_scenario
from test_history import list_events
from test_schedule import CLOCK_SOURCE


def set_clock_error(directory, error_s):
    os.utime(directory / "neap", (time.time() + error_s,) * 2)


@pytest.fixture
def correct_site(start_cluster, tmp_path):
    """A site with a correct clock, in a cluster whose catalog is on two sites that are two days behind."""
    run_command("cc", "-shared", "-fPIC", "-x", "c", "-", "-o", tmp_path / "clock.so", stdin=CLOCK_SOURCE)
    wrapper = tmp_path / "neap"
    variables = f"LD_PRELOAD='{tmp_path}/clock.so' CLOCK_FILE='{wrapper}' STALL_FILE='{tmp_path}/absent'"
    wrapper.write_text(f"#!/bin/sh\nexec env {variables} '{NEAP}' \"$@\"\n")
    wrapper.chmod(0o700)
    set_clock_error(tmp_path, -2 * 86400)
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


@mark_known_bug("corrected-clock-hides-earlier-events")
def test_history_lists_a_failure_after_the_date_is_corrected(correct_site, tmp_path):
    program_id = run_failing_program(correct_site)
    set_clock_error(tmp_path, 0)
    is_listed = any(event["program_id"] == program_id for event in list_events(correct_site))
    verify_promise(is_listed, "the history omits the failed program")


def test_collect_accepts_a_new_forecast_from_a_site_with_a_wrong_date(correct_site, tmp_path):
    scenario = write_scenario(tmp_path, "river", terrain=format_generated_terrain(16, 16))
    correct_site.run_command(NEAP_FLOOD, "run", scenario, "--detach")
    correct_site.run_command(NEAP_FLOOD, "collect", "--output-dir", tmp_path / "out")

"""Open bugs of running programs: retries, workers and the sites' clocks."""

import json
import os
import time

import pytest

from commands import NEAP, NEAP_FLOOD, get_module_path, run_command
from known_bugs import mark_known_bug, poll_condition, verify_promise
from test_flood import format_generated_terrain, write_scenario
from test_schedule import CLOCK_SOURCE

LARGE_TASK = (get_module_path("hashing_tasks"), "--", "phases", 1, 1, 1, 200)


@mark_known_bug("first-desktop-fails-waiting-programs")
def test_first_site_with_workers_does_not_fail_a_program(start_cluster):
    cluster = start_cluster(3, "--workers", 0)
    large_site = start_cluster(1, "--worker-memory", "1G", join=cluster)
    large_site.terminate_sites(0)
    program_id = cluster.submit_program(*LARGE_TASK)
    start_cluster(1, "--worker-memory", "128M", join=cluster)
    if not poll_condition(lambda: cluster.get_program(program_id)["state"] == "failed", 120):
        large_site.restart_stopped_sites()
    result = cluster.run_neap("result", program_id, expected_exit_code=None)
    verify_promise("on 1 sites" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


@pytest.fixture
def correct_site(start_cluster, tmp_path):
    """A site with a correct clock, in a cluster whose catalog is on two sites that are two days behind."""
    run_command("cc", "-shared", "-fPIC", "-x", "c", "-", "-o", tmp_path / "clock.so", stdin=CLOCK_SOURCE)
    wrapper = tmp_path / "neap"
    variables = f"LD_PRELOAD='{tmp_path}/clock.so' CLOCK_FILE='{wrapper}' STALL_FILE='{tmp_path}/absent'"
    wrapper.write_text(f"#!/bin/sh\nexec env {variables} '{NEAP}' \"$@\"\n")
    wrapper.chmod(0o700)
    os.utime(wrapper, (time.time() - 2 * 86400,) * 2)
    site = start_cluster(1, join=start_cluster(2, "--always-on", "--workers", 0, program=wrapper))
    site.wait_until_replicated()
    return site


@mark_known_bug("site-clock-hides-failed-programs")
def test_history_lists_a_failure_on_a_site_with_a_wrong_date(correct_site):
    program_id = correct_site.submit_program(get_module_path("scripted_actions"), "--", "throw", "error")
    correct_site.run_neap("wait", program_id, expected_exit_code=1)
    is_listed = poll_condition(lambda: program_id in json.dumps(correct_site.run_json("history")), 3)
    verify_promise(is_listed, "the history omits the failed program")


def test_collect_accepts_a_new_forecast_from_a_site_with_a_wrong_date(correct_site, tmp_path):
    scenario = write_scenario(tmp_path, "river", terrain=format_generated_terrain(16, 16))
    correct_site.run_command(NEAP_FLOOD, "run", scenario, "--detach")
    correct_site.run_command(NEAP_FLOOD, "collect", "--output-dir", tmp_path / "out")

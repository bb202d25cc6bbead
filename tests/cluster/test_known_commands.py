"""Open bugs of the command line, the HTTP service and the schedule."""

import os
import time

import pytest

from commands import NEAP, get_module_path, run_command, start_command, wait_until
from known_bugs import mark_known_bug, poll_condition, verify_promise
from ports import reserve_address
from test_dashboard import send_request
from test_schedule import office  # noqa: F401


@mark_known_bug("wrong-exit-codes")
def test_absent_configuration_file_is_a_usage_error(tmp_path):
    result = run_command(NEAP, "site", "--config", tmp_path / "absent.toml", expected_exit_code=None)
    assert "absent.toml" in result.stderr
    verify_promise(result.returncode == 2, f"the exit code is {result.returncode}, expected 2")


@mark_known_bug("name-plus-plus")
def test_two_plus_signs_are_an_item_name(start_cluster):
    cluster = start_cluster(2)
    cluster.run_neap("put", "--", "++", "-", stdin=b"value")
    result = cluster.run_neap("get", "++", expected_exit_code=None)
    verify_promise(result.stdout == b"value", result.stderr)


@mark_known_bug("bearer-token-percent-decoded")
def test_bearer_token_may_contain_a_percent_escape(start_cluster, tmp_path):
    address, token = reserve_address(), "0123456789%41abcdef"
    (tmp_path / "token").write_text(token)
    start_cluster(1, "--http", address, "--http-token-file", tmp_path / "token")
    status = send_request(address, "/", Authorization=f"Bearer {token}").status
    verify_promise(status == 200, f"the HTTP status is {status}")


@mark_known_bug("in-process-ignores-timeout")
def test_timeout_ends_an_endless_task_in_process():
    options = ["--local", "--in-process", "--timeout", 10]
    with start_command(NEAP, "run", *options, get_module_path("scripted_actions"), "--", "loop") as process:
        has_exited = poll_condition(lambda: process.poll() is not None, 15)
        process.kill()
    verify_promise(has_exited, "the command runs 5 s after its --timeout")
    assert process.returncode == 4


@mark_known_bug("key-file-of-other-user-accepted")
def test_site_refuses_the_key_file_of_another_user(start_cluster, tmp_path):
    cluster = start_cluster(2)
    key_file, address = tmp_path / "foreign-key", reserve_address()
    key_file.touch(0o600)
    key_file.write_bytes(cluster.key_file.read_bytes())
    try:
        os.chown(key_file, 1, -1)
    except OSError as error:
        pytest.skip(f"chown to uid 1 failed: {error}")
    command = cluster.make_site_command(address, tmp_path / "data")
    command[command.index(cluster.key_file)] = key_file
    site = cluster.start_command(*command)
    wait_until(lambda: site.poll() is not None or address in cluster.get_active_addresses(), "the site exits or joins")
    verify_promise(site.poll() is not None, "a site of uid 0 joined with a key file of uid 1")


@mark_known_bug("clock-correction-ends-pause")
def test_pause_outlasts_a_clock_that_was_behind(start_cluster, office):  # noqa: F811
    cluster = start_cluster(3)
    office.write_config(cluster.addresses, cluster.key_file)
    desktop = office.desktops[0]
    office.set_clock("2027-01-05 19:00")
    desktop.start_site()
    office.wait_for_workers([1])
    assert "2027-01-06 18:00" in desktop.send_request("pause")
    office.wait_for_workers([])
    desktop.stop_site()
    desktop.log_path.unlink()
    office.set_clock("2026-12-01 12:00")
    desktop.start_site()
    wait_until(desktop.list_messages, "the site logs")
    time.sleep(5)  # The supervisor reads the clock every second.
    office.set_clock("2027-01-05 19:10")
    has_joined = poll_condition(lambda: desktop.address in cluster.get_active_addresses(), 60)
    verify_promise(not has_joined, "the paused site joined before its next period")


@mark_known_bug("schedule-misreads-local-time")
def test_schedule_follows_a_posix_time_zone_rule(start_cluster, office):  # noqa: F811
    cluster = start_cluster(2)
    office.write_config(cluster.addresses, cluster.key_file)
    office.set_clock("2027-01-05 18:30")
    desktop = office.desktops[0]
    desktop.start_site(time_zone="CET-1CEST,M3.5.0,M10.5.0/3")
    messages = wait_until(desktop.list_messages, "the site logs")
    verify_promise("runs no frames" not in messages[0], f"at 18:30 local time, the site logged {messages}")

"""Names, ids, tokens and files that a parser could misread or must refuse."""

import json
import os

import pytest

from commands import NEAP, NEAP_FLOOD, finish_command, get_module_path, run_command, start_command
from ports import reserve_address
from test_dashboard import send_request
from test_flood_inputs import write_river_scenario


def test_two_plus_signs_are_an_item_name(start_cluster):
    cluster = start_cluster(2)
    cluster.run_neap("put", "++", "-", stdin=b"value")
    assert cluster.run_neap("get", "++").stdout == cluster.run_neap("get", "--", "++").stdout == b"value"
    assert [item["name"] for item in cluster.run_json("list")["items"]] == ["++"]


def test_second_removal_of_a_program_exits_3(start_cluster):
    cluster = start_cluster(2)
    program_id = cluster.submit_program(get_module_path("fibonacci"), "--", 1)
    cluster.run_neap("wait", program_id)
    cluster.run_neap("remove", program_id)
    cluster.run_neap("remove", program_id, expected_exit_code=3)


def test_recover_fails_if_it_cannot_print_its_plan(start_cluster):
    cluster = start_cluster(2)
    options = ["--connect", cluster.addresses[0], "--key-file", cluster.key_file]
    with open("/dev/full", "wb") as full_device:
        result = finish_command(start_command(NEAP, "recover", *options, stdout=full_device), 1)
    assert "cannot write to stdout" in result.stderr


@pytest.mark.parametrize(
    "token, other_token", [("0123456789%41abcdef", "0123456789Aabcdef"), ("x" * 16 + " y", "x" * 16)]
)
def test_bearer_token_is_compared_verbatim(start_cluster, tmp_path, token, other_token):
    address = reserve_address()
    (tmp_path / "token").write_text(token + "\n")
    start_cluster(1, "--http", address, "--http-token-file", tmp_path / "token")
    assert send_request(address, "/", Authorization=f"Bearer {token}").status == 200
    assert send_request(address, "/", Authorization=f"Bearer {other_token}").status == 401


def test_site_refuses_the_key_file_of_another_user(tmp_path):
    key_file, data_directory = tmp_path / "key", tmp_path / "data"
    run_command(NEAP, "init", "--data-dir", data_directory, "--key-file", key_file)
    try:
        os.chown(key_file, 1, -1)
    except OSError as error:
        pytest.skip(f"chown to uid 1 failed: {error}")
    options = ["--listen", reserve_address(), "--data-dir", data_directory, "--key-file", key_file, "--workers", 0]
    assert "belongs to uid 1" in run_command(NEAP, "site", *options, expected_exit_code=1, timeout_s=30).stderr


@pytest.mark.parametrize(
    "rule, local_time, utc_time",
    [
        ("CET-1CEST,M3.5.0,M10.5.0/3", "2037-01-05T18:00", "2037-01-05T17:00"),
        ("CET-1CEST,M3.5.0,M10.5.0/3", "2037-07-05T18:00", "2037-07-05T16:00"),
        ("AEST-10AEDT,M10.1.0,M4.1.0/3", "2037-01-05T18:00", "2037-01-05T07:00"),
        ("XST5XDT", "2037-07-05T18:00", "2037-07-05T22:00"),
        ("<+0530>-5:30", "2037-07-05T18:00", "2037-07-05T12:30"),
    ],
)
def test_deadline_follows_a_posix_time_zone_rule(rule, local_time, utc_time):
    def get_deadline(time_zone, time):
        command = [NEAP, "run", "--local", "--json", "--deadline", time, get_module_path("fibonacci"), "--", 1]
        return json.loads(run_command(*command, environment={"TZ": time_zone}).stdout)["deadline_unix_ms"]

    assert get_deadline(rule, local_time) == get_deadline("UTC", utc_time)


def test_forecast_deadline_follows_a_posix_time_zone_rule(start_cluster, tmp_path):
    cluster = start_cluster(2, "--workers", 0)
    options = ["--connect", cluster.addresses[0], "--key-file", cluster.key_file, "--deadline", "2001-09-09T03:46:40"]
    command = [NEAP_FLOOD, "run", write_river_scenario(tmp_path, 1), "--detach", *options]
    run_command(*command, environment={"TZ": "CET-1CEST,M3.5.0,M10.5.0/3"})
    assert [program["deadline_unix_ms"] for program in cluster.run_json("programs")["programs"]] == [10**12]

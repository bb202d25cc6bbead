"""Help, usage errors and failures that need no cluster."""

import json
import re

import pytest

from commands import NEAP, run_command

COMMANDS = "init site cluster status leave run submit wait result cancel remove explain programs put get delete list"


@pytest.mark.parametrize("command", COMMANDS.split())
def test_help_goes_to_stdout(command):
    result = run_command(NEAP, command, "--help")
    assert f"neap {command}".encode() in result.stdout
    assert result.stderr == ""


def test_version():
    assert re.fullmatch(rb"neap \d+\.\d+\.\d+\n", run_command(NEAP, "--version").stdout)


@pytest.mark.parametrize(
    "arguments, expected_message",
    [
        ("", "command"),
        ("statsu", "statsu"),
        ("put name", "FILE"),
        ("get name extra", "extra"),
        ("status --timeout -1", "--timeout"),
        ("status --timeout nan", "--timeout"),
        ("status --timeout 5x", "--timeout"),
        ("run module.so --deadline soon", "--deadline"),
        ("run module.so --input no-separator", "KEY=FILE"),
        ("run module.so --input key=missing-file", "missing-file"),
        ("run module.so --workers 2", "--local"),
        ("site --data-dir data --key-file key", "--listen"),
        ("site --workers -1", "--workers"),
        ("cluster up --dir cluster --sites 0", "--sites"),
        ("cluster up --dir cluster", "--sites"),
        ("site --config absent.toml", "absent.toml"),
        ("site --listen no-port --data-dir data --key-file key", "no-port"),
        ("site --advertise no-port", "no-port"),
        ("site --join host:1,no-port", "no-port"),
        ("site --http no-port", "no-port"),
        ("site --listen 127.0.0.1:1 --data-dir data --key-file key --http 0.0.0.0:1", "--http-token-file"),
        ("get item --connect no-port", "no-port"),
        ("wait not-an-id", "not-an-id"),
        ("get name ++", "++"),
    ],
)
def test_usage_error_exits_2(arguments, expected_message, tmp_path):
    result = run_command(NEAP, *arguments.split(), expected_exit_code=2, cwd=tmp_path)
    assert result.stdout == b""
    assert expected_message in result.stderr


def test_json_failure_is_one_object():
    assert "NAME" in json.loads(run_command(NEAP, "get", "--json", expected_exit_code=2).stdout)["error"]


def test_missing_address_names_the_variable():
    assert "NEAP_CONNECT" in run_command(NEAP, "status", expected_exit_code=1).stderr


@pytest.mark.parametrize(
    "content, expected_message",
    [
        ("wokers = 2", "wokers"),
        ("workers = 'many'", "many"),
        ("workers = -1", "-1"),
        ("\nworkers = ", "site.toml:2"),
        ("[site]\nworkers = 2", "site.toml:1"),
    ],
)
def test_bad_config_names_the_file_and_the_mistake(content, expected_message, tmp_path):
    config = tmp_path / "site.toml"
    config.write_text(content)
    result = run_command(NEAP, "site", "--config", config, expected_exit_code=2)
    assert str(config) in result.stderr
    assert expected_message in result.stderr

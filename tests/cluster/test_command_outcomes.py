"""A command's exit code tells what it has changed, whatever happens to its signals, streams and descriptors."""

import os
import re
import signal

import pytest

from commands import NEAP, finish_command, get_module_path, wait_until

NAMED_ITEM_MODULE = get_module_path("named_item_programs")


def list_program_states(cluster):
    return [program["state"] for program in cluster.run_json("programs")["programs"]]


def test_interrupt_during_the_upload_starts_no_program(cluster):
    arguments = ("--durable", "--input", "data=/dev/stdin", NAMED_ITEM_MODULE, "--", "store", "written")
    command = cluster.start_command(NEAP, "run", *arguments)
    command.stdin.write(bytes(1 << 20))  # More than a pipe holds, so the upload has begun when this returns.
    command.stdin.flush()
    assert list_program_states(cluster) == []
    command.send_signal(signal.SIGINT)
    wait_until(lambda: b"stopping" in command.stderr.readline(), "the signal is handled")
    assert "not started" in finish_command(command, expected_exit_code=130, stdin=b"first half").stderr
    assert list_program_states(cluster) == []
    cluster.run_neap("get", "written", expected_exit_code=3)


def test_interrupt_cancels_the_program_although_stderr_is_a_broken_pipe(cluster):
    command = cluster.start_command(NEAP, "run", NAMED_ITEM_MODULE, "--", "await", "absent")
    wait_until(lambda: list_program_states(cluster) == ["running"], "the program runs")
    command.stderr.close()
    command.send_signal(signal.SIGINT)
    assert command.wait(120) == 130
    assert list_program_states(cluster) == ["cancelled"]


def test_unwritable_stdout_does_not_deny_an_applied_change(cluster):
    with open("/dev/full", "wb") as full_device:
        for command in ("submit", "run"):
            result = cluster.run_neap(
                command, get_module_path("fibonacci"), "--", 10, stdout=full_device, expected_exit_code=4
            )
            program_id = re.search("[0-9a-f]{32}", result.stderr)[0]
            assert cluster.run_neap("result", program_id).stdout == b"55\n"
        cluster.run_neap("remove", "--json", program_id, stdout=full_device, expected_exit_code=4)
        cluster.run_neap("put", "--json", "item", "-", stdin=b"value", stdout=full_device, expected_exit_code=4)
        assert cluster.get_item("item") == b"value"
        cluster.run_neap("delete", "--json", "item", stdout=full_device, expected_exit_code=4)


@pytest.mark.parametrize("arguments, error", [("put item - <&-", "cannot read"), ("get item >&-", "cannot write")])
def test_closed_standard_stream_is_an_error(cluster, arguments, error):
    cluster.put_item("item", b"12345678")
    for _ in range(20):
        result = cluster.run_command("sh", "-c", f'exec "$0" {arguments}', NEAP, expected_exit_code=1, timeout_s=60)
        assert error in result.stderr
    assert cluster.get_item("item") == b"12345678"


def test_chunked_value_never_bypasses_its_temporary_file(cluster):
    cluster.put_item("item", bytes((64 << 20) + 1))
    # With this umask, the file is created but cannot be opened again. Root must give up overriding that.
    prefix = ["setpriv", "--bounding-set=-dac_override"] * (os.geteuid() == 0)
    result = cluster.run_command(*prefix, NEAP, "get", "item", umask=0o777, expected_exit_code=1)
    assert "temporary file" in result.stderr and result.stdout == b""

"""`neap run`, and the commands for detached programs."""

import random
import signal

import pytest

from commands import NEAP, finish_command, get_module_path, run_command, wait_until
from continuous_load import ContinuousLoad

ACTIONS = get_module_path("scripted_actions")
FIBONACCI = get_module_path("fibonacci")


@pytest.mark.parametrize(
    "example, arguments, expected_text",
    [
        ("fibonacci", [22], b"17711\n"),
        ("stencil", [16, 20000, 200], b"tile 15: "),
        ("histogram", [200, 100000], b"samples: 20000000\n"),
    ],
)
def test_example_output_equals_local(cluster, example, arguments, expected_text):
    module = get_module_path(example)
    expected = run_command(NEAP, "run", module, "--local", "--", *arguments).stdout
    assert expected_text in expected
    result = cluster.run_neap("run", module, "--", *arguments)
    assert (result.stdout, result.stderr) == (expected, "")
    assert cluster.run_neap("run", module, "--durable", "--", *arguments).stdout == expected


def test_arguments_reach_the_program_unchanged():
    arguments = [b"--json", b"--", b"", b"[1,2]", b"two words", b"status", b"\xff"]
    result = run_command(NEAP, "run", "--local", "--workers", 1, ACTIONS, "--", "echo", *arguments)
    assert result.stdout.splitlines() == arguments


def test_inputs_travel_with_the_submission(cluster, tmp_path):
    inputs = {"first": random.Random(1).randbytes(3_000_000), "second": b"text"}
    options = []
    for key, value in inputs.items():
        (tmp_path / key).write_bytes(value)
        options += ["--input", f"{key}={tmp_path / key}"]
    assert cluster.run_neap("run", *options, ACTIONS, "--", "input", *inputs).stdout == b"".join(inputs.values())


def test_oversized_input_is_refused_and_leaves_no_program(cluster, tmp_path):
    (tmp_path / "input").write_bytes(bytes(64 * 2**20 + 1))
    result = cluster.run_neap("submit", FIBONACCI, "--input", f"key={tmp_path / 'input'}", expected_exit_code=1)
    assert str(64 * 2**20) in result.stderr
    assert cluster.run_json("programs") == {"programs": []}


def test_detached_program_life_cycle(cluster):
    options = ["--name", "night\x1b[2J", "--deadline", "2100-01-01T00:00:00Z"]
    program_id = cluster.run_neap("submit", ACTIONS, *options, "--", "await", "gauge").stdout.decode().strip()
    program = cluster.get_program(program_id)
    assert (program["name"], program["state"]) == ("night\x1b[2J", "running")
    assert program["deadline_unix_ms"] == 4102444800000
    assert rb"night\x1b[2J" in cluster.run_neap("programs").stdout
    wait_until(lambda: b"print_item" in cluster.run_neap("explain", program_id).stdout, "explain names the microthread")
    assert any("print_item" in line for line in cluster.run_json("explain", program_id)["lines"])
    cluster.run_neap("wait", program_id, "--timeout", 1, expected_exit_code=4)
    cluster.run_neap("remove", program_id, expected_exit_code=1)

    cluster.put_item("gauge", b"1.25")
    assert cluster.run_neap("wait", program_id).stdout == b""
    assert cluster.run_json("wait", program_id)["state"] == "succeeded"
    assert "succeeded" in cluster.run_neap("cancel", program_id, expected_exit_code=1).stderr
    for address in cluster.addresses:
        assert cluster.run_neap("result", program_id, "--connect", address).stdout == b"1.25"

    cluster.run_neap("remove", program_id)
    assert cluster.run_json("programs") == {"programs": []}
    for command in ("wait", "result", "cancel", "explain"):
        cluster.run_neap(command, program_id, expected_exit_code=3)


def test_only_a_durable_program_writes_named_items(cluster):
    assert "durable" in cluster.run_neap("run", ACTIONS, "--", "store", "level", "1", expected_exit_code=1).stderr
    cluster.run_neap("get", "level", expected_exit_code=3)
    cluster.run_neap("run", ACTIONS, "--durable", "--", "store", "level", "2")
    assert cluster.get_item("level") == b"2"


@pytest.mark.parametrize("method, expected_exit_code", [("cancel", 1), ("sigint", 130)])
def test_cancellation_stops_an_endless_task(cluster, method, expected_exit_code):
    client = cluster.start_command(NEAP, "run", ACTIONS, "--", "loop")
    wait_until(lambda: any(cluster.get_counters("running_task_count").values()), "the task runs")
    [program] = cluster.run_json("programs")["programs"]
    if method == "cancel":
        cluster.run_neap("cancel", program["id"])
    else:
        client.send_signal(signal.SIGINT)
    assert "cancelled" in finish_command(client, expected_exit_code).stderr
    assert cluster.run_json("result", program["id"], expected_exit_code=1)["state"] == "cancelled"
    wait_until(lambda: not any(cluster.get_counters("running_task_count").values()), "the task has stopped")


def test_faulty_modules_fail_only_their_own_programs(cluster, tmp_path):
    load = ContinuousLoad(cluster)
    for arguments, expected_texts in [
        (["crash"], ["dereference_null"]),
        (["throw", "bad\x1b[0m"], ["throw_exception", r"bad\x1b[0m"]),
        (["open", tmp_path / "forbidden"], ["create_file", "system call"]),
        (["deadlock"], ["receive_token", "deadlock"]),
    ]:
        result = cluster.run_neap("run", ACTIONS, "--", *arguments, expected_exit_code=1)
        assert result.stdout == b""
        for text in expected_texts:
            assert text in result.stderr
    assert not (tmp_path / "forbidden").exists()
    load.finish_and_verify()


def test_exit_of_one_thread_fails_the_program():
    result = run_command(NEAP, "run", "--local", "--workers", 2, ACTIONS, "--", "exit_thread", expected_exit_code=1)
    assert "forbidden system call 'exit'" in result.stderr


def test_invalid_module_is_refused(cluster, tmp_path):
    (tmp_path / "text.so").write_text("not a shared object")
    (tmp_path / "truncated.so").write_bytes(FIBONACCI.read_bytes()[:5000])
    for name in ("missing.so", "text.so", "truncated.so"):
        assert "module" in cluster.run_neap("run", name, cwd=tmp_path, expected_exit_code=1).stderr
    assert cluster.run_neap("run", FIBONACCI, "--", 10).stdout == b"55\n"

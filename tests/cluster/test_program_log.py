"""The log that microthreads write with Context::log."""

import functools

import pytest

from commands import NEAP, get_module_path, run_command

MODULE = get_module_path("logging_tasks")
LAST_LINE = r"[finish_program] last\x1bline"


@pytest.fixture(params=["local", "cluster"])
def run_module(request, start_cluster):
    if request.param == "local":
        return functools.partial(run_command, NEAP, "run", MODULE, "--local", "--workers", 2, "--")
    return functools.partial(start_cluster(3).run_neap, "run", MODULE, "--")


def test_each_line_goes_to_stderr_once(run_module):
    result = run_module(50, 0, 0)
    assert result.stdout == b"output\n"
    expected_lines = [f"[log_index] index {index}" for index in range(50)] + [LAST_LINE]
    assert sorted(result.stderr.splitlines()) == sorted(expected_lines)


def test_lines_of_failed_task_precede_its_error(run_module):
    *_, last_line, error = run_module(5, 0, 1, expected_exit_code=1).stderr.splitlines()
    assert last_line == LAST_LINE
    assert "requested failure" in error


def test_log_of_ended_program_is_bounded(start_cluster):
    cluster = start_cluster(3)
    program_id = cluster.submit_program(MODULE, "--", 5000, 2000, 0)
    cluster.run_neap("wait", program_id)
    notice, *lines = cluster.run_neap("result", program_id).stderr.splitlines()
    assert notice == "neap: 4801 log lines were dropped"
    assert len(lines) == 200
    assert max(map(len, lines)) == 500

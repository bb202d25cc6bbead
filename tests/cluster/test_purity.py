"""A task's effects depend only on its inputs: global variables, uninitialized memory, the sandbox and padding."""

import pytest

from test_race_check import run_local

STATE_CASES = [
    "global",
    "thread_local",
    "large_array",
    "heap_of_global",
    "restored_by_task",
    "static_vector",
    "thread_local_vector",
    "growing_string",
    "static_from_argument",
    "suspending_initializer",
    "constants",
    "static_number",
]


@pytest.mark.parametrize("suspends", [0, 1])
@pytest.mark.parametrize("case", STATE_CASES)
def test_no_task_sees_the_variables_of_another(case, suspends):
    assert run_local("global_state", [case, 3000, suspends], "--workers", 2).stdout == b"3000"


@pytest.mark.parametrize("suspends", [0, 1])
@pytest.mark.parametrize("case", ["slow_table", "slow_table_once", "changed_slow_table"])
def test_every_task_runs_the_slow_initializers_that_it_uses(case, suspends):
    result = run_local("global_state", [case, 300, suspends], "--workers", 1)
    assert result.stdout == b"300"
    assert result.stderr.count("computing a table") >= 300


def test_slow_initializer_that_depends_on_the_task_is_never_kept():
    assert run_local("global_state", ["slow_table_from_argument", 100], "--workers", 1).stdout == b"100"


@pytest.mark.parametrize("suspends", [0, 1])
def test_worker_that_leaks_memory_is_replaced(suspends):
    result = run_local("global_state", ["leaking_cache", 1000, suspends], "--workers", 1)
    assert result.stdout == b"1000"
    assert result.stderr.count("loading the module") > 10


@pytest.mark.parametrize("case", ["constants", "slow_table", "global", "static_from_argument"])
def test_check_accepts_variables_that_carry_no_state(case):
    assert run_local("global_state", [case, 20, 1], "--workers", 2, "--check").stdout == b"20"


@pytest.mark.parametrize(
    "module, case",
    [("hidden_inputs", case) for case in ("heap", "grown_heap", "stack", "deep_stack")]
    + [("hidden_inputs", case) for case in ("heap_address", "stack_address", "code_address", "address_order")],
)
def test_check_finds_a_token_that_depends_on_more_than_the_inputs(module, case):
    error = run_local(module, [case, 2], "--workers", 1, "--check", expected_exit_code=1).stderr
    assert "run_case" in error and "two runs with the same inputs differ in the tokens that it sends" in error


def test_check_names_the_first_uninitialized_byte_of_an_item():
    error = run_local("hidden_inputs", ["item", 1], "--check", expected_exit_code=1).stderr
    assert "'write_all_but_last': two runs with the same inputs differ in byte 792 of" in error


@pytest.mark.parametrize(
    "case, expected", [("system_information", "0"), ("process_id", "4"), ("cache_size", "0"), ("auxiliary_random", "0")]
)
def test_properties_of_the_process_and_the_machine_are_constants(case, expected):
    assert run_local("hidden_inputs", [case, 1]).stdout.decode() == expected


def test_wait_with_an_absolute_timeout_is_forbidden():
    error = run_local("hidden_inputs", ["absolute_timeout", 1], expected_exit_code=1).stderr
    assert "forbidden system call 'futex'" in error


@pytest.mark.parametrize("options", [[], ["--check"]])
def test_padding_of_written_elements_is_zero(options):
    assert run_local("padded_elements", [], *options).stdout == b"10000:0 " * 9

"""Each call gives the result that it would give in a new worker."""

import re

import pytest

from commands import get_module_path
from test_race_check import run_local


@pytest.mark.parametrize(
    "case, task_count, suspends, worker_count",
    [
        ("initializer_with_side_effect", 300, 0, 1),
        ("call_once_with_local_variable", 300, 0, 1),
        ("initializer_from_argument", 300, 0, 1),
        ("library_state", 3000, 1, 1),
        ("sparse_pages", 2, 0, 1),
        ("sparse_pages", 1, 1, 1),
        ("shared_pages", 1, 0, 3),
        ("noexcept_read", 20000, 1, 2),
        ("noexcept_read_in_initializer", 20000, 1, 2),
        ("write_through_read", 1, 0, 1),
        ("write_through_read", 1, 1, 1),
    ],
)
def test_call_is_independent_of_other_calls(case, task_count, suspends, worker_count):
    result = run_local("worker_reuse", [case, task_count, suspends], "--workers", worker_count)
    assert result.stdout.decode() == str(task_count)
    assert "terminate called" not in result.stderr


def test_suspended_tasks_that_exceed_the_memory_cap_together_succeed(start_cluster):
    cluster = start_cluster(2, "--workers", 0)
    start_cluster(1, "--worker-memory", "128M", join=cluster)
    assert cluster.run_neap("run", get_module_path("worker_reuse"), "--", "scratch_memory", 16).stdout == b"16"


@pytest.mark.parametrize(
    "case, suspends",
    [
        ("stream_settings", 0),
        ("stream_settings", 1),
        ("static_table", 0),
        ("dead_facet", 0),
        ("stream_word", 0),
        ("stream_word", 1),
        ("wide_table", 0),
        ("word_table", 0),
    ],
)
def test_standard_streams_carry_no_state(case, suspends):
    assert run_local("library_state", [case, 300, suspends], "--workers", 1).stdout == b"300"


@pytest.mark.parametrize("suspends", [0, 1])
def test_memory_that_an_initializer_maps_carries_no_state(suspends):
    assert run_local("library_state", ["mapped_memory", 300, suspends], "--workers", 1).stdout == b"300"


def test_empty_optional_beside_an_array_is_zeroed():
    assert run_local("library_state", ["empty_optional", 20], "--workers", 1).stdout == b"20"


def test_releasing_a_reserved_arena_commits_no_memory(start_cluster):
    cluster = start_cluster(2, "--workers", 1, "--worker-memory", "128M")
    assert cluster.run_neap("run", get_module_path("library_state"), "--", "arena", 8).stdout == b"8"


def test_mapping_of_a_static_local_is_reused():
    result = run_local("library_state", ["mapped_static_local", 300], "--workers", 1)
    assert result.stdout == b"300"
    # Leaked tables would have at least 64 addresses before their worker is replaced.
    assert 1 <= len(set(re.findall(r"table at (\w+)", result.stderr))) < 32


def test_mapping_of_a_static_local_outlasts_a_suspension():
    assert run_local("library_state", ["mapped_static_local", 20, 1], "--workers", 1).stdout == b"20"


def test_worker_that_leaks_mappings_is_replaced():
    result = run_local("library_state", ["leaked_mapping", 300], "--workers", 1)
    assert result.stdout == b"300"
    assert result.stderr.count("loading the module") >= 4


@pytest.mark.parametrize("case, suspends", [("dates", 0), ("dates", 1), ("perror", 0)])
def test_library_function_needs_no_forbidden_system_call(case, suspends):
    assert run_local("library_state", [case, 300, suspends], "--workers", 1).stdout == b"300"


def test_initializer_of_a_static_local_can_unmap_and_reserve_memory(start_cluster):
    cluster = start_cluster(2, "--workers", 1, "--worker-memory", "128M")
    assert cluster.run_neap("run", get_module_path("library_state"), "--", "scratch_mappings", 2).stdout == b"2"


def test_global_reference_to_the_result_of_gmtime_keeps_its_value():
    assert run_local("library_state", ["global_date", 20], "--workers", 1).stdout == b"20"

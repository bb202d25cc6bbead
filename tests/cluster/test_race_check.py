"""`neap run --local --check`."""

import itertools
import re

import pytest

from commands import NEAP, get_module_path, run_command

ACCESS_TYPES = ["read", "write", "commutative", "sum", "max", "range0", "range1"]
METHODS = ["update", "declared", "joined", "undeclared", "migrate", "accumulate", "write_range", "mixed"]


def run_local(module, arguments, *options, **run_options):
    command = [NEAP, "run", get_module_path(module), "--local", *options, "--", *arguments]
    return run_command(*command, **run_options)


def is_conflict(first, second):
    if first == second:
        return first in ("write", "range0", "range1")
    return not ("range1" in (first, second) and {first, second} & {"sum", "max", "range0"})


@pytest.mark.parametrize("first, second", itertools.product(ACCESS_TYPES, repeat=2))
def test_check_finds_the_races_that_the_depth_rule_allows(first, second):
    options = ["--workers", 1, "--durable"]
    run_local("latent_races", [first, second, "nothing"], *options)
    for order in ("token", "await"):
        run_local("latent_races", [first, second, order], *options, "--check")
    result = run_local("latent_races", [first, second, "nothing"], *options, "--check", expected_exit_code=None)
    assert result.returncode == int(is_conflict(first, second)), result.stderr
    if is_conflict(first, second):
        pattern = r"data race on item [0-9a-f]{8}: .*access_first \(depth 2\) and .*access_second \(depth 53\)"
        assert re.search(pattern, result.stderr)


@pytest.mark.parametrize(
    "module, arguments",
    [(example, []) for example in ("fibonacci", "stencil", "histogram", "shuffle", "pipeline")]
    + [("wavefront", [16, 50])]
    + [("random_program", [seed, 20, 30]) for seed in range(30)]
    + [("contended_writers", [method, 64, 20, 2, 100]) for method in METHODS],
)
def test_race_free_program_passes(module, arguments):
    expected = run_local(module, arguments, "--workers", 3).stdout
    assert run_local(module, arguments, "--workers", 3, "--check").stdout == expected


def test_check_requires_local():
    assert "--local" in run_command(NEAP, "run", get_module_path("fibonacci"), "--check", expected_exit_code=2).stderr

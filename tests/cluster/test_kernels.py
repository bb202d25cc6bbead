"""Modules with C and Fortran sources, in the sandbox."""

import math

import pytest

from commands import NEAP, get_module_path, run_command


def compute_peak_runoff(capacity_mm):
    soil_mm, storages_mm, peak_mm = 0.0, [0.0] * 3, 0.0
    for day in range(3650):
        rain_mm = day % 37 if day % 5 == 0 else 0
        flow_mm = rain_mm * min(1, soil_mm / capacity_mm) ** 1.5
        soil_mm = (soil_mm + rain_mm - flow_mm) * math.exp(-2 / capacity_mm)
        for index, storage_mm in enumerate(storages_mm):
            flow_mm, storages_mm[index] = 0.4 * (storage_mm + flow_mm), 0.6 * (storage_mm + flow_mm)
        peak_mm = max(peak_mm, flow_mm)
    return peak_mm


def test_fortran_example_equals_its_local_run_and_a_plain_loop(cluster):
    arguments = [get_module_path("runoff"), "--", 40, 10]
    output = cluster.run_neap("run", *arguments).stdout
    assert output == run_command(NEAP, "run", "--local", "--check", *arguments).stdout
    peaks_mm = dict(map(float, line.split()) for line in output.splitlines())
    assert peaks_mm == pytest.approx({capacity: compute_peak_runoff(capacity) for capacity in range(10, 50)}, rel=1e-12)


def test_module_variables_and_common_blocks_carry_no_state():
    output = run_command(NEAP, "run", "--local", "--check", "--workers", 1, get_module_path("sdk_kernels")).stdout
    assert output.endswith(b"\n 11 11")


@pytest.mark.parametrize(
    "failure, message",
    [
        (1, "Fortran STOP negative depth"),
        (2, "Fortran STOP 7"),
        (3, "Attempting to allocate already allocated variable 'values'. At line"),
        (4, "Index '4' of dimension 1 of array 'values' above upper bound of 3"),
        (5, "Error allocating"),
    ],
)
def test_fortran_error_fails_the_program_with_its_message(failure, message):
    result = run_command(NEAP, "run", "--local", get_module_path("sdk_kernels"), "--", failure, expected_exit_code=1)
    assert message in result.stderr

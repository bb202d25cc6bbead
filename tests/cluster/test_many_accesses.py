"""A frame with the largest number of declared accesses."""

import resource

from commands import NEAP, get_module_path, run_command

ACCESS_COUNT = 65536


def measure_cpu_time_s(access_kind):
    start_s = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    run_command(NEAP, "run", get_module_path("many_accesses"), "--local", "--", access_kind, ACCESS_COUNT)
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - start_s


def test_declared_writes_take_no_quadratic_cpu_time():
    assert measure_cpu_time_s("writes") < 4 * measure_cpu_time_s("reads")

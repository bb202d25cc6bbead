"""Tasks with the largest numbers of accesses and tokens."""

import resource

from commands import NEAP, get_module_path, run_command

ACCESS_COUNT = 65536


def measure_cpu_time_s(access_kind):
    start_s = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    run_command(NEAP, "run", get_module_path("many_accesses"), "--local", "--", access_kind, ACCESS_COUNT)
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - start_s


def test_declared_writes_take_no_quadratic_cpu_time():
    assert measure_cpu_time_s("writes") < 4 * measure_cpu_time_s("reads")


def test_commit_of_a_million_tokens_makes_no_site_suspect(cluster):
    token_count = 1 << 20
    result = cluster.run_neap("run", get_module_path("many_accesses"), "--", "tokens", token_count, timeout_s=300)
    assert int(result.stdout) == token_count
    assert not any("suspect" in log.read_text() for log in cluster.key_file.parent.glob("site-*.log"))

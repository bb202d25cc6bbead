"""Open bugs of running programs: retries and workers."""

from commands import get_module_path
from known_bugs import mark_known_bug, poll_condition, verify_promise

LARGE_TASK = (get_module_path("hashing_tasks"), "--", "phases", 1, 1, 1, 200)


@mark_known_bug("first-desktop-fails-waiting-programs")
def test_first_site_with_workers_does_not_fail_a_program(start_cluster):
    cluster = start_cluster(3, "--workers", 0)
    large_site = start_cluster(1, "--worker-memory", "1G", join=cluster)
    large_site.terminate_sites(0)
    program_id = cluster.submit_program(*LARGE_TASK)
    start_cluster(1, "--worker-memory", "128M", join=cluster)
    if not poll_condition(lambda: cluster.get_program(program_id)["state"] == "failed", 120):
        large_site.restart_stopped_sites()
    result = cluster.run_neap("result", program_id, expected_exit_code=None)
    verify_promise("on 1 sites" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr

"""The time that a module takes to load counts against no site."""

from commands import get_module_path, wait_until


def test_busy_sites_audit_a_module_that_loads_slowly(start_cluster):
    cluster = start_cluster(3)
    cluster.submit_program(get_module_path("slow_loading"))

    def have_audits_completed():
        logs = "".join(path.read_text() for path in cluster.directory.glob("*.log"))
        assert "the audit of a task" not in logs
        return sum(cluster.get_counters("audited_task_count").values()) >= 6

    wait_until(have_audits_completed, "six audits have completed")

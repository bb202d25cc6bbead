"""Open bugs of recovery, restore, placement and membership."""


from commands import wait_until
from known_bugs import mark_known_bug, poll_condition, verify_promise
from test_history import list_events
from test_third_copy import recover_without_servers, start_pool


@mark_known_bug("recovery-erases-history-silently")
def test_history_reports_a_recovery_that_erased_it(start_cluster):
    servers, desktops = start_pool(start_cluster, 0)
    wait_until(lambda: list_events(desktops), "the history has the joins")
    recover_without_servers(servers, desktops)
    is_reported = poll_condition(lambda: any("recover" in event["text"] for event in list_events(desktops)), 3)
    verify_promise(is_reported, f"no event mentions the recovery: {list_events(desktops)}")

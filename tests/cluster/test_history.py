"""The history of programs and sites, in `neap history` and on the dashboard."""

import re
import signal
import time

from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from browser import emulate_phone, list_clipped_texts
from commands import NEAP_FLOOD, get_module_path, wait_until
from ports import reserve_address
from test_audit import LONG_RING, faulty_site  # noqa: F401
from test_dashboard import get_text
from test_flood import format_generated_terrain, write_scenario, write_shaft_scenario
from test_recovery import stop_sites
from test_third_copy import FIBONACCI, recover_without_servers, start_pool


def start_dashboard(start_cluster, browser, site_count, *site_options):
    address = reserve_address()
    cluster = start_cluster(site_count, "--http", address, *site_options)
    cluster.wait_until_replicated()
    browser.get(f"http://{address}/")
    return cluster


def list_rows(browser, element_id):
    script = "return [...document.querySelectorAll(arguments[0])].map((row) => [...row.cells].map((c) => c.innerText))"
    return browser.execute_script(script, f"#{element_id} tr")[1:]


def submit_blocked_program(cluster, name):
    module = get_module_path("scripted_actions")
    return cluster.submit_program("--name", name, "--deadline", "18h", module, "--", "await", "x")


def list_events(cluster):
    def read_complete_history():
        history = cluster.run_json("history")
        return history["is_history_complete"] and history

    return wait_until(read_complete_history, "every catalog shard answers")["events"]


def test_every_forecast_of_a_night_is_listed_with_problems_first(start_cluster, browser, tmp_path):
    cluster = start_dashboard(start_cluster, browser, 3)
    settings = {"terrain": format_generated_terrain(16, 16), "members": 1}
    scenarios = [write_shaft_scenario(tmp_path, 900), write_scenario(tmp_path, "invalid", rain_rows="0,-5", **settings)]
    for index in range(20):
        deadline = "2001-01-01T06:00:00Z" if index < 7 else "2100-01-01T06:00:00Z"
        scenarios.append(write_scenario(tmp_path, f"river-{index}", deadline=deadline, **settings))
    result = cluster.run_command(NEAP_FLOOD, "run", *scenarios, "--output-dir", tmp_path / "out", expected_exit_code=1)
    assert cluster.run_json("programs")["programs"] == []
    cluster.run_neap("cancel", submit_blocked_program(cluster, "cancelled"))

    expected_outlooks = ["failed"] * 2 + ["late"] * 7 + ["cancelled"] + ["succeeded"] * 13
    wait_until(
        lambda: [row[1].split("\n")[0] for row in list_rows(browser, "programs")] == expected_outlooks, "all are listed"
    )
    rows = list_rows(browser, "programs")
    for name, outlook, *_ in rows[:2]:
        assert f"neap-flood: {name}: {outlook.partition(chr(10))[2]}\n" in re.sub(
            r"program \w+ failed: ", "", result.stderr
        )
    assert ["early" in row[-1] for row in rows] == [False] * 10 + [True] * 13
    assert all(re.fullmatch(r"\w+ \d+, \d\d:\d\d:\d\d", row[3]) for row in rows)
    expected_health = "Programs: 2 failed, 7 late · Data is safe: any one site may fail"
    wait_until(lambda: get_text(browser, "health") == expected_health, "the header counts the problems")
    assert b"2 failed, 7 late, 1 cancelled, 13 succeeded" in cluster.run_neap("status").stdout
    assert b"invalid failed: " in cluster.run_neap("history").stdout

    emulate_phone(browser)
    assert list_clipped_texts(browser, "#health, #programs td, #events td") == []


def test_run_that_cannot_write_its_files_has_one_row(cluster, tmp_path):
    scenario = write_scenario(tmp_path, "river", terrain=format_generated_terrain(64, 64), members=1)
    limit = ("sh", "-c", 'trap "" XFSZ; ulimit -f 1; exec "$@"', "sh")
    result = cluster.run_command(
        *limit, NEAP_FLOOD, "run", scenario, "--output-dir", tmp_path / "out", expected_exit_code=1
    )
    assert "remains on the cluster" in result.stderr
    assert [event["kind"] for event in list_events(cluster)].count("program_ended") == 2
    assert [program["outlook"] for program in cluster.run_json("history")["programs"]] == ["failed"]


def test_work_of_a_forecast_is_known_before_its_first_task_and_after_a_restart(start_cluster, tmp_path):
    cluster = start_cluster(3, "--workers", 0)
    settings = {"terrain": format_generated_terrain(200, 200), "members": 8}
    for name, year, duration_s in [("first", 2100, 400_000), ("second", 2101, 1200)]:
        scenario = write_scenario(tmp_path, name, deadline=f"{year}-01-01T06:00:00Z", duration_s=duration_s, **settings)
        cluster.run_command(NEAP_FLOOD, "run", scenario, "--detach", "--no-verify")
    cluster.terminate_sites(0, 1, 2)
    cluster.restart_stopped_sites()
    list_events(cluster)
    first, second = cluster.run_json("history")["programs"]
    assert second["task_count"] == 0 and first["total_units"] > 100 * second["total_units"] > 0

    cluster.run_neap("cancel", first["id"])
    start_cluster(1, join=cluster)
    assert cluster.run_json("wait", second["id"])["completed_units"] == second["total_units"]


def test_site_events_survive_the_loss_of_every_first_site(start_cluster):
    first = start_cluster(3)
    second = start_cluster(3, join=first)
    first.wait_until_replicated()
    start_ms = 1000 * time.time()
    first.kill_site(0)
    first.wait_until_replicated()
    first.terminate_sites(1, 2)
    expected = [("site_joined", address) for address in first.addresses + second.addresses]
    expected += zip(["site_failed", "site_left", "site_left"], first.addresses)
    wait_until(lambda: sum(event["kind"] == "site_left" for event in list_events(second)) == 2, "both have left")
    events = list_events(second)
    # On a busy machine, a site may also be suspected and return.
    assert {(event["kind"], event["address"]) for event in events} >= set(expected)
    assert sum(event["text"].endswith(" joined") for event in events) == 6
    assert start_ms < events[-1]["unix_ms"] <= 1000 * time.time()


def test_failures_during_an_outage_have_their_own_times_during_and_after_it(start_cluster):
    cluster = start_cluster(8)
    cluster.wait_until_replicated()
    voters = {site["address"] for site in cluster.get_status()["sites"] if site["is_voter"]}
    indexes = sorted(range(8), key=lambda index: cluster.addresses[index] not in voters)

    def list_failures():
        events = cluster.run_json("history")["events"]
        return sorted((event["address"], event["unix_ms"]) for event in events if event["kind"] == "site_failed")

    def has_one_failure_in_each_interval():
        failures = list_failures()
        return all(
            sum(other == address and start_ms <= unix_ms for other, unix_ms in failures) == 1
            and dict(failures)[address] <= end_ms
            for address, (start_ms, end_ms) in intervals_ms.items()
        )

    intervals_ms = {}
    for group in (indexes[:5], indexes[5:6]):
        start_ms = 1000 * (time.time() - 3)  # A silence counts from the last answer.
        for index in group:
            cluster.signal_site(index, signal.SIGSTOP)  # So that no view is agreed between two kills.
        for index in group:
            cluster.kill_site(index)
        addresses = {cluster.addresses[index] for index in group}
        wait_until(lambda: addresses <= dict(list_failures()).keys(), "the failures are listed during the outage")
        intervals_ms |= dict.fromkeys(addresses, (start_ms, 1000 * time.time()))
    assert not cluster.get_status()["has_quorum"]
    assert has_one_failure_in_each_interval()

    cluster.restart_stopped_sites()
    cluster.wait_until_replicated()
    wait_until(has_one_failure_in_each_interval, "the history has saved the failures")


def list_leave_times(cluster, address):
    events = list_events(cluster)
    return [event["unix_ms"] for event in events if (event["kind"], event["address"]) == ("site_left", address)]


def test_leaves_of_a_whole_cluster_have_their_own_times(start_cluster):
    cluster = start_cluster(6)
    intervals_ms = []
    for _ in range(2):
        cluster.wait_until_replicated()
        list_events(cluster)
        start_ms = 1000 * time.time()
        cluster.terminate_sites(*range(6))
        intervals_ms.append((start_ms, 1000 * time.time()))
        cluster.restart_stopped_sites()

    def has_one_leave_in_each_interval(address):
        times_ms = list_leave_times(cluster, address)
        return len(times_ms) == 2 and all(start <= each <= end for each, (start, end) in zip(times_ms, intervals_ms))

    wait_until(lambda: all(map(has_one_leave_in_each_interval, cluster.addresses)), "every leave is listed")
    assert not any("restarted" in event["text"] for event in list_events(cluster))


def test_leave_without_a_quorum_is_not_listed_as_a_crash(start_cluster):
    cluster = start_cluster(5)
    cluster.wait_until_replicated()
    for index in (2, 3, 4):
        cluster.signal_site(index, signal.SIGSTOP)
    start_ms = 1000 * time.time()
    cluster.terminate_sites(1)
    for index in (2, 3, 4):
        cluster.signal_site(index, signal.SIGCONT)
    wait_until(
        lambda: cluster.get_active_addresses() == set(cluster.addresses) - {cluster.addresses[1]}, "it is absent"
    )
    cluster.restart_stopped_sites()

    def list_kinds():
        events = [event for event in list_events(cluster) if event["unix_ms"] >= start_ms]
        return [event["kind"] for event in events if event["address"] == cluster.addresses[1]]

    wait_until(lambda: list_kinds()[:2] == ["site_left", "site_joined"], "the leave is listed")


def stop_site_after_quarantine(cluster, site):
    wait_until(lambda: any(event["kind"] == "site_quarantined" for event in list_events(cluster)), "it is quarantined")
    site.terminate_sites(0)
    wait_until(lambda: list_leave_times(cluster, *site.addresses), "the site has left")


def test_readmission_of_an_absent_site_is_listed(cluster, faulty_site):  # noqa: F811
    [address] = faulty_site.addresses
    cluster.run_neap("run", *LONG_RING)
    stop_site_after_quarantine(cluster, faulty_site)
    cluster.run_neap("readmit", address)
    expected_text = f"{address} was readmitted"
    wait_until(lambda: expected_text in [event["text"] for event in list_events(cluster)], "the readmission is listed")


def test_history_reports_a_recovery_that_erased_it(start_cluster):
    servers, desktops = start_pool(start_cluster, 0)
    assert {event["kind"] for event in list_events(desktops)} >= {"site_joined"}
    recover_without_servers(servers, desktops)
    [text] = wait_until(
        lambda: [event["text"] for event in list_events(desktops) if event["kind"] == "cluster_recovered"],
        "the recovery is listed",
    )
    assert "recovered" in text and "may be missing" in text
    assert not any(event["text"].endswith(" joined") for event in list_events(desktops))


def test_recovery_keeps_the_time_of_a_success(start_cluster):
    servers, desktops = start_pool(start_cluster, 1)
    program = desktops.get_program(desktops.run_json("run", *FIBONACCI)["id"])
    recover_without_servers(servers, desktops)
    times = wait_until(
        lambda: [event["unix_ms"] for event in list_events(desktops) if event["kind"] == "program_ended"],
        "the success is listed again",
    )
    assert times == [program["end_unix_ms"]]


def test_recovery_does_not_repeat_the_quarantine_of_an_absent_site(start_cluster, cluster, faulty_site):  # noqa: F811
    servers = start_cluster(2, "--always-on", "--workers", 0, join=cluster)
    program_id = cluster.submit_program(*LONG_RING)
    stop_site_after_quarantine(cluster, faulty_site)
    cluster.run_neap("cancel", program_id, expected_exit_code=None)
    cluster.wait_until_replicated()
    recover_without_servers(servers, cluster)
    wait_until(lambda: "cluster_recovered" in [event["kind"] for event in list_events(cluster)], "it is recovered")
    assert "site_quarantined" not in [event["kind"] for event in list_events(cluster)]
    cluster.run_neap("readmit", *faulty_site.addresses)
    wait_until(lambda: "site_readmitted" in [event["kind"] for event in list_events(cluster)], "it is readmitted")


def test_explain_without_a_quorum_names_the_awaited_sites(start_cluster):
    cluster = start_cluster(3)
    program_id = submit_blocked_program(cluster, "blocked")
    stop_sites(cluster, [1, 2], signal.SIGKILL)
    error = cluster.run_neap("explain", program_id, "--timeout", 12, expected_exit_code=1).stderr
    assert f"the cluster waits for {', '.join(sorted(cluster.addresses[1:]))}" in error


def test_history_is_bounded(cluster, tmp_path):
    scenarios = [tmp_path / f"absent-{index}.toml" for index in range(250)]
    for _ in range(12):
        cluster.run_command(NEAP_FLOOD, "run", *scenarios, "--output-dir", tmp_path / "out", expected_exit_code=1)
    kinds = [event["kind"] for event in list_events(cluster)]
    assert 1900 < kinds.count("program_ended") <= 2048 and kinds.count("site_joined") >= 4


def test_outage_lists_the_machines_to_start_and_the_programs_and_then_the_restart(start_cluster, browser):
    cluster = start_dashboard(start_cluster, browser, 12)
    for index in range(20):
        submit_blocked_program(cluster, f"program-{index}")
    wait_until(lambda: len(list_rows(browser, "programs")) == 20, "the programs are listed")
    for index in range(1, 11):
        cluster.signal_site(index, signal.SIGSTOP)  # So that no shard is copied between two kills.
    for index in range(1, 11):
        cluster.kill_site(index)

    def lists_awaited_addresses():
        awaited = cluster.get_status()["awaited_addresses"]
        return len(awaited) > 3 and sorted(browser.find_element(By.ID, "awaited").text.split()) == awaited

    wait_until(lists_awaited_addresses, "the machines to start are listed")
    wait_until(browser.find_element(By.ID, "incomplete").is_displayed, "the list is marked as incomplete")
    assert len(list_rows(browser, "programs")) == 20
    assert all(f"{address} joined" in get_text(browser, "events") for address in cluster.addresses)
    browser.find_element(By.ID, "awaited").click()
    update_time = get_text(browser, "identity")
    wait_until(lambda: get_text(browser, "identity") != update_time, "the page is refreshed")
    assert browser.execute_script("return getSelection().toString()").split() == get_text(browser, "awaited").split()

    cluster.restart_stopped_sites()
    wait_until(lambda: "restarted: " in get_text(browser, "programs"), "a restart is shown")
    assert "restarted: " in get_text(browser, "events")


def test_pool_without_cores_is_stalled_and_its_sites_need_no_mouse(start_cluster, browser):
    cluster = start_dashboard(start_cluster, browser, 3, "--workers", 0)
    submit_blocked_program(cluster, "night")
    expected_health = "Programs: 1 stalled · The pool has 0 cores · Data is safe: any one site may fail"
    wait_until(lambda: get_text(browser, "health") == expected_health, "it is stalled")
    assert "No always-on sites" in get_text(browser, "warnings")

    selected_addresses = set()
    for _ in range(3):
        browser.find_element(By.ID, "map").send_keys(Keys.ARROW_RIGHT)
        selected_addresses.add(get_text(browser, "site-detail").split()[0])
    assert selected_addresses == set(cluster.addresses)
    browser.find_element(By.ID, "filter").send_keys(cluster.addresses[1])
    assert [row[0] for row in list_rows(browser, "site-list")] == [cluster.addresses[1]]


def test_name_cannot_reverse_the_text_of_its_event(start_cluster, browser):
    cluster = start_dashboard(start_cluster, browser, 3)
    cluster.run_neap("cancel", submit_blocked_program(cluster, "a\u202eb"))
    expected_text = r"a\xe2\x80\xaeb cancelled"
    wait_until(lambda: expected_text in get_text(browser, "events"), "the name is escaped")
    assert expected_text in cluster.run_neap("history").stdout.decode()


def test_page_is_dimmed_before_its_request_to_a_paused_site_times_out(start_cluster, browser):
    cluster = start_dashboard(start_cluster, browser, 3)
    wait_until(lambda: get_text(browser, "health").startswith("Healthy"), "the page is drawn")
    script = """
        const [done] = arguments, main = document.querySelector("main");
        const check = () => main.className === "stale" ? done(document.getElementById("health").textContent)
          : setTimeout(check, 50);
        check();"""
    cluster.signal_site(0, signal.SIGSTOP)
    health = browser.execute_async_script(script)
    cluster.signal_site(0, signal.SIGCONT)
    assert health == "Waiting for this site's status"
    wait_until(lambda: not browser.find_elements(By.CSS_SELECTOR, "main.stale"), "the page is current again")


def test_program_count_is_unknown_while_the_history_is_incomplete(start_cluster, browser):
    start_dashboard(start_cluster, browser, 3)
    wait_until(lambda: get_text(browser, "program-total") == "0", "the page is drawn")
    browser.execute_script(
        """const fetchStatus = fetch;
        window.fetch = async (url) =>
          Response.json({...await (await fetchStatus(url)).json(), is_history_complete: false});"""
    )
    wait_until(browser.find_element(By.ID, "incomplete").is_displayed, "the list is marked as incomplete")
    assert get_text(browser, "program-total") == "unknown"

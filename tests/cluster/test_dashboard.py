"""The dashboard, in a real browser, and the metrics."""

import http.client
import json
import re
import socket

import pytest
from prometheus_client.parser import text_string_to_metric_families
from selenium.webdriver.common.by import By

from commands import NEAP, NEAP_FLOOD, get_module_path, run_command, wait_until
from continuous_load import ContinuousLoad
from ports import HOST, reserve_address
from test_flood_publication import write_tiny_scenario
from test_flood_results import collect_forecasts, detach_forecasts

MARKUP = '<img src=x onerror="document.title=1"></td><script>document.title=2</script>'
TOKEN = "0123456789abcdef"


def get_text(browser, element_id):
    return browser.find_element(By.ID, element_id).get_attribute("textContent")


def send_request(address, path, method="GET", **headers):
    connection = http.client.HTTPConnection(address, timeout=120)
    connection.request(method, path, headers=headers)
    return connection.getresponse()


def submit_waiting_program(cluster, name):
    cluster.submit_program("--name", name, "--deadline", 1, get_module_path("scripted_actions"), "--", "await", "x")


def list_rows(browser, element_id):
    script = "return [...arguments[0].querySelectorAll('tr')].map(row => [...row.cells].map(cell => cell.textContent))"
    return browser.execute_script(script, browser.find_element(By.ID, element_id))[1:]


def open_with_status(browser, address, status):
    """The page reads `window.testStatus` from then on."""
    script = f"window.testStatus = {json.dumps(status)}; window.fetch = async () => Response.json(window.testStatus)"
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": script})
    browser.get(f"http://{address}/")
    wait_until(lambda: "Cluster" in get_text(browser, "identity"), "the status is shown")


def test_times_outlast_a_leave_and_a_restart_with_no_page_open(start_cluster, browser):
    address = reserve_address()
    cluster = start_cluster(3, "--http", address)
    module = get_module_path("scripted_actions")
    looping_ids = [cluster.submit_program("--name", f"loop{index}", module, "--", "loop") for index in range(3)]
    waiting_id = cluster.submit_program("--name", "waiting", module, "--", "await", "x")

    def read_busy_times():
        return {site["address"]: site["busy_s"] for site in cluster.run_json("history")["site_times"]}

    wait_until(lambda: max(read_busy_times().values(), default=0) >= 12, "a site has reported three times")
    for program_id in (*looping_ids, waiting_id):
        cluster.run_neap("cancel", program_id)
    busy_times_s = read_busy_times()
    cluster.terminate_sites(2)
    cluster.terminate_sites(0, 1)
    cluster.restart_stopped_sites()

    def read_complete_history():
        history = cluster.run_json("history")
        return history["is_history_complete"] and history

    history = wait_until(read_complete_history, "the cluster has restarted")
    for site in history["site_times"]:
        assert (
            busy_times_s.pop(site["address"])
            <= site["busy_s"]
            < (history["unix_ms"] - history["events"][0]["unix_ms"]) / 1e3
        )
    assert not any(busy_times_s.values())
    assert max(sample["busy_core_count"] for sample in history["history"]) > 0
    assert all(sample["busy_core_count"] <= 3.1 for sample in history["history"])
    waiting = next(program for program in history["programs"] if program["name"] == "waiting")
    assert waiting["queue_ms"] + waiting["duration_ms"] == waiting["end_unix_ms"] - waiting["submit_unix_ms"]
    assert waiting["queue_ms"] + waiting["stall_ms"] >= 10_000
    assert re.search(r"^all sites +[0-9.]+ s +[0-9.]+ s", cluster.run_neap("history").stdout.decode(), re.MULTILINE)

    browser.get(f"http://{address}/")
    rows = wait_until(lambda: list_rows(browser, "site-times"), "the times are shown")
    assert [row[0] for row in rows[:1]] == ["All sites"] and len(rows) == len(history["site_times"]) + 1
    points = browser.find_element(By.CSS_SELECTOR, "#chart polyline:not(.available)").get_attribute("points").split()
    assert len({point.split(",")[1] for point in points}) > 1


def test_history_has_the_start_and_the_core_time_of_a_removed_program(start_cluster, browser, tmp_path):
    address = reserve_address()
    cluster = start_cluster(2, "--http", address)
    for _ in range(3):
        cluster.run_command(NEAP_FLOOD, "run", tmp_path / "river.toml", "--detach", expected_exit_code=1)
    assert [program["outlook"] for program in cluster.run_json("history")["programs"]] == ["failed"]
    detach_forecasts(cluster, write_tiny_scenario(tmp_path))
    collect_forecasts(cluster, tmp_path / "output", "--remove")
    (program,) = cluster.run_json("history")["programs"]
    assert program["outlook"] == "succeeded" and program["run_time_ns"] > 0
    assert program["submit_unix_ms"] <= program["start_unix_ms"] < program["end_unix_ms"]
    browser.get(f"http://{address}/")
    assert [row[0] for row in wait_until(lambda: list_rows(browser, "program-times"), "it is shown")] == ["flood/river"]
    assert "failed" not in get_text(browser, "health")
    assert "neap_failed_programs 3\n" in send_request(address, "/metrics").read().decode()


def test_page_shows_safety_suspensions_and_late_events_and_keeps_the_selection(start_cluster, browser):
    address = reserve_address()
    cluster = start_cluster(3, "--http", address)
    submit_waiting_program(cluster, "running")
    status = json.load(send_request(address, "/status.json"))
    status["sites"][1] |= {"suspension_period_s": 15, "suspension_reason": "slow"}
    running = status["programs"][0] | {"outlook": "late", "total_units": 100}
    failed = running | {"id": "1", "name": "failed", "state": "failed", "outlook": "failed", "note": "a long error"}
    texts = ["a failed: its latest submission failed", "b succeeded late: ended 8s after its deadline"]
    events = [status["events"][0] | {"unix_ms": index + 1, "text": text} for index, text in enumerate(texts)]
    open_with_status(browser, address, status | {"programs": [running, failed], "events": events})
    health = get_text(browser, "health")
    assert (
        "1 late" in health and ("Under-replicated" if status["under_replicated_shard_count"] else "is safe") in health
    )
    assert "1 suspended" in get_text(browser, "legend") and get_text(browser, "site-total") == "2of 3"
    assert len(browser.find_elements(By.CSS_SELECTOR, "#map .suspended")) == 1
    browser.find_element(By.ID, "event-filter").send_keys("late")
    assert [row[1] for row in list_rows(browser, "events")] == texts[1:]

    browser.execute_script("getSelection().selectAllChildren(document.querySelectorAll('#programs small')[1])")
    for percent, shard_count, expected_text in ((10, 0, "is safe"), (20, 1, "Under-replicated"), (30, 0, "is safe")):
        browser.execute_script(
            f"testStatus.programs.find(program => program.id !== '1').completed_units = {percent};"
            f"testStatus.programs.reverse(); testStatus.under_replicated_shard_count = {shard_count}"
        )
        wait_until(lambda: f"{percent}%" in get_text(browser, "programs"), "the progress is shown")
        assert list_rows(browser, "programs")[0][0] == ("running" if percent == 20 else "failed")
        assert browser.execute_script("return getSelection().toString()") == "a long error"
        assert expected_text in get_text(browser, "health")


def test_dashboard_follows_the_cluster_and_shows_markup_as_text(start_cluster, browser, tmp_path):
    address = reserve_address()
    (tmp_path / "token").write_text(TOKEN)
    cluster = start_cluster(4, "--http", address, "--http-token-file", tmp_path / "token", "--zone", MARKUP)
    submit_waiting_program(cluster, MARKUP)
    cluster.submit_program(get_module_path("scripted_actions"), "--", "loop")
    browser.get(f"http://viewer:{TOKEN}@{address}/")
    wait_until(lambda: get_text(browser, "core-total") == "1of 4", "one core is busy")
    wait_until(lambda: "late" in get_text(browser, "programs"), "the deadline is missed")
    assert MARKUP in get_text(browser, "programs")
    wait_until(lambda: cluster.put_item(MARKUP, b"") or MARKUP in get_text(browser, "hot-items"), "the item is hot")
    browser.execute_script("document.querySelector('#map div').dispatchEvent(new Event('pointerenter'))")
    assert MARKUP in get_text(browser, "site-detail")
    assert browser.title == "Neap"
    assert browser.find_elements(By.CSS_SELECTOR, "body img, body script") == []
    assert browser.get_log("browser") == []

    for index in (1, 2, 3):
        cluster.kill_site(index)
    wait_until(lambda: f"No quorum: waiting for {HOST}" in get_text(browser, "health"), "the outage is shown")
    assert "3 suspect" in get_text(browser, "legend")
    browser.execute_script(
        "const main = document.querySelector('main'); window.hasFaded = false;"
        "new MutationObserver(() => (hasFaded ||= main.className !== '')).observe(main, {attributes: true})"
    )
    for _ in range(2):
        identity = get_text(browser, "identity")
        wait_until(lambda: get_text(browser, "identity") != identity, "the page is refreshed during the outage")
    assert not browser.execute_script("return hasFaded")
    cluster.terminate_sites(0)
    wait_until(lambda: "No status" in get_text(browser, "health"), "the page is marked as stale")


def test_map_of_a_thousand_sites_fits_the_window(start_cluster, browser):
    address = reserve_address()
    start_cluster(2, "--http", address)
    status = json.load(send_request(address, "/status.json"))
    status["sites"] = [status["sites"][0] | {"address": f"desk{index}:7400"} for index in range(1000)]
    status["sites"][900] |= {"state": "leaving", "held_bytes": 5 << 20}
    open_with_status(browser, address, status)
    wait_until(lambda: "999 idle" in get_text(browser, "legend"), "the map is drawn")
    last_cell = browser.execute_script("return document.getElementById('map').children[999].getBoundingClientRect()")
    assert last_cell["width"] >= 8 and last_cell["bottom"] < 600
    assert "desk900:7400" in get_text(browser, "leaves") and "5.0 MiB" in get_text(browser, "leaves")


def test_metrics_describe_the_whole_cluster(start_cluster):
    address = reserve_address()
    cluster = start_cluster(3, "--http", address)
    submit_waiting_program(cluster, b'a"b\\c\nd\xff')
    ContinuousLoad(cluster).finish_and_verify()

    def read_samples():
        families = text_string_to_metric_families(send_request(address, "/metrics").read().decode())
        samples = {family.name: family.samples for family in families}
        return "neap_program_late" in samples and len(samples["neap_site_committed_frames"]) == 3 and samples

    samples = wait_until(read_samples, "all sites report")
    assert {sample.labels["state"]: sample.value for sample in samples["neap_sites"] if sample.value} == {"active": 3}
    assert {sample.labels["site"] for sample in samples["neap_site_committed_frames"]} == set(cluster.addresses)
    assert sum(sample.value for sample in samples["neap_site_committed_frames"]) > 32
    assert sum(sample.value for sample in samples["neap_site_busy_seconds"]) > 0
    idle_samples = [sample for sample in samples["neap_site_idle_seconds"] if sample.value > 0]
    assert {sample.labels["site"] for sample in idle_samples} == set(cluster.addresses)
    assert [sample.labels["name"] for sample in samples["neap_program_late"]] == ['a"b\\c\nd\ufffd']


def test_service_without_token_is_read_only_and_checks_the_host(start_cluster):
    address = reserve_address()
    start_cluster(1, "--http", address)
    assert "default-src 'none'" in send_request(address, "/").getheader("Content-Security-Policy")
    assert send_request(address, "/", method="POST").status == 405
    for host, expected_status in [("localhost:80", 200), ("[::1]", 200), ("127.0.0.1.example", 403), ("", 403)]:
        assert send_request(address, "/status.json", Host=host).status == expected_status, host


def test_oversized_and_incomplete_requests_do_not_harm_the_site(start_cluster):
    address = reserve_address()
    cluster = start_cluster(1, "--http", address)
    with socket.create_connection(address.split(":")) as connection, pytest.raises(ConnectionError):
        connection.sendall(b"GET / HTTP/1.1\r\nCookie: " + b"x" * (64 << 20))
    page = send_request(address, "/").read()
    assert send_request(address, "/", Range="bytes=" + "0-," * 2600 + "9999999-").read() == page
    with socket.create_connection(address.split(":")) as connection:
        connection.sendall(b"GET /")
        cluster.terminate_sites(0)


def test_token_protects_every_path(start_cluster, tmp_path):
    address = reserve_address()
    (tmp_path / "token").write_text(TOKEN + "\n")
    start_cluster(1, "--http", address, "--http-token-file", tmp_path / "token")
    for path in ("/", "/status.json", "/metrics"):
        assert send_request(address, path).status == 401
        for header in ("Bearer ", f"Bearer {TOKEN[:-1]}", f"Bearer {TOKEN[::-1]}", "Basic Og==", "Basic !"):
            assert send_request(address, path, Authorization=header).status == 401
        assert send_request(address, path, Authorization=f"Bearer {TOKEN}", Host="server1").status == 200


def test_address_beyond_loopback_requires_a_token(tmp_path):
    (tmp_path / "token").write_text("short")
    site_options = ["--listen", reserve_address(), "--data-dir", tmp_path / "data", "--key-file", tmp_path / "key"]
    command = [NEAP, "site", *site_options, "--http", "0.0.0.0:0"]
    assert "requires --http-token-file" in run_command(*command, expected_exit_code=2).stderr
    assert "at least 16" in run_command(*command, "--http-token-file", tmp_path / "token", expected_exit_code=1).stderr

"""The dashboard, in a real browser, and the metrics."""

import http.client
import json
import socket

import pytest
from prometheus_client.parser import text_string_to_metric_families
from selenium.webdriver.common.by import By

from commands import NEAP, get_module_path, run_command, wait_until
from continuous_load import ContinuousLoad
from ports import HOST, reserve_address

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
    cluster.terminate_sites(0)
    wait_until(lambda: "No status" in get_text(browser, "health"), "the page is marked as stale")


def test_map_of_a_thousand_sites_fits_the_window(start_cluster, browser):
    address = reserve_address()
    start_cluster(2, "--http", address)
    status = json.load(send_request(address, "/status.json"))
    status["sites"] = [status["sites"][0] | {"address": f"desk{index}:7400"} for index in range(1000)]
    status["sites"][900] |= {"state": "leaving", "held_bytes": 5 << 20}
    script = f"window.fetch = async () => Response.json({json.dumps(status)})"
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": script})
    browser.get(f"http://{address}/")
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

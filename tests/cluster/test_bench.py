"""`neap bench` verifies its answers, measures by its definitions, and leaves nothing behind."""

import csv
import json
import os
import re
import secrets
import signal
import sys
from pathlib import Path
from xml.etree import ElementTree

import pytest

from commands import (
    NEAP,
    NEAP_FLOOD,
    SOURCE_DIRECTORY,
    finish_command,
    get_module_path,
    run_command,
    start_command,
    wait_until,
)
from ports import HOST

ENDLESS_RUN = ("stencil", "--sites=3", "--task-ms=100", "--duration=500")
SMALL_EIGHTH = ("night", "--sites=6", "--eighth", "--length=600", "--data-mib=30")
SMALL_MEMBER = ("member", "--sites=2", "--length=600", "--data-mib=2")


def run_bench(*arguments, expected_exit_code=0):
    result = run_command(NEAP, "bench", *arguments, "--json", expected_exit_code=expected_exit_code)
    report = json.loads(result.stdout)
    assert report["correct"] == (expected_exit_code == 0)
    return report


def find_site_pids(directory):
    """Returns the site processes whose data is below `directory`."""
    pids = []
    for path in Path("/proc").glob("[0-9]*"):
        try:
            if f"--data-dir={directory}/".encode() in (path / "cmdline").read_bytes():
                pids.append(int(path.name))
        except (FileNotFoundError, ProcessLookupError):
            pass
    return pids


def wait_until_tasks_run(directory):
    def has_committed(path):
        return any(int(row["committed_frame_count"] or 0) for row in csv.DictReader(path.read_text().splitlines()))

    wait_until(lambda: any(map(has_committed, directory.glob("*.csv"))), "a site commits a task")


def read_plot_text(plot, reports, directory):
    paths = [directory / f"run-{index}.json" for index in range(len(reports))]
    for path, report in zip(paths, reports):
        path.write_text(json.dumps(report))
    run_command(sys.executable, SOURCE_DIRECTORY / "bench/plot.py", plot, *paths, "--output", directory / "plot.svg")
    return " ".join(ElementTree.parse(directory / "plot.svg").getroot().itertext())


@pytest.fixture
def start_hosts(tmp_path):
    """Returns a function that starts `neap bench` as the given hosts out of three."""
    (tmp_path / "key").write_text(secrets.token_hex(32))
    (tmp_path / "key").chmod(0o600)
    options = (
        "--host-count=3",
        f"--join={HOST}:9100",
        f"--host={HOST}",
        "--key-file",
        tmp_path / "key",
        "--dir",
        tmp_path,
        "--json",
    )
    processes = []

    def start(*arguments, indexes=(0, 1, 2)):
        processes.extend(start_command(NEAP, "bench", *arguments, *options, "--host-index", index) for index in indexes)
        return processes

    yield start
    for process in processes:
        process.kill()
        process.wait()
    wait_until(lambda: not find_site_pids(tmp_path), "no site is left")


@pytest.mark.parametrize("task_count", [1, 2, 3, 20_000])
def test_fork_join_runs_the_requested_tasks(task_count):
    report = run_bench("fork-join", "--sites=3", "--task-ms=0", "--tasks", task_count)
    assert report["task_count"] == task_count + 2  # The root and the output.
    assert report["tasks_per_s"] == pytest.approx(report["task_count"] / report["makespan_s"])


@pytest.mark.parametrize("core_count, expected_core_count", [(1, 1), (64, 6)])
def test_efficiency_counts_a_host_for_at_most_its_cores(core_count, expected_core_count):
    report = run_bench("stencil", "--sites=6", "--task-ms=1", "--tasks=960", "--cores", core_count)
    assert (report["sizes"]["tile_count"], report["sizes"]["step_count"]) == (96, 10)
    assert report["online_core_s"] == pytest.approx(expected_core_count * report["makespan_s"])
    assert report["efficiency"] == pytest.approx(report["sequential_cpu_s"] / report["online_core_s"])
    # The padding is calibrated with the costs from before the run, and the report averages in those from after it.
    assert report["sequential_cpu_s"] == pytest.approx(0.96 * (1 + report["sequential_drift"] / 2), rel=0.01)
    assert set(report["timeline"]["online_sites"]) == {6}
    assert report["daemon_cpu_s"] > 0 and report["per_site"]["peak_resident_mib"]["min"] > 1


def test_wrong_answer_is_not_correct():
    module = get_module_path("wrong_bench_answer")
    assert run_bench("stencil", "--sites=2", "--tasks=32", "--module", module, expected_exit_code=1)["errors"] == []


@pytest.mark.parametrize("variant", ["tile-write", "named-accumulate", "named-update"])
def test_hot_items_with_tiles(variant):
    report = run_bench("hot-items", "--sites=3", "--task-ms=0.5", "--tasks=480", "--variant", variant)
    assert report["correct"] and report["sizes"]["update_count"] == 480


def test_hot_items_variants(tmp_path):
    variants = ("accumulate", "write-range", "update", "write")
    reports = [
        run_bench("hot-items", "--sites=3", "--task-ms=0.5", "--tasks=480", "--variant", name) for name in variants
    ]
    text = read_plot_text("throughput", reports, tmp_path)
    for variant, report in zip(variants, reports):
        assert report["updates_per_s"] == pytest.approx(480 / report["makespan_s"])
        assert f"{variant}, 0.5 ms, one host" in text


def test_drain_makes_the_holder_of_the_items_leave():
    report = run_bench("drain", "--sites=7", "--tasks=500", "--data-mib=40", "--all-at-once", "--time-scale=0.001")
    assert report["leaver_count"] == 3
    assert report["leave_p95_s"] == max(leave["duration_s"] for leave in report["leaves"])
    assert max(leave["held_bytes"] for leave in report["leaves"]) >= 40 << 20


@pytest.mark.parametrize("action", ["kill", "freeze"])
def test_crash_hits_the_submitter(action):
    report = run_bench("crash", "--sites=4", "--tasks=600", "--max-crashes=1", "--variant", action)
    assert [(fault["site"], fault["action"]) for fault in report["faults"]] == [(0, action)]
    assert report["stall_max_s"] == report[f"{action}_stall_max_s"] > 0
    assert min(report["timeline"]["online_sites"]) == (3 if action == "kill" else 4)


def test_power_cut_rolls_the_program_back():
    report = run_bench("stencil", "--sites=3", "--tasks=1200", "--power-cut=2:3")
    assert sorted(fault["site"] for fault in report["faults"]) == [0, 1, 2]
    assert min(report["timeline"]["online_sites"]) == 0
    assert report["rollbacks"] and all(rollback["time_s"] > 10 for rollback in report["rollbacks"])


def test_sites_with_broken_workers_are_suspended():
    report = run_bench("stencil", "--sites=5", "--task-ms=200", "--tasks=80", "--slow-sites=1", "--broken-sites=2")
    faults = [(site["site"], site["workers"]) for site in report["faulty_sites"]]
    assert faults == [(0, "slow"), (2, "killed"), (4, "stopped")]
    assert report["suspensions"]


def test_sealed_input():
    report = run_bench("sealed-input", "--sites=3", "--tasks=100", "--data-mib=2", "--link-mbit=1000")
    assert report["one_transfer_s"] == pytest.approx((2 << 20) * 8 / 1e9)


@pytest.mark.parametrize("order", ["random", "consecutive", "zipf"])
def test_shared_mesh(order):
    report = run_bench("shared-mesh", f"--variant={order}", "--sites=3", "--tasks=600", "--task-ms=1", "--data-mib=16")
    assert 0.5 < report["received_mesh_count"] <= 3


def test_item_latency_includes_the_round_trip():
    report = run_bench("items", "--sites=3", "--tasks=48", "--data-mib=1", "--link-rtt-ms=4")
    assert min(report["get_latency_ms"]["min"], report["put_latency_ms"]["min"]) >= 4
    assert [item["byte_count"] for item in report["large_items"]] == [1 << 14, 1 << 17, 1 << 20]


def test_idle_sites_run_no_tasks():
    report = run_bench("idle", "--sites=3", "--duration=2")
    assert report["task_count"] == 0 and report["sent_bytes"] > 0


def test_night_compares_every_output_with_the_cached_reference(tmp_path):
    cache_file = tmp_path / "cache"
    arguments = ("night", "--sites=6", "--tasks=100", "--max-crashes=1", "--cache-file", cache_file)
    run_command(NEAP, "bench", *arguments, "--plan-only")
    entries = [line.split() for line in cache_file.read_text().splitlines()]
    assert len(entries) == 60
    cache_file.write_text(cache_file.read_text().replace(entries[-1][1], "0" * 64))
    report = run_bench(*arguments, expected_exit_code=1)
    assert (report["wrong_forecast_count"], report["errors"]) == (1, [])
    assert report["sizes"]["useful_cell_update_count"] == sum(int(entry[2]) for entry in entries)


def test_site_that_must_leave_before_its_program_is_loaded_exits_0(tmp_path):
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin" / "neap-flood").symlink_to(NEAP_FLOOD)
    launcher = tmp_path / "bin" / "neap"
    launcher.write_text(
        f"#!{sys.executable}\n"
        "import os, signal, sys\n"
        "if sys.argv[1] == 'site' and sys.argv[2].endswith('site-1'):\n"
        "    signal.raise_signal(signal.SIGTERM)\n"
        f"os.execv('{NEAP}', sys.argv)\n"
    )
    launcher.chmod(0o755)
    result = run_command(NEAP, "bench", *SMALL_MEMBER, "--installation", tmp_path, expected_exit_code=1)
    # The schedule has no leave, so the driver reports the exit.
    assert "site 1 ended with exit code 0" in result.stderr


def test_eighth_uses_references_that_were_computed_in_parts(tmp_path):
    def compute_part(index):
        path = tmp_path / f"part-{index}"
        options = ("--host-count=2", "--host-index", index, "--cache-file", path, "--max-sequential-s=0.008")
        run_command(NEAP, "bench", *SMALL_EIGHTH, "--plan-only", *options)
        return path.read_text().splitlines(keepends=True)

    parts = [compute_part(0), compute_part(1)]
    assert len(parts[0]) + len(parts[1]) == 60 and all(parts)
    (tmp_path / "part-1").write_text("".join(parts[1][:-2]))
    resumed = compute_part(1)
    assert resumed[:-2] == parts[1][:-2] and len(resumed) == len(parts[1])

    (tmp_path / "cache").write_text("".join(parts[0] + resumed))
    report = run_bench(*SMALL_EIGHTH, "--no-churn", "--allow-unverified", "--cache-file", tmp_path / "cache")
    assert (report["local_reference_count"], report["sizes"]["member_count"]) == (2, 1)
    assert "newcomer_count" not in report and "fault_count" not in report and "leaver_count" not in report
    assert report["live_state_bytes"] > 4 * report["sizes"]["cell_count"]
    assert len(report["forecasts"]) == 60
    for forecast in report["forecasts"]:
        times_s = [forecast[f"{stage}_s"] for stage in ("upload", "submit", "finish", "collect")]
        assert times_s == sorted(times_s) and 0 < times_s[0] and times_s[-1] <= report["makespan_s"]


def test_references_of_any_host_are_used(start_hosts, tmp_path):
    run_command(NEAP, "bench", *SMALL_MEMBER, "--plan-only", "--cache-file", tmp_path / "cache-2")
    for index in range(3):
        hosts = start_hosts(
            *SMALL_MEMBER, "--client-host", "--cache-file", tmp_path / f"cache-{index}", indexes=[index]
        )
    assert json.loads([finish_command(host).stdout for host in hosts][0])["correct"]
    # A line holds a measured time, so a second computation would give another.
    assert (tmp_path / "cache-0").read_text() == (tmp_path / "cache-2").read_text()


def test_reference_outlives_a_change_of_the_report_format(tmp_path):
    cache_file = tmp_path / "cache"
    arguments = (*SMALL_MEMBER, "--allow-unverified", "--scenario-setting=tile_size=100", "--cache-file", cache_file)
    unverified = run_bench(*arguments, expected_exit_code=1)
    assert unverified["unverified_forecast_count"] == 1 and unverified["efficiency"] > 0

    run_command(NEAP, "bench", *SMALL_MEMBER, "--plan-only", "--cache-file", cache_file)
    fields = cache_file.read_text().split()
    assert fields[:2] == [unverified["forecasts"][0][name] for name in ("key", "digest")]
    cache_file.write_text(" ".join([*fields[:6], "other-report"]) + "\n")
    assert run_bench(*arguments, expected_exit_code=1)["wrong_forecast_count"] == 1
    cache_file.write_text(" ".join([*fields[:5], "other-format", "other-report"]) + "\n")
    assert run_bench(*arguments)["unchecked_report_count"] == 1


def test_report_sums_every_site_counter(tmp_path):
    report = run_bench(*SMALL_MEMBER, "--dir", tmp_path)
    names = set((tmp_path / "site-0.0.csv").read_text().splitlines()[0].split(",")) - {"monotonic_time_ns"}
    assert sorted([*report["counters"], *report["gauges"]]) == sorted(names)
    assert report["counters"]["network_sent_bytes"] == pytest.approx(report["sent_bytes"], abs=1)
    assert report["gauges"]["memory_cap_bytes"]["peak"] > 0
    timeline = report["coarse_timeline"]
    interval_s = report["makespan_s"] / 30
    assert sum(timeline["network_sent_bytes_per_s"]) * interval_s == pytest.approx(report["sent_bytes"], rel=1e-3)
    assert timeline["online_cores"] == [report["sizes"]["core_count"]] * 30


def test_confined_sites_have_one_core_for_each_worker(tmp_path):
    process = start_command(NEAP, "bench", "stencil", "--sites=2", "--duration=500", "--confine", "--dir", tmp_path)
    try:
        wait_until_tasks_run(tmp_path)
        core_sets = [os.sched_getaffinity(pid) for pid in find_site_pids(tmp_path)]
        assert sorted(map(sorted, core_sets)) == [[core] for core in sorted(os.sched_getaffinity(0))[-2:]]
    finally:
        process.kill()
        process.communicate()


def test_client_host_measures_another_installation(start_hosts, tmp_path):
    (tmp_path / "other/bin").mkdir(parents=True)
    for program in (NEAP, NEAP_FLOOD):
        wrapper = tmp_path / "other/bin" / program.name
        wrapper.write_text(f'#!/bin/sh\necho "$1" >> {tmp_path}/commands\nexec {program} "$@"\n')
        wrapper.chmod(0o755)
    hosts = start_hosts(*SMALL_MEMBER, "--client-host", f"--control={HOST}:9090", "--installation", tmp_path / "other")
    report = json.loads([finish_command(host).stdout for host in hosts][0])
    assert report["correct"] and report["sizes"]["core_count"] == 2
    assert set((tmp_path / "commands").read_text().split()) == {"init", "site", "status", "run"}
    site_logs = [str(path.relative_to(tmp_path)) for path in sorted(tmp_path.glob("*/site-*.log"))]
    assert site_logs == ["host-1/site-0.log", "host-2/site-1.log"]


@pytest.mark.parametrize("arguments", [("join-storm", "--tasks=600", "--data-mib=4"), ("night", "--tasks=100")])
def test_hosts_merge_their_measurements(start_hosts, tmp_path, arguments):
    outputs = [finish_command(host).stdout for host in start_hosts(*arguments, "--sites=7", "--max-crashes=1")]
    assert outputs[1:] == [b"", b""]
    report = json.loads(outputs[0])
    assert report["correct"] and report["newcomer_count"] == 4 and report["first_commit_p95_s"] > 0
    assert sorted(path.name for path in tmp_path.glob("host-1/*.log")) == ["site-1.log", "site-4.log"]
    assert "7 sites" in read_plot_text("timeline", [report], tmp_path)


def test_client_host_sizes_a_storm_and_keeps_every_file(start_hosts, tmp_path):
    hosts = start_hosts("join-storm", "--sites=5", "--duration=2", "--data-mib=4", "--client-host", "--cores=1")
    report = json.loads([finish_command(host).stdout for host in hosts][0])
    assert report["correct"] and report["newcomer_count"] == 2 and report["sequential_cpu_s"] > 0
    table = report["time_table"]
    assert sorted((site["site"], site["host"]) for site in table["sites"]) == [(0, 1), (1, 2), (2, 1), (3, 2), (4, 1)]
    assert json.loads((tmp_path / "host-0/report.json").read_text()) == report
    assert "Last sites" in (tmp_path / "host-0/report.txt").read_text()
    log_start = (tmp_path / "host-0/other-hosts/site-3.log").read_text()
    assert log_start and (tmp_path / "host-2/site-3.log").read_text().startswith(log_start)
    assert "Workers in tasks" in read_plot_text("sites", [report], tmp_path)


def test_time_table_accounts_for_the_run():
    report = run_bench("stencil", "--sites=2", "--duration=2", "--confine")
    table = report["time_table"]
    assert table["limit_s"] == pytest.approx(report["sequential_cpu_s"] / report["sizes"]["core_count"])
    sites = table["phases"]["sites_finished"]
    assert sites["count"] == 2 and 0 < sites["half_s"] <= sites["p90_s"] <= report["makespan_s"] + 0.001
    assert table["periods"]["up_to_90"]["end_s"] == sites["p90_s"]
    cores, workers = (table["periods"]["whole_run"][name] for name in ("cores", "workers"))
    assert cores["sequential_work"] == pytest.approx(report["efficiency"], abs=1e-4)
    assert cores["daemons"] == pytest.approx(report["daemon_cpu_s"] / report["online_core_s"], abs=1e-4)
    assert sum(workers.values()) == pytest.approx(1, abs=1e-3)
    # The kernel's count of the workers' CPU time, which is independent of the sites' counters, includes the work.
    assert table["per_sequential_s"]["worker_cpu_s"] > 0.5
    assert cores["sequential_work"] + cores["further_worker_time"] <= 1.05
    assert table["bytes"]["log"] == report["counters"]["sent_log_bytes"] > 0


def test_time_table_names_a_faulty_site_and_is_printed_as_text():
    text = run_command(NEAP, "bench", "fork-join", "--sites=2", "--duration=1", "--slow-sites=1").stdout.decode()
    assert re.search(r"^  site 1 on host 0 .* a fault$", text, re.MULTILINE)
    assert re.search(r"^  site 0 on host 0 .*(more work|a slower machine|waiting: [a-z ]+)$", text, re.MULTILINE)
    assert re.search(r"^Limit +[0-9.]+ s  when the cores online add up to 1 x", text, re.MULTILINE)


def test_outputs_are_checked_after_the_run(tmp_path):
    arguments = ("night", "--sites=6", "--members=2", "--length=600", "--data-mib=30", "--no-churn", "--cores=2")
    arguments += ("--cache-file", tmp_path / "cache")
    report = run_bench(
        *arguments, "--verify", "--max-reference-s=0.005", "--dir", tmp_path / "run", expected_exit_code=1
    )
    unverified_count = report["unverified_forecast_count"]
    assert report["sizes"]["member_count"] == 2 and 0 < unverified_count < 60 and report["wrong_forecast_count"] == 0
    table = report["time_table"]
    assert table["limit_s"] == pytest.approx(2 * table["one_execution_limit_s"])
    assert table["phases"]["files_written"]["last_s"] == max(forecast["collect_s"] for forecast in report["forecasts"])

    def check_report(expected_exit_code):
        command = (sys.executable, SOURCE_DIRECTORY / "bench/check_report.py", tmp_path / "run/report.json")
        return run_command(*command, tmp_path / "cache", expected_exit_code=expected_exit_code).stdout.decode()

    assert f"{60 - unverified_count} identical, 0 different, {unverified_count} without" in check_report(1)
    run_command(NEAP, "bench", *arguments, "--plan-only")
    assert "60 identical, 0 different, 0 without" in check_report(0)
    cache = (tmp_path / "cache").read_text()
    for field in ("digest", "report_digest"):
        (tmp_path / "cache").write_text(cache.replace(report["forecasts"][0][field], "0" * 64))
        assert "forecast-01 differs" in check_report(1)


def test_killed_hosts_resume_with_their_data(start_hosts, tmp_path):
    arguments = (*SMALL_MEMBER, "--link-rtt-ms=200", "--client-host", f"--control={HOST}:9090")
    arguments += ("--data-dir", tmp_path / "disks")
    hosts = start_hosts(*arguments)
    wait_until(lambda: len(list(tmp_path.glob("host-*/run-state"))) == 2, "the timed run has started")
    for host in hosts[1:]:
        host.kill()
        host.wait()
    wait_until(lambda: len(find_site_pids(tmp_path)) == 2, "only the sites of --control are left")
    start_hosts(*arguments, "--resume", indexes=(1, 2))
    report = json.loads([finish_command(host).stdout for host in (hosts[0], *hosts[3:])][0])
    assert report["correct"] and [entry["site"] for entry in report["interruptions"]] == [0, 1]
    late_host = start_hosts(*arguments, "--resume", indexes=(1,))[-1]
    assert "holds no interrupted run" in finish_command(late_host, expected_exit_code=1).stderr


def test_hosts_exit_if_one_never_starts(start_hosts):
    hosts = start_hosts("stencil", "--sites=6", "--timeout=10", indexes=(0, 1))
    assert "no answer" in finish_command(hosts[0], expected_exit_code=1).stderr
    finish_command(hosts[1], expected_exit_code=1)


def test_hosts_exit_if_host_0_is_killed(start_hosts, tmp_path):
    hosts = start_hosts(*ENDLESS_RUN, "--timeout=20")
    wait_until_tasks_run(tmp_path / "host-1")
    hosts[0].kill()
    for host in hosts[1:]:
        assert "no heartbeat from host 0" in finish_command(host, expected_exit_code=1).stderr


def test_interrupt_removes_sites_and_data(tmp_path):
    process = start_command(NEAP, "bench", *ENDLESS_RUN, "--dir", tmp_path)
    wait_until_tasks_run(tmp_path)
    assert len(find_site_pids(tmp_path)) >= 3
    process.send_signal(signal.SIGINT)
    finish_command(process, expected_exit_code=130)
    assert not find_site_pids(tmp_path) and not (tmp_path / "data").exists()


def test_run_that_times_out_still_reports_its_measurements():
    report = run_bench(*ENDLESS_RUN, "--run-timeout=1", expected_exit_code=1)
    assert "timed out" in report["errors"][0]
    assert report["efficiency"] is None and report["daemon_cpu_s"] > 0


@pytest.mark.parametrize(
    "arguments",
    [
        "unknown --sites=3",
        "stencil",
        "crash --sites=2",
        "stencil --sites=3 --task-ms=nan",
        "stencil --sites=3 --variant=update",
        "stencil --sites=3 --host-index=1",
        "stencil --sites=3 --host-count=2",
        "stencil --sites=3 --eighth",
        "stencil --sites=3 --slow-sites=1 --broken-sites=2",
        "stencil --sites=3 --power-cut=1:4",
        "stencil --sites=3 --power-cut=nan:1",
        "night --sites=6 --members=0",
        "night --sites=6 --members=2 --eighth",
        "night --sites=6 --resume",
        "night --sites=6 --client-host",
        "night --sites=6 --length=short",
        "night --sites=6 --length=long --tasks=100",
        "hot-items --sites=3 --variant=write-range --round-tasks=20000",
    ],
)
def test_bad_usage_is_refused(arguments):
    assert "see --help" in run_bench(*arguments.split(), expected_exit_code=2)["error"]


def test_existing_files_are_kept(tmp_path):
    (tmp_path / "data").write_text("kept")
    assert "is not empty" in run_bench("stencil", "--sites=3", "--dir", tmp_path, expected_exit_code=1)["error"]
    assert (
        "not a cache"
        in run_bench("night", "--sites=6", "--cache-file", tmp_path / "data", expected_exit_code=1)["error"]
    )
    assert (tmp_path / "data").read_text() == "kept"

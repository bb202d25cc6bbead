"""Plots reports of `neap bench --json` as SVG."""

import argparse
import json
import statistics
from collections import defaultdict
from pathlib import Path
from typing import Any

import matplotlib  # type: ignore[import]
from matplotlib.figure import Figure  # type: ignore[import]

Reports = dict[Path, dict[str, Any]]


def describe_setting(report: dict[str, Any]) -> str:
    return "one host" if report["sizes"]["host_count"] == 1 else "separate machines"


def plot_timelines(reports: Reports) -> Figure:
    """Draws online and busy sites against time, with one panel for each report."""
    figure = Figure(figsize=(8, 3 * len(reports)), layout="constrained")
    for axes, (path, report) in zip(figure.subplots(len(reports), squeeze=False).flat, reports.items()):
        timeline, sizes = report["timeline"], report["sizes"]
        axes.fill_between(timeline["time_s"], timeline["busy_sites"], alpha=0.6, linewidth=0, label="busy")
        axes.plot(timeline["time_s"], timeline["online_sites"], color="black", label="online")
        if fault_times_s := [fault["time_s"] for fault in report.get("faults", [])]:
            axes.vlines(fault_times_s, 0, sizes["site_count"], colors="tab:red", linestyles="dotted", label="crash")
        title = f"{path.stem}: {sizes['site_count']} sites, {sizes['core_count']} cores, {describe_setting(report)}"
        axes.set(title=title, xlabel="Time, s", ylabel="Sites", xlim=(0, report["makespan_s"]), ylim=(0, None))
        axes.legend()
    return figure


def plot_sites(reports: Reports) -> Figure:
    """Draws how busy each site was against time, the last to finish on top, with one panel for each report."""
    figure = Figure(figsize=(8, 4 * len(reports)), layout="constrained")
    for axes, (path, report) in zip(figure.subplots(len(reports), squeeze=False).flat, reports.items()):
        rows = [site["busy_percent"] for site in report["time_table"]["sites"]]
        extent = (0, report["makespan_s"], 0, len(rows))
        image = axes.imshow(rows, aspect="auto", vmin=0, vmax=100, interpolation="nearest", extent=extent)
        axes.set(title=f"{path.stem}: {describe_setting(report)}", xlabel="Time, s", ylabel="Sites")
        figure.colorbar(image, label="Workers in tasks, %")
    return figure


def plot_throughput(reports: Reports) -> Figure:
    """Draws hot-item updates a second against writers. Each report is a point, and the lines join the medians."""
    series: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    for report in reports.values():
        sizes = report["sizes"]
        label = ", ".join(
            [report["variant"], f"{sizes['task_ms']:g} ms", describe_setting(report), *sizes["site_options"]]
        )
        series[label][sizes["writer_count"]].append(report["updates_per_s"])
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    axes = figure.subplots()
    for label, rates in series.items():
        writer_counts = sorted(rates)
        (line,) = axes.plot(writer_counts, [statistics.median(rates[count]) for count in writer_counts], label=label)
        axes.scatter(*zip(*[(count, rate) for count in rates for rate in rates[count]]), s=12, color=line.get_color())
    axes.set(xlabel="Writers", ylabel="Updates a second", xlim=(0, None), ylim=(0, None))
    axes.legend()
    return figure


def main() -> None:
    plots = {"timeline": plot_timelines, "sites": plot_sites, "throughput": plot_throughput}
    required_fields = {"timeline": "timeline", "sites": "time_table", "throughput": "updates_per_s"}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot", choices=list(plots))
    parser.add_argument("reports", nargs="+", type=Path, help="JSON files")
    parser.add_argument("--output", type=Path, required=True, help="the SVG file to write")
    options = parser.parse_args()
    reports = {path: json.loads(path.read_text()) for path in options.reports}
    for path, report in reports.items():
        if report.get(required_fields[options.plot]) is None:
            parser.error(f"{path} has no data for a {options.plot} plot")
    # Text stays text, and the same reports give the same file.
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "neap"})
    plots[options.plot](reports).savefig(options.output, metadata={"Date": None})


if __name__ == "__main__":
    main()

"""Compares the forecasts of a report of `neap bench night` with references that were computed apart from its run."""

import argparse
import json
import sys
from pathlib import Path
from typing import NamedTuple


class Reference(NamedTuple):
    """A line of a --cache-file."""

    key: str
    digest: str
    cell_update_count: str
    owned_update_count: str
    useful_cpu_s: str
    report_format: str
    report_digest: str


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="the JSON report")
    parser.add_argument("cache_files", nargs="+", type=Path, help="files that --cache-file has written")
    options = parser.parse_args()
    try:
        report = json.loads(options.report.read_text())
        forecasts = report["forecasts"]
        lines = [line.split() for path in options.cache_files for line in path.read_text().splitlines()]
        references = {fields[0]: Reference(*fields) for fields in lines}
    except (OSError, ValueError, LookupError, TypeError) as error:
        parser.error(f"expected a report with forecasts, and cache files: {error!r}")
    identical_cell_counts = []
    different_count = unchecked_report_count = 0
    for forecast in forecasts:
        if (reference := references.get(forecast["key"])) is None:
            print(f"{forecast['name']} has no reference")
            continue
        has_same_format = reference.report_format == report.get("report_format")
        unchecked_report_count += not has_same_format
        if reference.digest != forecast["digest"] or (
            has_same_format and reference.report_digest != forecast["report_digest"]
        ):
            print(f"{forecast['name']} differs from its reference")
            different_count += 1
        else:
            identical_cell_counts.append(forecast["cell_count"])
    identical_count = len(identical_cell_counts)
    cell_share = sum(identical_cell_counts) / sum(forecast["cell_count"] for forecast in forecasts)
    print(
        f"{identical_count} identical, {different_count} different,",
        f"{len(forecasts) - identical_count - different_count} without a reference.",
        f"The identical ones have {cell_share:.1%} of the cells.",
        f"For {unchecked_report_count}, only the rasters and outflow.csv were compared.",
    )
    return 0 if identical_count == len(forecasts) else 1


if __name__ == "__main__":
    sys.exit(main())

"""Counts the random rivers that neap-flood runs rightly, refuses, and runs with water at a wrong edge.

Usage: random_rivers.py GENERATOR FIRST_SEED COUNT [--binary PATH]. Each end of a generated channel is on its own edge.
"""

import argparse
import collections
import csv
import json
import re
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy

from commands import NEAP_FLOOD, run_command

CELL_SIZE_M = 10
DURATION_S = 9000
EDGES = ("north", "south", "east", "west")


@dataclass
class River:
    elevations_m: numpy.ndarray
    inflow_cells: list[tuple[int, int]]  # Each is a row and a column.
    outlet_edges: set[str]
    discharge_m3_per_s: float = 20


def make_undulations(random: numpy.random.RandomState, count: int, length: int) -> numpy.ndarray:
    values = numpy.convolve(random.normal(size=count + length - 1), numpy.hanning(length), "valid")
    return values / values.std()


def generate_straight_river(seed: int) -> River:
    """A rectangular channel that falls to the south, with a tributary or a distributary on each side or none."""
    random = numpy.random.RandomState(seed)
    row_count, west_count, east_count = random.randint(60, 120), *random.choice([5, 8, 14, 25, 45], 2)
    width = random.randint(3, 7)
    channel = slice(west_count, west_count + width)
    slope = random.choice([0.00005, 0.0002, 0.0005, 0.001, 0.003])
    plain_m = 50 - CELL_SIZE_M * slope * numpy.arange(row_count)
    plain_m += random.choice([0, 0, 0.03, 0.1]) * make_undulations(random, row_count, 25)
    elevations_m = numpy.repeat(plain_m[:, None], west_count + width + east_count, axis=1)
    pools_m = random.choice([0, 0.05, 0.2]) * make_undulations(random, row_count, random.choice([9, 25, 61]))
    elevations_m[:, channel] += pools_m[:, None] - 3
    inflow_rows = random.choice([0, 3, *random.randint(0, row_count - 4, 4)], random.choice([1, 1, 2]), replace=False)
    river = River(elevations_m, [(row, west_count + 1) for row in inflow_rows], {"south"})
    for edge, side_m in [("west", elevations_m[:, west_count - 1 :: -1]), ("east", elevations_m[:, channel.stop :])]:
        if random.rand() < 0.4:
            row, count = random.randint(8, row_count - 12), side_m.shape[1]
            rises_m = CELL_SIZE_M * random.choice([-0.002, -0.0005, 0.0003, 0.001, 0.004]) * numpy.arange(1, count + 1)
            side_m += rises_m * (1 if rises_m[0] < 0 else random.randint(2))
            side_m[row : row + 3] = elevations_m[row + 1, west_count] + rises_m
            if rises_m[0] < 0:
                river.outlet_edges.add(edge)
            elif random.rand() < 0.3:
                river.inflow_cells.append((row + 1, 0 if edge == "west" else elevations_m.shape[1] - 1))
    elevations_m += random.normal(0, random.choice([0, 0.01, 0.03]), elevations_m.shape)
    return river


def generate_winding_river(seed: int) -> River:
    """Parabolic channels that meander through a rough valley in any direction, with up to two oblique branches."""
    random = numpy.random.RandomState(seed)
    size = random.randint(70, 110)
    rows, columns = numpy.indices((size, size))
    depth_m, side_slope = random.uniform(1.5, 4), random.choice([0.0005, 0.003, 0.02])
    slope = 10 ** random.uniform(-4, -2.2)
    positions = numpy.linspace(0, 1, 300)

    def trace_line(start: numpy.ndarray, end: numpy.ndarray) -> numpy.ndarray:
        normal = numpy.array([end[1] - start[1], start[0] - end[0]])
        offsets = random.uniform(-0.08, 0.08) * numpy.sin(numpy.pi * random.randint(1, 5) * positions)
        return start + positions[:, None] * (end - start) + offsets[:, None] * normal

    def carve_valley(line: numpy.ndarray, first_bed_m: float, fall: float, half_width: float) -> numpy.ndarray:
        squares = (rows[..., None] - line[:, 0]) ** 2 + (columns[..., None] - line[:, 1]) ** 2
        nearest, distances = squares.argmin(axis=2), numpy.sqrt(squares.min(axis=2))
        banks_m = first_bed_m + depth_m - fall * CELL_SIZE_M * numpy.linalg.norm(line[-1] - line[0]) * positions
        depths_m = depth_m + random.choice([0, 0.1, 0.3]) * make_undulations(random, 300, random.randint(20, 200))
        shape = numpy.maximum(1 - (distances / half_width) ** 2, 0)
        return banks_m[nearest] + side_slope * CELL_SIZE_M * distances - depths_m[nearest] * shape

    main_line = trace_line(*(numpy.array([row, size * random.uniform(0.3, 0.7)]) for row in (0, size - 1)))
    elevations_m = carve_valley(main_line, 50, slope, random.uniform(2.5, 7))
    inflow_index = random.choice([0, random.randint(40), random.randint(290)])
    points, outlet_edges = [main_line[inflow_index]], {"south"}
    for edge, column in [("west", 0), ("east", size - 1)]:
        if random.rand() < 0.35:
            index, is_outlet = random.randint(60, 240), random.rand() < 0.4
            end_row = numpy.clip(main_line[index, 0] + random.uniform(0, 25) * (1 if is_outlet else -1), 14, size - 15)
            line = trace_line(main_line[index], numpy.array([end_row, column]))
            bed_m = 50 - slope * CELL_SIZE_M * numpy.linalg.norm(main_line[-1] - main_line[0]) * positions[index]
            fall = slope * (random.uniform(0.7, 1.5) if is_outlet else -random.uniform(0.7, 4))
            elevations_m = numpy.minimum(elevations_m, carve_valley(line, bed_m, fall, random.uniform(2, 4)))
            outlet_edges |= {edge} if is_outlet else set()
            points += [line[random.randint(150, 300)]] if not is_outlet and random.rand() < 0.5 else []
    for block_size in (1, 4, 12):
        noise_m = random.normal(0, random.choice([0.005, 0.02, 0.05]), (size, size))
        elevations_m += noise_m[rows // block_size, columns // block_size]
    cells = [(round(row), round(column)) for row, column in points]
    for _ in range(random.randint(4)):
        elevations_m, cells = numpy.rot90(elevations_m), [(size - 1 - column, row) for row, column in cells]
        rotation = {"north": "west", "west": "south", "south": "east", "east": "north"}
        outlet_edges = {rotation[edge] for edge in outlet_edges}
    return River(elevations_m, cells, outlet_edges, 4 * depth_m)


GENERATORS = {"straight": generate_straight_river, "winding": generate_winding_river}


def format_gauges(rows: range, columns: range, row_count: int) -> str:
    """Returns a gauge along each side of a box of cells, whose discharge is positive outwards."""
    west, east = CELL_SIZE_M * columns.start, CELL_SIZE_M * columns.stop
    north, south = CELL_SIZE_M * (row_count - rows.start), CELL_SIZE_M * (row_count - rows.stop)
    corners = [[west, north], [east, north], [east, south], [west, south], [west, north]]
    lines = dict(zip(("north", "east", "south", "west"), zip(corners, corners[1:])))
    return "".join(f"[[gauge]]\nname = '{edge}'\nline = {list(line)}\n" for edge, line in lines.items())


def run_river(
    directory: Path, river: River, settings: str = "", binary: Path = NEAP_FLOOD, gauges: str = ""
) -> dict[str, float] | str:
    """Returns the final discharge out of each edge as a fraction of the inflows, or the error."""
    row_count, column_count = river.elevations_m.shape
    header = f"ncols {column_count}\nnrows {row_count}\nxllcorner 0\nyllcorner 0\ncellsize {CELL_SIZE_M}"
    elevations_m = numpy.nan_to_num(river.elevations_m, nan=-9999)
    numpy.savetxt(directory / "terrain.asc", elevations_m, "%.3f", header=f"{header}\nNODATA_value -9999", comments="")
    rows = "".join(f"{time_s},{river.discharge_m3_per_s}\n" for time_s in (0, DURATION_S))
    (directory / "inflow.csv").write_text(f"time_s,discharge_m3_per_s\n{rows}")
    settings += f"\nterrain = 'terrain.asc'\nduration_s = {DURATION_S}\nmanning_n = 0.035\n"
    for row, column in river.inflow_cells:
        point = [CELL_SIZE_M * (column + 0.5), CELL_SIZE_M * (row_count - row - 0.5)]
        settings += f"[[inflow]]\npoint = {point}\nfile = 'inflow.csv'\n"
    (directory / "river.toml").write_text(
        settings + (gauges or format_gauges(range(row_count), range(column_count), row_count))
    )
    arguments = ("run", directory / "river.toml", "--output-dir", directory / "output", "--sequential", "--json")
    [report] = json.loads(run_command(binary, *arguments, expected_exit_code=None).stdout)["forecasts"]
    if "error" in report:
        return str(report["error"])
    samples = read_final_samples(directory).values()
    total_m3_per_s = river.discharge_m3_per_s * len(river.inflow_cells)
    return {sample["gauge"]: float(sample["discharge_m3_per_s"]) / total_m3_per_s for sample in samples}


def read_final_samples(directory: Path) -> dict[str, dict[str, str]]:
    lines = (directory / "output/gauges.csv").read_text(encoding="utf-8-sig").splitlines()
    return {sample["gauge"]: sample for sample in csv.DictReader(lines)}


def is_right(directory: Path, river: River, shares: dict[str, float]) -> bool:
    """An outlet may be dry, as above the inflows or behind a sill, but must not hold water back."""
    samples = read_final_samples(directory)
    return all(
        shares[edge] > 0.001 or float(samples[edge]["depth_m"]) < 0.1
        if edge in river.outlet_edges
        else shares[edge] < 0.01
        for edge in EDGES
    )


def find_edge(shape: tuple[int, ...], point: list[float]) -> str:
    height_m, width_m = CELL_SIZE_M * numpy.array(shape)
    x, y = point
    return EDGES[numpy.argmin([height_m - y, y, width_m - x, x])]


def select_outlets(shape: tuple[int, ...], outlet_edges: set[str], error: str) -> str:
    """Returns the line of the error that lists all ends, without the points that are no outlets."""
    points = json.loads(max(re.findall("`river_outlets = (.*?)`", error), key=len))
    return f"river_outlets = {[point for point in points if find_edge(shape, point) in outlet_edges]}"


def judge_river(directory: Path, river: River, binary: Path = NEAP_FLOOD) -> str:
    """Returns "right" or "wrong", or for a refusal whether the line that it gives resolves it."""
    result = run_river(directory, river, binary=binary)
    if not isinstance(result, str):
        return "right" if is_right(directory, river, result) else "wrong"
    if "river_outlets" not in result:
        return "refused"
    settings = select_outlets(river.elevations_m.shape, river.outlet_edges, result)
    result = run_river(directory, river, settings, binary)
    if isinstance(result, str) and "river_outlets omits" in result:
        point = json.loads(re.findall(r"add (\[.*?\]) to it", result)[0])
        closed_edges = [find_edge(river.elevations_m.shape, point)]
        result = run_river(directory, river, f"{settings}\nclosed_edges = {closed_edges}", binary)
    return (
        "refused, resolved"
        if not isinstance(result, str) and is_right(directory, river, result)
        else "refused, unresolved"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("generator", choices=GENERATORS)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("--binary", type=Path, default=NEAP_FLOOD)
    arguments = parser.parse_args()
    seeds = collections.defaultdict(list)
    with tempfile.TemporaryDirectory() as directory:
        for seed in range(arguments.first_seed, arguments.first_seed + arguments.count):
            river = GENERATORS[arguments.generator](seed)
            seeds[judge_river(Path(directory), river, arguments.binary)].append(seed)
    for verdict, values in sorted(seeds.items()):
        print(f"{verdict}: {len(values)} {values if verdict in ('wrong', 'refused, unresolved') else ''}")


if __name__ == "__main__":
    main()

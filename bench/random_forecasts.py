#!/usr/bin/python3
"""Writes flood scenarios with random terrain, weather, rivers, tides and losses, for finish_estimates.py."""

import argparse
import random
from pathlib import Path

import numpy as np
import numpy.typing as npt

KINDS = ["storms", "storms", "storms", "rain", "river"]
SERIES_INTERVAL_COUNT = 24


def generate_rough_terrain(generator: random.Random, shape: tuple[int, int], cell_m: float) -> npt.NDArray[np.float64]:
    """Returns fractal hills with survey noise, around a winding valley that descends towards the last row."""
    noise = np.random.default_rng(generator.getrandbits(32))
    frequencies = np.hypot(*np.meshgrid(np.fft.rfftfreq(shape[1], 1), np.fft.fftfreq(shape[0], 1))) + 2 / max(shape)
    hills = np.fft.irfft2(np.fft.rfft2(noise.normal(size=shape)) / frequencies ** generator.uniform(2, 3), shape)
    rows, columns = np.indices(shape)
    valley_columns = shape[1] * (0.5 + 0.15 * np.sin(rows / shape[0] * generator.uniform(3, 12)))
    elevations: npt.NDArray[np.float64] = 0.03 * max(shape) * hills / hills.std()
    elevations += np.abs(columns - valley_columns) - generator.uniform(0.1, 0.6) * rows
    elevations *= cell_m * 10 ** generator.uniform(-2.5, -1.3)
    elevations += noise.normal(scale=generator.choice([0, 0.02, 0.1]), size=shape) - elevations.min()
    return elevations


def draw_peak_series(generator: random.Random) -> list[float]:
    """Returns values from 0 to 1 at equal intervals, with one or two peaks."""
    peaks = [(generator.uniform(0, 0.9), generator.uniform(0.1, 0.8)) for _ in range(generator.randint(1, 2))]
    return [
        max(0, *(1 - abs(index / SERIES_INTERVAL_COUNT - centre) / width for centre, width in peaks))
        for index in range(SERIES_INTERVAL_COUNT + 1)
    ]


def write_scenario(path: Path, kind: str, rank: int, generator: random.Random, options: argparse.Namespace) -> None:
    side = round(options.max_side / rank**0.5) if options.zipf else generator.randint(150, options.max_side)
    aspect = generator.uniform(0.8, 1.25)
    row_count, column_count = round(side / aspect), round(side * aspect)
    cell_m = generator.choice([2, 5, 10, 20, 30])
    duration_s = 1200 * round(generator.uniform(1, 3) * cell_m**0.6)
    settings = [f"duration_s = {duration_s}", f"members = {options.members}", f"seed = {generator.getrandbits(30)}"]
    settings.append(f"task_ms = {options.task_ms}")
    if generator.random() < 0.5:
        settings.append(f"terrain = {{columns = {column_count}, rows = {row_count}, cell_size_m = {cell_m}}}")
    else:
        elevations = generate_rough_terrain(generator, (row_count, column_count), cell_m)
        header = f"ncols {column_count}\nnrows {row_count}\nxllcorner 0\nyllcorner 0\ncellsize {cell_m}"
        np.savetxt(path.with_suffix(".asc"), elevations, "%.3f", header=header, comments="")
        settings.append(f"terrain = '{path.stem}.asc'")
    if kind != "river" or generator.random() < 0.3:
        settings.append(f"rainfall = '{path.stem}.csv'")
    if generator.random() < 0.3:
        settings.append(f"infiltration_mm_per_h = {generator.uniform(2, 20):.1f}")
    if kind == "storms":
        radius_m = side * cell_m * generator.uniform(0.15, 0.5)
        speed = side * cell_m / duration_s * generator.uniform(0.3, 4)
        settings.append(f"[storms]\ncount = {generator.randint(2, 6)}\nradius_m = {radius_m}\nspeed_m_per_s = {speed}")
    if kind == "river":
        settings.append("river_outlets = []")  # Closes the ends of its channel that would be ambiguous.
        settings.append(f"[[inflow]]\nedge = 'north'\nfile = '{path.stem}.csv'")
        if generator.random() < 0.5:
            settings.append(f"[[stage]]\nedge = 'south'\nfile = '{path.stem}.csv'")
    path.write_text("\n".join(settings) + "\n")

    peak_mm_per_h, peak_m3_per_s = generator.uniform(30, 160), generator.uniform(1, 6) * cell_m**1.5
    lines = ["time_s,rain_mm_per_h,discharge_m3_per_s,level_m"]
    for index, (rain, river) in enumerate(zip(draw_peak_series(generator), draw_peak_series(generator))):
        time_s = index * duration_s // SERIES_INTERVAL_COUNT
        lines.append(f"{time_s},{rain * peak_mm_per_h:.2f},{(0.1 + river) * peak_m3_per_s:.2f},{1 + river:.2f}")
    path.with_suffix(".csv").write_text("\n".join(lines) + "\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--count", type=int, default=5)
    parser.add_argument("--members", type=int, default=8)
    parser.add_argument("--max-side", type=int, default=600, help="of a terrain, in cells")
    parser.add_argument(
        "--zipf", action="store_true", help="give scenario n 1/n of the cells of the first, as in a night"
    )
    parser.add_argument("--task-ms", type=float, default=10, help="a lower value gives a member more tiles")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    generator = random.Random(options.seed)
    for index in range(options.count):
        kind = KINDS[index % len(KINDS)]
        write_scenario(options.output_directory / f"{index:03}-{kind}.toml", kind, index + 1, generator, options)


if __name__ == "__main__":
    main()

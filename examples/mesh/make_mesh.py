"""Writes the data set of the mesh example: irregular triangles of about 10 m over a valley with hollows."""

import argparse
from pathlib import Path

import numpy as np

SPACING_M = 10.0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--side", type=int, default=450, help="the mesh has twice the square of this many triangles")
    options = parser.parse_args()
    side: int = options.side
    generator = np.random.default_rng(1)

    row, column = np.divmod(np.arange((side + 1) ** 2), side + 1)
    x, y = SPACING_M * (np.stack([column, row]) + generator.uniform(-0.2, 0.2, (2, row.size)))
    bed = 0.01 * np.abs(x - x.mean()) + 0.002 * y + 0.3 * np.sin(x / 70) * np.sin(y / 90)

    # Each quadrilateral is cut along a random diagonal.
    first_nodes = np.flatnonzero((row < side) & (column < side))
    corners = first_nodes[:, np.newaxis] + [0, 1, side + 2, side + 1]
    corners = np.where(generator.random((len(corners), 1)) < 0.5, corners, np.roll(corners, 1, axis=1))
    triangles = corners[:, [0, 1, 2, 0, 2, 3]].reshape(-1, 3)

    options.output_directory.mkdir(parents=True, exist_ok=True)
    np.save(options.output_directory / "nodes.npy", np.column_stack([x, y, bed]))
    np.save(options.output_directory / "triangles.npy", np.ascontiguousarray(triangles, np.int64))


if __name__ == "__main__":
    main()

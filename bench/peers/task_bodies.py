"""The tasks that the peers run. They call the kernels of `neap bench` through ctypes, which releases the GIL."""

import ctypes
import functools
import os
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

WORKER_COUNT = 16
TILES_PER_WORKER = 16
TILE_COUNT = WORKER_COUNT * TILES_PER_WORKER
SIDE_COUNT = 4
HOT_ARRAYS_SHAPE = (16, 4096)
BUILD_DIRECTORY = Path(os.environ["NEAP_BUILD_DIR"])
ROUND_TASK_COUNT = int(os.environ["NEAP_ROUND_TASKS"])
UPDATES_PER_ROUND = WORKER_COUNT * ROUND_TASK_COUNT

Array = NDArray[Any]
Tile = tuple[Array, Array]  # The cells and the edges.
HotState = tuple[Array, int]  # The last round's arrays, and the digest of all rounds.

LIBRARY = ctypes.CDLL(str(BUILD_DIRECTORY / "bench" / "libpeer_kernels.so"))


def convert_arguments(*arguments: int | Array) -> list[ctypes.c_uint64]:
    """Every kernel parameter is a 64-bit integer or a pointer."""
    return [ctypes.c_uint64(value if isinstance(value, int) else value.ctypes.data) for value in arguments]


def call_kernel(name: str, *arguments: int | Array) -> int:
    function = getattr(LIBRARY, name)
    function.restype = ctypes.c_uint64
    return int(function(*convert_arguments(*arguments)))


def run_empty_task() -> int:
    return 1


@functools.cache
def get_neighbours(tile: int) -> list[int]:
    return [call_kernel("get_neighbour", tile, side) for side in range(SIDE_COUNT)]


def create_tile(tile: int) -> Tile:
    cells, edges = np.empty((128, 128, 3), np.float32), np.empty((SIDE_COUNT, 8 + 128 * 3 * 4), np.uint8)
    call_kernel("create_tile", tile, cells, edges)
    return cells, edges


def select_halos(neighbour_edges: Iterable[Array]) -> list[Array]:
    return [edges[side ^ 1] for side, edges in enumerate(neighbour_edges)]


def advance_tile(padding_steps: int, old_cells: Array, old_edges: Array, *neighbour_edges: Array) -> Tile:
    """The results of a task are immutable in Ray and Dask, so the step works on a copy."""
    cells, edges = old_cells.copy(), np.empty_like(old_edges)
    call_kernel("advance_tile", padding_steps, cells, old_edges, *select_halos(neighbour_edges), edges)
    return cells, edges


def advance_whole_tile(padding_steps: int, tile: Tile, *neighbours: Tile) -> Tile:
    """For Dask, whose tasks have one result."""
    return advance_tile(padding_steps, *tile, *(edges for _, edges in neighbours))


def sum_tile_hashes(tiles: list[Tile]) -> int:
    return sum(call_kernel("hash_tile", *tile) for tile in tiles) % (1 << 64)


def create_hot_state() -> HotState:
    arrays = np.zeros(HOT_ARRAYS_SHAPE, np.uint64)
    return arrays, call_kernel("hash_hot_arrays", 0, arrays)


def aggregate_updates(round_index: int, writer: int, state: HotState) -> Array:
    """Returns the sum of all updates that `writer` makes in one round."""
    targets = np.zeros(HOT_ARRAYS_SHAPE, np.uint64)
    first_update = writer * ROUND_TASK_COUNT
    call_kernel("aggregate_updates", round_index, first_update, first_update + ROUND_TASK_COUNT, state[0], targets)
    return targets


def generate_deltas(round_index: int, writer: int, state: HotState) -> Iterator[tuple[int, Array]]:
    """Yields the target index and the delta of each update that `writer` makes in one round."""
    for index in range(writer * ROUND_TASK_COUNT, (writer + 1) * ROUND_TASK_COUNT):
        delta = np.zeros(HOT_ARRAYS_SHAPE[1], np.uint64)
        yield call_kernel("compute_hot_delta", round_index, index, state[0], delta), delta


class Accumulator:
    """The actor that holds a round's arrays."""

    def __init__(self) -> None:
        self.arrays = np.zeros(HOT_ARRAYS_SHAPE, np.uint64)

    def add_delta(self, target: int, delta: Array) -> None:
        self.arrays[target] += delta

    def take_arrays(self) -> Array:
        arrays, self.arrays = self.arrays, np.zeros_like(self.arrays)
        return arrays


def finish_round(state: HotState, *partial_sums: Array) -> HotState:
    arrays = partial_sums[0].copy()
    for partial_sum in partial_sums[1:]:
        arrays += partial_sum
    return arrays, call_kernel("hash_hot_arrays", state[1] + UPDATES_PER_ROUND, arrays)

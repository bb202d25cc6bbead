"""Measures MPI, with a block of 4 x 4 tiles on each rank and one persistent message to each neighbouring rank.

All ranks run this script. They use rank 0's timings, so that they choose the same run sizes.
"""

import time
from collections.abc import Callable

import numpy as np
from mpi4py import MPI  # type: ignore[import]

import task_bodies
from measurements import Timing, record_rows
from peer import Peer
from task_bodies import SIDE_COUNT, TILE_COUNT, TILES_PER_WORKER, Array, Tile, get_neighbours

WORLD = MPI.COMM_WORLD


class Mpi(Peer):
    def measure_costs_s(self) -> Array:
        costs_s = super().measure_costs_s() if WORLD.rank == 0 else np.zeros(2)
        request = WORLD.Ibcast(costs_s)
        while not request.Test():
            time.sleep(0.01)  # A blocking call would spin on the cores that rank 0 is timing.
        return costs_s

    def advance_tiles(
        self, padding_steps: int, step_count: int, on_start: Callable[[], None]
    ) -> tuple[float, list[Tile]]:
        indexes = range(WORLD.rank * TILES_PER_WORKER, (WORLD.rank + 1) * TILES_PER_WORKER)
        tiles = {tile: task_bodies.create_tile(tile) for tile in indexes}
        # The edges of all tiles, by the parity of the step that reads them.
        edges = np.zeros((2, TILE_COUNT, *tiles[indexes[0]][1].shape), np.uint8)
        edges[0, indexes] = [tile_edges for _, tile_edges in tiles.values()]
        calls = [
            [
                task_bodies.convert_arguments(
                    padding_steps,
                    cells,
                    edges[parity, tile],
                    *task_bodies.select_halos(edges[parity, other] for other in get_neighbours(tile)),
                    edges[1 - parity, tile],
                )
                for tile, (cells, _) in tiles.items()
            ]
            for parity in (0, 1)
        ]
        sides = np.arange(SIDE_COUNT)[:, np.newaxis]
        senders = np.array(
            [[tile for tile in tiles if get_neighbours(tile)[side] not in tiles] for side in range(SIDE_COUNT)]
        )
        receivers = np.array([get_neighbours(tile) for tile in range(TILE_COUNT)])[senders, sides]
        outgoing, incoming = edges[0][senders, sides], edges[0][senders, sides]
        ranks = receivers[:, 0] // TILES_PER_WORKER
        requests = [WORLD.Recv_init(incoming[side], rank, tag=side ^ 1) for side, rank in enumerate(ranks)]
        requests += [WORLD.Send_init(outgoing[side], rank, tag=side) for side, rank in enumerate(ranks)]

        on_start()
        WORLD.Barrier()
        start_s = time.perf_counter()
        for step in range(step_count):
            outgoing[:] = edges[step % 2][senders, sides]
            MPI.Prequest.Startall(requests)
            MPI.Request.Waitall(requests)
            edges[step % 2][receivers, sides ^ 1] = incoming
            for arguments in calls[step % 2]:
                task_bodies.LIBRARY.advance_tile(*arguments)
        WORLD.Barrier()
        wall_s = WORLD.bcast(time.perf_counter() - start_s)
        for request in requests:
            request.Free()
        return wall_s, WORLD.allreduce([(cells, edges[step_count % 2, tile]) for tile, (cells, _) in tiles.items()])

    def run_hot_rounds(self, round_count: int) -> Timing:
        WORLD.Barrier()
        return Timing(WORLD.bcast(super().run_hot_rounds(round_count).wall_s))

    def advance_rounds(self, round_count: int) -> int:
        state = task_bodies.create_hot_state()
        for round_index in range(round_count):
            arrays = task_bodies.aggregate_updates(round_index, WORLD.rank, state)
            WORLD.Allreduce(MPI.IN_PLACE, arrays)
            state = task_bodies.finish_round(state, arrays)
        return state[1]


if __name__ == "__main__":
    record_rows(Mpi(), writes_results=WORLD.rank == 0)

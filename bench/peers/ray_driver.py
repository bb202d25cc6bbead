"""Measures Ray, without task events.

Its fastest configuration is one raylet with 16 CPUs, which keeps all results in shared memory. Losing a node takes
one raylet for each worker, so the kill row uses that, with soft node affinity and 200 ms health checks.
"""

import contextlib
import os
import sys
import time
from collections.abc import Callable
from typing import Any

import psutil  # type: ignore[import]
import ray  # type: ignore[import]
from ray.cluster_utils import Cluster  # type: ignore[import]
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy  # type: ignore[import]

import task_bodies
from measurements import Timing, record_rows
from peer import Peer, check_answer
from task_bodies import TILE_COUNT, TILES_PER_WORKER, WORKER_COUNT, Tile, get_neighbours

NODE_OPTIONS = {"node_ip_address": "127.0.0.1", "include_dashboard": False}
HEALTH_CHECKS = {
    "health_check_initial_delay_ms": 0,
    "health_check_period_ms": 200,
    "health_check_timeout_ms": 1000,
    "health_check_failure_threshold": 3,
}

run_empty_task = ray.remote(task_bodies.run_empty_task)
# The cells go to the object store, and the small edges are returned inline.
create_tile = ray.remote(num_returns=2)(task_bodies.create_tile)
advance_tile = ray.remote(num_returns=2)(task_bodies.advance_tile)
aggregate_updates = ray.remote(task_bodies.aggregate_updates)
finish_round = ray.remote(task_bodies.finish_round)
Accumulator = ray.remote(num_cpus=0)(task_bodies.Accumulator)


def send_updates(actor: Any, round_index: int, writer: int, state: task_bodies.HotState) -> None:
    for target, delta in task_bodies.generate_deltas(round_index, writer, state):
        ray.get(actor.add_delta.remote(target, delta))


class Ray(Peer):
    def __init__(self, node_count: int) -> None:
        self.cluster = Cluster()
        self.cluster.add_node(
            num_cpus=WORKER_COUNT - node_count,
            object_store_memory=1 << 30,
            _system_config={"task_events_report_interval_ms": 0} | (HEALTH_CHECKS if node_count else {}),
            **NODE_OPTIONS,
        )
        self.nodes = [self.start_node() for _ in range(node_count)]
        self.cluster.wait_for_nodes()
        ray.init(address=self.cluster.address, _node_ip_address="127.0.0.1", log_to_driver=False)

    def start_node(self) -> Any:
        return self.cluster.add_node(wait=False, num_cpus=1, object_store_memory=512 << 20, **NODE_OPTIONS)

    def bind_to_nodes(self, function: Any) -> list[Any]:
        """Returns the remote function for each tile."""
        if not self.nodes:
            return [function] * TILE_COUNT
        strategies = [NodeAffinitySchedulingStrategy(node.node_id, soft=True) for node in self.nodes]
        return [
            function.options(scheduling_strategy=strategies[tile // TILES_PER_WORKER]) for tile in range(TILE_COUNT)
        ]

    def run_empty_tasks(self, task_count: int) -> Timing:
        start_s = time.perf_counter()
        check_answer(sum(ray.get([run_empty_task.remote() for _ in range(task_count)])), task_count)
        return Timing(time.perf_counter() - start_s)

    def advance_tiles(
        self, padding_steps: int, step_count: int, on_start: Callable[[], None]
    ) -> tuple[float, list[Tile]]:
        functions = self.bind_to_nodes(advance_tile)
        tiles = [function.remote(tile) for tile, function in enumerate(self.bind_to_nodes(create_tile))]
        ray.get([edges for _, edges in tiles])
        on_start()
        start_s = time.perf_counter()
        for _ in range(step_count):
            tiles = [
                function.remote(padding_steps, *tiles[tile], *(tiles[other][1] for other in get_neighbours(tile)))
                for tile, function in enumerate(functions)
            ]
        ray.wait([cells for cells, _ in tiles], num_returns=TILE_COUNT, fetch_local=False)
        return time.perf_counter() - start_s, [ray.get(tile) for tile in tiles]

    def advance_rounds(self, round_count: int) -> int:
        state = ray.put(task_bodies.create_hot_state())
        for round_index in range(round_count):
            partial_sums = [aggregate_updates.remote(round_index, writer, state) for writer in range(WORKER_COUNT)]
            state = finish_round.remote(state, *partial_sums)
        return int(ray.get(state)[1])

    def advance_actor_rounds(self, round_count: int) -> int:
        actor, run_writer, state = Accumulator.remote(), ray.remote(send_updates), task_bodies.create_hot_state()
        for round_index in range(round_count):
            shared_state = ray.put(state)
            ray.get([run_writer.remote(actor, round_index, writer, shared_state) for writer in range(WORKER_COUNT)])
            state = task_bodies.finish_round(state, ray.get(actor.take_arrays.remote()))
        return state[1]

    def kill_worker(self) -> None:
        raylet = psutil.Process(self.nodes[-1].all_processes["raylet"][0].process.pid)
        for process in [raylet, *raylet.children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()

    def restart_worker(self) -> None:
        self.nodes[-1] = self.start_node()


if __name__ == "__main__":
    record_rows(Ray(WORKER_COUNT if "kill" in sys.argv else 0))
    os._exit(0)  # The isolation command ends the cluster's processes.

"""Measures Dask: a scheduler and one-thread workers over TCP. A run is one graph, with preferred workers."""

import os
import subprocess
import time
import uuid
from collections.abc import Callable
from typing import Any

from dask.highlevelgraph import HighLevelGraph, MaterializedLayer  # type: ignore[import]
from dask.task_spec import Task, TaskRef  # type: ignore[import]
from distributed import Client, wait  # type: ignore[import]

import task_bodies
from measurements import Timing, record_rows
from peer import Peer, check_answer
from task_bodies import TILE_COUNT, TILES_PER_WORKER, WORKER_COUNT, Tile, get_neighbours

SCHEDULER_ADDRESS = "tcp://127.0.0.1:8786"
SERVER_OPTIONS = ["--host", "127.0.0.1", "--no-dashboard", "--dashboard-address", "127.0.0.1:0"]
SETTINGS = {
    "DASK_LOGGING__DISTRIBUTED": "error",
    "DASK_DISTRIBUTED__SCHEDULER__WORKER_SATURATION": "inf",
    "DASK_DISTRIBUTED__SCHEDULER__WORK_STEALING": "False",
    "DASK_DISTRIBUTED__WORKER__PROFILE__ENABLED": "False",
    "DASK_DISTRIBUTED__COMM__TIMEOUTS__CONNECT": "1s",
}


def start_worker(index: int) -> subprocess.Popen[bytes]:
    options = ["--name", f"worker{index}", "--nthreads", "1", "--no-nanny", "--memory-limit", "4GiB"]
    return subprocess.Popen(["dask", "worker", SCHEDULER_ADDRESS, *options, *SERVER_OPTIONS], env=os.environ | SETTINGS)


def send_updates(actor: Any, round_index: int, writer: int, state: task_bodies.HotState) -> None:
    for target, delta in task_bodies.generate_deltas(round_index, writer, state):
        actor.add_delta(target, delta).result()


def finish_actor_round(actor: Any, state: task_bodies.HotState, *_writer_results: None) -> task_bodies.HotState:
    return task_bodies.finish_round(state, actor.take_arrays().result())


class Dask(Peer):
    def __init__(self) -> None:
        self.scheduler = subprocess.Popen(
            ["dask", "scheduler", "--port", "8786", *SERVER_OPTIONS], env=os.environ | SETTINGS
        )
        self.workers = [start_worker(index) for index in range(WORKER_COUNT)]
        self.client = Client(SCHEDULER_ADDRESS)
        self.client.wait_for_workers(WORKER_COUNT)

    def submit_graph(self, tasks: list[Any], output_count: int, has_placement: bool = True) -> list[Any]:
        """Returns the futures of the last `output_count` tasks. A task's key ends with its preferred worker."""
        annotations = {"workers": lambda key: [f"worker{key[-1]}"], "allow_other_workers": True}
        layer = MaterializedLayer(
            {task.key: task for task in tasks}, annotations=annotations if has_placement else None
        )
        graph = HighLevelGraph({"tasks": layer}, {"tasks": set()})
        return list(self.client.get(graph, [task.key for task in tasks[-output_count:]], sync=False))

    def wait_until_idle(self) -> None:
        """Keeps the release of the previous run's tasks out of the next run."""
        deadline_s = time.monotonic() + 5
        while time.monotonic() < deadline_s and self.client.run_on_scheduler(
            lambda dask_scheduler: len(dask_scheduler.tasks)
        ):
            time.sleep(0.05)

    def run_empty_tasks(self, task_count: int) -> Timing:
        self.wait_until_idle()
        name = f"empty-{uuid.uuid4().hex}"
        start_s = time.perf_counter()
        tasks = [Task((name, index), task_bodies.run_empty_task) for index in range(task_count)]
        futures = self.submit_graph(tasks, task_count, has_placement=False)
        check_answer(sum(self.client.gather(futures)), task_count)
        return Timing(time.perf_counter() - start_s)

    def advance_tiles(
        self, padding_steps: int, step_count: int, on_start: Callable[[], None]
    ) -> tuple[float, list[Tile]]:
        self.wait_until_idle()
        token = uuid.uuid4().hex
        keys = [(tile, tile // TILES_PER_WORKER) for tile in range(TILE_COUNT)]
        tasks = [Task((f"create-{token}", *key), task_bodies.create_tile, key[0]) for key in keys]
        initial_tiles = self.submit_graph(tasks, TILE_COUNT)
        wait(initial_tiles)
        on_start()
        start_s = time.perf_counter()
        tasks, tiles = [], initial_tiles
        for step in range(step_count):
            for tile, key in enumerate(keys):
                inputs = [tiles[other] for other in [tile, *get_neighbours(tile)]]
                tasks.append(
                    Task((f"advance-{token}", step, *key), task_bodies.advance_whole_tile, padding_steps, *inputs)
                )
            tiles = [TaskRef(task.key) for task in tasks[-TILE_COUNT:]]
        futures = self.submit_graph(tasks, TILE_COUNT)
        wait(futures)
        return time.perf_counter() - start_s, self.client.gather(futures)

    def time_rounds(self, advance_rounds: Callable[[int], int], round_count: int) -> Timing:
        self.wait_until_idle()
        return super().time_rounds(advance_rounds, round_count)

    def advance_rounds(self, round_count: int) -> int:
        token = uuid.uuid4().hex
        tasks = [Task((f"create-{token}", 0), task_bodies.create_hot_state)]
        for index in range(round_count):
            state = TaskRef(tasks[-1].key)
            keys = [(f"aggregate-{token}", index, writer) for writer in range(WORKER_COUNT)]
            tasks += [Task(key, task_bodies.aggregate_updates, index, key[-1], state) for key in keys]
            tasks.append(Task((f"finish-{token}", index, 0), task_bodies.finish_round, state, *map(TaskRef, keys)))
        return int(self.submit_graph(tasks, 1)[0].result()[1])

    def advance_actor_rounds(self, round_count: int) -> int:
        def submit_to(worker: int, *call: Any, **options: Any) -> Any:
            return self.client.submit(*call, workers=[f"worker{worker}"], pure=False, **options)

        actor_future = submit_to(0, task_bodies.Accumulator, actor=True)
        actor, state = actor_future.result(), submit_to(0, task_bodies.create_hot_state)
        for index in range(round_count):
            writers = [submit_to(writer, send_updates, actor, index, writer, state) for writer in range(WORKER_COUNT)]
            state = submit_to(0, finish_actor_round, actor, state, *writers)
        return int(state.result()[1])

    def kill_worker(self) -> None:
        self.workers[-1].kill()

    def restart_worker(self) -> None:
        self.workers[-1] = start_worker(WORKER_COUNT - 1)


if __name__ == "__main__":
    record_rows(Dask())

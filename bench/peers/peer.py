"""What the peers' drivers share: calibration, verification and the timing of a kill."""

import threading
import time
from abc import abstractmethod
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from measurements import System, Timing
from task_bodies import TILE_COUNT, UPDATES_PER_ROUND, WORKER_COUNT, Array, Tile, call_kernel, sum_tile_hashes

RESTART_DELAY_S = 3


def check_answer(answer: int, expected_answer: int) -> None:
    if answer != expected_answer:
        raise RuntimeError(f"the answer is {answer}, expected {expected_answer}")


class Peer(System):
    @abstractmethod
    def advance_tiles(
        self, padding_steps: int, step_count: int, on_start: Callable[[], None]
    ) -> tuple[float, list[Tile]]:
        """Returns the wall time and the final tiles. Creating and collecting the tiles is not timed."""

    @abstractmethod
    def advance_rounds(self, round_count: int) -> int:
        """Returns the digest of all rounds."""

    def advance_actor_rounds(self, round_count: int) -> int:
        """As advance_rounds, but each writer sends each update to one actor, and waits for it."""
        raise NotImplementedError

    def kill_worker(self) -> None:
        raise NotImplementedError

    def restart_worker(self) -> None:
        raise NotImplementedError

    def measure_costs_s(self) -> Array:
        """Returns the CPU seconds of a padding step and of a tile sweep."""
        costs_s = np.zeros(4)
        call_kernel("measure_costs", WORKER_COUNT, costs_s)
        return costs_s[[0, 2]]

    def advance_tiles_with_kill(
        self, padding_steps: int, step_count: int, kill_after_s: float
    ) -> tuple[float, list[Tile]]:
        """The run takes a thread of its own, because Ray starts a node only from the main thread."""
        has_started = threading.Event()
        with ThreadPoolExecutor() as executor:
            run = executor.submit(self.advance_tiles, padding_steps, step_count, has_started.set)
            run.add_done_callback(lambda _: has_started.set())
            has_started.wait()
            time.sleep(kill_after_s)
            self.kill_worker()
            time.sleep(RESTART_DELAY_S)
            self.restart_worker()
            return run.result()

    def run_stencil(self, task_ms: float, step_count: int, kill_after_s: float | None = None) -> Timing:
        initial_costs_s = self.measure_costs_s()
        padding_steps = int(max(0, task_ms / 1e3 - initial_costs_s[1]) / initial_costs_s[0])
        if kill_after_s is None:
            wall_s, tiles = self.advance_tiles(padding_steps, step_count, lambda: None)
        else:
            wall_s, tiles = self.advance_tiles_with_kill(padding_steps, step_count, kill_after_s)
        check_answer(sum_tile_hashes(tiles), call_kernel("get_stencil_answer", step_count, padding_steps))
        step_s, sweep_s = (initial_costs_s + self.measure_costs_s()) / 2
        return Timing(wall_s, TILE_COUNT * step_count * (padding_steps * step_s + sweep_s))

    def run_hot_rounds(self, round_count: int) -> Timing:
        return self.time_rounds(self.advance_rounds, round_count)

    def run_separate_updates(self, round_count: int) -> Timing:
        return self.time_rounds(self.advance_actor_rounds, round_count)

    def time_rounds(self, advance_rounds: Callable[[int], int], round_count: int) -> Timing:
        start_s = time.perf_counter()
        digest = advance_rounds(round_count)
        wall_s = time.perf_counter() - start_s
        check_answer(digest, call_kernel("get_hot_items_answer", round_count, UPDATES_PER_ROUND))
        return Timing(wall_s)

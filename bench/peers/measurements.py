"""Measures rows of the comparison on one system. Every system goes through this code, so its runs are equally long."""

import functools
import json
import math
import sys
from abc import ABC, abstractmethod
from collections.abc import Callable
from dataclasses import dataclass

from task_bodies import UPDATES_PER_ROUND, WORKER_COUNT

TASK_DURATIONS_MS = [0.03, 0.1, 0.3, 1, 3, 10, 30, 100]
# Bounds the share of the start and the tail in a stencil run.
MIN_STEP_COUNT = 8


@dataclass(frozen=True)
class Timing:
    wall_s: float
    sequential_s: float = 0

    def get_efficiency(self) -> float:
        return self.sequential_s / (WORKER_COUNT * self.wall_s)


class System(ABC):
    """Each run raises an exception if its answer is wrong."""

    def run_empty_tasks(self, task_count: int) -> Timing:
        raise NotImplementedError

    @abstractmethod
    def run_stencil(self, task_ms: float, step_count: int, kill_after_s: float | None = None) -> Timing:
        """With `kill_after_s`, one worker is killed at that time, and started again 3 s later."""

    @abstractmethod
    def run_hot_rounds(self, round_count: int) -> Timing:
        """A round has UPDATES_PER_ROUND updates."""

    @abstractmethod
    def run_separate_updates(self, round_count: int) -> Timing:
        """As run_hot_rounds, but the program hands each update to the system separately."""


class Measurements:
    def __init__(self, system: System, duration_s: float) -> None:
        self.system = system
        self.duration_s = duration_s
        self.stencil_runs: dict[float, tuple[int, Timing]] = {}

    def run_for_duration(self, run: Callable[[int], Timing], size: int, min_size: int = 1) -> tuple[int, Timing]:
        """Grows `size` until a run lasts about duration_s. The shorter runs warm the system up."""
        timing = run(size)
        while True:
            size = max(min_size, math.ceil(size * min(30, self.duration_s / timing.wall_s)))
            timing = run(size)
            if timing.wall_s >= 0.7 * self.duration_s:
                return size, timing

    def measure_efficiency(self, task_ms: float) -> float:
        if task_ms not in self.stencil_runs:
            run = functools.partial(self.system.run_stencil, task_ms)
            self.stencil_runs[task_ms] = self.run_for_duration(run, 1 if task_ms > 10 else 3, MIN_STEP_COUNT)
        return self.stencil_runs[task_ms][1].get_efficiency()

    def measure_shortest_task_ms(self) -> float:
        """Interpolates in log(duration) where efficiency crosses 50%. Returns 0 or infinity outside the range."""
        low, high = -1, len(TASK_DURATIONS_MS)
        while high - low > 1:
            middle = (low + high) // 2
            low, high = (low, middle) if self.measure_efficiency(TASK_DURATIONS_MS[middle]) >= 0.5 else (middle, high)
        if low < 0 or high == len(TASK_DURATIONS_MS):
            return 0 if low < 0 else math.inf
        low_ms, high_ms = TASK_DURATIONS_MS[low], TASK_DURATIONS_MS[high]
        low_efficiency, high_efficiency = self.measure_efficiency(low_ms), self.measure_efficiency(high_ms)
        return low_ms * math.pow(high_ms / low_ms, (0.5 - low_efficiency) / (high_efficiency - low_efficiency))

    def measure_kill_loss_s(self) -> float:
        self.measure_efficiency(10)
        step_count, baseline = self.stencil_runs[10]
        return self.system.run_stencil(10, step_count, baseline.wall_s / 2).wall_s - baseline.wall_s

    def measure_row(self, row: str) -> float:
        if row == "empty-tasks":
            task_count, timing = self.run_for_duration(self.system.run_empty_tasks, 2000)
            return task_count / timing.wall_s
        if row in ("hot-items", "hot-actor"):
            run = self.system.run_hot_rounds if row == "hot-items" else self.system.run_separate_updates
            round_count, timing = self.run_for_duration(run, 3)
            return round_count * UPDATES_PER_ROUND / timing.wall_s
        if row == "shortest-task":
            return self.measure_shortest_task_ms()
        if row == "kill":
            return self.measure_kill_loss_s()
        return 100 * self.measure_efficiency(float(row.removeprefix("stencil-")))


def record_rows(system: System, writes_results: bool = True) -> None:
    """Runs a driver's command line, RESULTS_FILE DURATION_S ROW..., and appends one JSON line for each row."""
    results_path, duration_s, *rows = sys.argv[1:]
    measurements = Measurements(system, float(duration_s))
    for row in rows:
        value = measurements.measure_row(row)
        if writes_results:
            with open(results_path, "a") as results_file:
                print(json.dumps([row, value]), file=results_file)

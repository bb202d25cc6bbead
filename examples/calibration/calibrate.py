"""Scores 1,000 parameter sets of a runoff model on the pool. One set is invalid. Usage: calibrate.py [--local]"""

import sys

import neap
import numpy as np
from numpy.typing import NDArray

RAIN_MM = np.random.default_rng(1).gamma(0.3, 10, 3650)


def simulate_runoff(runoff_fraction: float, storage_days: float) -> NDArray[np.float64]:
    if storage_days <= 0:
        raise ValueError(f"storage_days is {storage_days}, expected a positive value")
    response = np.exp(-np.arange(200) / storage_days)
    return np.convolve(runoff_fraction * RAIN_MM, response / response.sum())[: len(RAIN_MM)]


def compute_efficiency(runoff_fraction: float, storage_days: float) -> float:
    """Returns the Nash-Sutcliffe efficiency against synthetic observations."""
    observed = simulate_runoff(0.4, 12)
    return float(1 - np.mean((simulate_runoff(runoff_fraction, storage_days) - observed) ** 2) / np.var(observed))


def main() -> None:
    parameter_sets = [(fraction / 40, float(days)) for fraction in range(1, 41) for days in range(1, 26)]
    parameter_sets[500] = (0.5, -1)
    pool = neap.start_local() if "--local" in sys.argv else neap.connect()
    with pool, pool.executor() as executor:
        futures = {parameters: executor.submit(compute_efficiency, *parameters) for parameters in parameter_sets}
    scores = {}
    for parameters, future in futures.items():
        if error := future.exception():
            print(f"{parameters} failed: {error}")
        else:
            scores[parameters] = future.result()
    print(
        f"{len(scores)} sets, of mean efficiency {np.mean(list(scores.values()))}; best:",
        max(scores, key=scores.__getitem__),
    )


if __name__ == "__main__":
    main()

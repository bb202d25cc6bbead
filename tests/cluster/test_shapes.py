"""The wavefront, shuffle, pipeline and mesh examples against plain loops."""

import functools
import io
import subprocess
import sys

import numpy as np
import pytest

from commands import NEAP, SOURCE_DIRECTORY, get_module_path, run_command

MULTIPLIER = 0x9E3779B97F4A7C15


def hash_index(index):
    return index * index * MULTIPLIER % 2**64


def compute_edit_distance(length):
    row_symbols, column_symbols = ([hash_index(2 * i + sequence) >> 62 for i in range(length)] for sequence in (0, 1))
    distances = list(range(length + 1))
    for row_symbol in row_symbols:
        above, distances = distances, [distances[0] + 1]
        for j, column_symbol in enumerate(column_symbols):
            distances.append(min(above[j] + (row_symbol != column_symbol), above[j + 1] + 1, distances[j] + 1))
    return distances[-1]


def compute_sort_checksum(key_count):
    keys = sorted(hash_index(index) >> 32 for index in range(key_count))
    return sum(rank * key for rank, key in enumerate(keys)) % 2**64


def compute_pipeline_checksum(chunk_count, words_per_chunk, stage_count):
    checksum = 0
    for chunk in range(chunk_count):
        words = list(range(chunk * words_per_chunk, (chunk + 1) * words_per_chunk))
        for _ in range(stage_count):
            state = 0
            for index, word in enumerate(words):
                state = (state + word) % 2**64
                words[index] = state = (state ^ state >> 29) * MULTIPLIER % 2**64
        checksum += sum(words)
    return checksum % 2**64


@functools.cache
def list_cases():
    """Returns the example, its arguments and its expected output for each run."""
    return [
        ("wavefront", [24, 40], f"edit distance: {compute_edit_distance(24 * 40)}\n"),
        ("shuffle", [16, 50_000], f"keys: 800000\nchecksum: {compute_sort_checksum(800_000)}\n"),
        ("shuffle", [8, 3], f"keys: 24\nchecksum: {compute_sort_checksum(24)}\n"),
        ("pipeline", [24, 40_000, 3, 12], f"checksum: {compute_pipeline_checksum(24, 40_000, 3)}\n"),
    ]


@pytest.mark.parametrize(
    "site_options",
    [[], ["--ship-each-write"], ["--move-frames"], ["--no-speculation"]],
    ids=str,
)
def test_outputs_equal_the_plain_loops(start_cluster, site_options):
    cluster = start_cluster(4, *site_options)
    for example, arguments, expected_output in list_cases():
        assert cluster.run_neap("run", get_module_path(example), "--", *arguments).stdout.decode() == expected_output


def advance_mesh(nodes, triangles, duration_s):
    """The scheme of the mesh example on the whole mesh, in double precision."""
    corners = nodes[triangles]
    centres = corners.mean(axis=1)
    sides = np.roll(corners, -1, axis=1)[..., :2] - corners[..., :2]
    areas = np.abs(sides[:, 0, 0] * sides[:, 1, 1] - sides[:, 0, 1] * sides[:, 1, 0]) / 2
    lengths = np.linalg.norm(sides, axis=2)
    node_pairs = np.sort(np.stack([triangles, np.roll(triangles, -1, axis=1)], axis=2), axis=2)
    keys = (node_pairs @ [len(nodes), 1]).ravel()
    order = np.argsort(keys, kind="stable")
    shared = np.flatnonzero(np.diff(keys[order]) == 0)
    first, second, length = order[shared] // 3, order[shared + 1] // 3, lengths.ravel()[order[shared]]
    distance = np.linalg.norm(centres[first, :2] - centres[second, :2], axis=1)
    bed, depth, discharge, time_s = centres[:, 2], np.zeros(len(triangles)), np.zeros(len(shared)), 0
    while time_s < duration_s:
        max_rate_squared = max((9.81 * depth / (2 * areas / lengths.sum(axis=1)) ** 2).max(), 1)
        step_s = min(0.7 / np.sqrt(max_rate_squared), duration_s - time_s)
        level = bed + depth
        flow_depth = np.maximum(level[first], level[second]) - np.maximum(bed[first], bed[second])
        friction = 0.03**2 * np.abs(discharge) / np.maximum(flow_depth, 1e-4) ** (7 / 3)
        discharge -= 9.81 * flow_depth * step_s * (level[second] - level[first]) / distance
        discharge *= (flow_depth > 1e-4) / (1 + 9.81 * step_s * friction)
        limit = (depth * areas)[np.where(discharge > 0, first, second)] / (3 * step_s * length)
        discharge = np.clip(discharge, -limit, limit)
        inflow = np.bincount(second, discharge * length, len(bed)) - np.bincount(first, discharge * length, len(bed))
        depth += step_s * (inflow / areas + 0.06 / 3600)
        time_s += step_s
    return depth


@pytest.fixture
def mesh_directory(tmp_path):
    script = SOURCE_DIRECTORY / "examples" / "mesh" / "make_mesh.py"
    subprocess.run([sys.executable, script, tmp_path / "mesh", "--side=40"], check=True)
    return tmp_path / "mesh"


def run_mesh_locally(directory, *arguments, options=(), **run_options):
    command = ["run", get_module_path("mesh"), "--local", "--data-set", f"mesh={directory}", *options]
    return run_command(NEAP, *command, "--", *arguments, **run_options)


@pytest.mark.parametrize("time_step_lag", [0, 2])
def test_the_mesh_solver_gives_the_same_bytes_for_any_partition(cluster, mesh_directory, time_step_lag):
    whole_output = run_mesh_locally(mesh_directory, 300, 1, time_step_lag).stdout
    nodes, triangles = (np.load(mesh_directory / name) for name in ("nodes.npy", "triangles.npy"))
    expected_depths = advance_mesh(nodes, triangles, 300)
    assert np.ptp(expected_depths) > 0.005
    np.testing.assert_allclose(np.load(io.BytesIO(whole_output)), expected_depths, atol=1e-4)

    assert run_mesh_locally(mesh_directory, 300, 7, time_step_lag, options=["--check"]).stdout == whole_output
    cluster.run_neap("put", "mesh", mesh_directory)
    result = cluster.run_neap("run", get_module_path("mesh"), "--data-set", "mesh", "--", 300, 24, time_step_lag)
    assert result.stdout == whole_output


def test_a_mesh_with_no_time_to_run_stays_dry(mesh_directory):
    assert not np.load(io.BytesIO(run_mesh_locally(mesh_directory, 0, 5, 3).stdout)).any()


@pytest.mark.parametrize(
    "arguments, message",
    [
        ([10, 0], "part_count is 0, expected 1 to 3200"),
        ([10, 3201], "part_count is 3201, expected 1 to 3200"),
        ([-1], "duration is -1"),
        ([10, 4, 65], "time_step_lag"),
    ],
)
def test_the_mesh_solver_names_an_invalid_setting(mesh_directory, arguments, message):
    assert message in run_mesh_locally(mesh_directory, *arguments, expected_exit_code=1).stderr

"""The wavefront, shuffle and pipeline examples against plain loops, under each trade-off of the sites."""

import functools

import pytest

from commands import get_module_path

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

"""Data sets and the cache of bodies, through the command line."""

import os
import random

import pytest
from commands import NEAP, get_module_path, run_command, wait_until

READER = get_module_path("read_data_set")
FILES = {
    "bed": random.Random(1).randbytes(3 * 2**20),
    "empty": b"",
    "run.sh": b"#!/bin/sh\n",
    "tiles/a b/näme": b"7",
    "tiles/copy": b"7",
}


def write_tree(directory, files):
    for path, contents in files.items():
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        (directory / path).write_bytes(contents)
        (directory / path).chmod(0o755 if path.endswith(".sh") else 0o644)
    return directory


def read_tree(directory):
    return {str(path.relative_to(directory)): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def describe_files(files):
    return "".join(
        f"{path} {len(contents)} {sum(contents)}{' executable' * path.endswith('.sh')}\n"
        for path, contents in sorted(files.items())
    ).encode()


def test_data_set_life_cycle(cluster, tmp_path):
    source = write_tree(tmp_path / "source", FILES)
    (source / "link").symlink_to("bed")
    files = {**FILES, "link": FILES["bed"]}
    cluster.run_neap("put", "mesh", source)
    byte_count = sum(map(len, files.values()))
    assert cluster.run_json("list") == {"items": [{"name": "mesh", "byte_count": byte_count, "is_data_set": True}]}
    assert cluster.run_neap("list", "mesh").stdout.decode().splitlines() == sorted(files)
    assert cluster.run_json("list", "mesh")["files"][1] == {"path": "empty", "byte_count": 0, "is_executable": False}

    cluster.kill_site(0)
    output_directory = tmp_path / "new" / "output"
    cluster.run_neap("get", "mesh", "--output-dir", output_directory)
    assert read_tree(output_directory) == files
    assert [path.name for path in output_directory.iterdir() if path.is_file() and os.access(path, os.X_OK)] == [
        "run.sh"
    ]
    for options in ([], ["--local"]):
        assert cluster.run_neap("run", READER, *options, "--data-set", "mesh", "--", "mesh").stdout == describe_files(
            files
        )
    for path, text in (("empty", b""), ("tiles/copy", b"7"), ("tiles", b"absent")):
        assert cluster.run_neap("run", READER, "--data-set", "mesh", "--", "mesh", "-", path).stdout == text

    assert cluster.run_json("delete", "mesh")["did_exist"]
    cluster.run_neap("get", "mesh", "--output-dir", tmp_path / "absent", expected_exit_code=3)
    cluster.run_neap("run", READER, "--data-set", "mesh", "--", "mesh", expected_exit_code=3)
    assert not (tmp_path / "absent").exists()


def test_a_put_does_not_change_what_a_running_program_reads(cluster, tmp_path):
    cluster.run_neap("put", "mesh", write_tree(tmp_path / "old", FILES))
    program_id = cluster.submit_program(READER, "--data-set", "mesh", "--", "mesh", "gate")
    new_files = {"bed": b"levee"}
    cluster.run_neap("put", "mesh", write_tree(tmp_path / "new", new_files))
    cluster.put_item("gate", b"open")
    assert cluster.run_neap("result", program_id).stdout == describe_files(FILES)
    assert cluster.run_neap("run", READER, "--data-set", "mesh", "--", "mesh").stdout == describe_files(new_files)


@pytest.mark.parametrize("options", [[], ["--check"]])
def test_a_directory_needs_no_cluster(tmp_path, options):
    binding = f"mesh={write_tree(tmp_path, FILES)}"
    output = run_command(NEAP, "run", READER, "--local", *options, "--data-set", binding, "--", "mesh").stdout
    assert output == describe_files(FILES)


def test_a_file_over_64_mib_has_parts(cluster, tmp_path):
    files = {"large": random.Random(2).randbytes(65 * 2**20 + 1)}
    cluster.run_neap("put", "mesh", write_tree(tmp_path / "source", files))
    cluster.run_neap("get", "mesh", "--output-dir", tmp_path / "output")
    assert read_tree(tmp_path / "output") == files
    assert cluster.run_neap("run", READER, "--data-set", "mesh", "--", "mesh").stdout == describe_files(files)
    whole_read = cluster.run_neap("run", READER, "--data-set", "mesh", "--", "mesh", "-", "large", expected_exit_code=1)
    assert "get_part" in whole_read.stderr


def test_invalid_data_sets_change_nothing(cluster, tmp_path):
    source = write_tree(tmp_path / "source", FILES)
    cluster.run_neap("put", "mesh", source)
    cluster.put_item("plain", b"value")

    def expect_error(text, *arguments):
        assert text in cluster.run_neap(*arguments, expected_exit_code=1).stderr

    for name, create_entry, text in (
        ("loop", lambda path: path.symlink_to("."), "contains it"),
        ("dangling", lambda path: path.symlink_to("nowhere"), "does not exist"),
        ("pipe", os.mkfifo, "only regular files"),
        ("n" * 201, lambda path: path.touch(), "limit of 200"),
    ):
        create_entry(source / name)
        expect_error(text, "put", "mesh", source)
        (source / name).unlink()
    expect_error("expected 1 to 48", "put", "n" * 49, source)
    expect_error("--output-dir", "get", "mesh")
    expect_error("not empty", "get", "mesh", "--output-dir", source)
    expect_error("not a data set", "get", "plain", "--output-dir", tmp_path / "output")
    expect_error("not a data set", "run", READER, "--data-set", "plain", "--", "plain")
    expect_error("occurs twice", "run", READER, "--data-set", "mesh", "--data-set", f"mesh={source}", "--", "mesh")
    expect_error('no data set "mesh"', "run", READER, "--", "mesh")
    write_tree(tmp_path / "output" / ".neap-partial-killed", {"bed": b"half"})
    cluster.run_neap("get", "mesh", "--output-dir", tmp_path / "output")
    assert read_tree(tmp_path / "output") == FILES


def test_damaged_cache_files_are_not_used(cluster, tmp_path):
    binding = f"mesh={write_tree(tmp_path / 'source', FILES)}"

    def list_cached_meshes():
        return list(cluster.directory.glob(f"site-*/bodies/*-{len(FILES['bed'])}-*"))

    assert cluster.run_neap("run", READER, "--data-set", binding, "--", "mesh").stdout == describe_files(FILES)
    wait_until(list_cached_meshes, "a site has cached the file")
    cluster.terminate_sites(*range(len(cluster.addresses)))
    for path in list_cached_meshes():
        contents = bytearray(path.read_bytes())
        contents[len(contents) // 2] ^= 1
        path.write_bytes(contents)
    cluster.restart_stopped_sites()
    assert cluster.run_neap("run", READER, "--data-set", binding, "--", "mesh").stdout == describe_files(FILES)

"""Archives of stopped clusters that a release wrote, for test_upgrade.py.

To add those of a release: NEAP_BUILD_DIR=<its build directory> python3 tests/cluster/released_cluster.py VERSION
"""

import json
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from commands import get_module_path, wait_until
from local_cluster import LocalCluster, become_child_subreaper

ARCHIVE_DIRECTORY = Path(__file__).parent / "released_clusters"
SITE_COUNT = 5
# An archive has one cluster for each way to stop. Sites dial the addresses that they remember, so these are fixed.
HOSTS = {"terminated": "127.63.0.1", "killed": "127.63.0.2"}

# A value is stored inline, as an attachment, in parts or in chunks, depending on its size.
ITEM_SIZES = {"empty": 0, "inline": 100, "attachment": 5000, "parts": 1_500_000, "chunks": (64 << 20) + 1}
AWAITED_NAME = "trigger"
UNFINISHED_PROGRAMS = [
    ("named_item_programs", "await", AWAITED_NAME),
    ("stencil", 6, 16, 10000),
    ("accumulation_rounds", 1, 4000, 12, "none"),
    ("fibonacci", 33),
]
# One chain of long_chains with an input. The delay makes it outlast the first checkpoint, with the same output.
CHECKPOINTED_ARGUMENTS = [1, 1200, 20_000, 1, 0]
CHECKPOINTED_DELAY_COUNT = 8_000_000


def make_item_value(byte_count):
    return (bytes(range(251)) * (byte_count // 251 + 1))[:byte_count]


def store_ended_programs(cluster):
    """Returns what `neap result --json` prints for a program in each final state."""
    named_item_module = get_module_path("named_item_programs")
    program_ids = [
        cluster.submit_program(get_module_path("stencil")),
        cluster.submit_program(named_item_module, "--durable", "--", "store", "written by a program"),
        cluster.submit_program(get_module_path("stencil"), "--", 1, 0),
        cluster.submit_program(named_item_module, "--", "await", "absent"),
    ]
    cluster.run_neap("cancel", program_ids[-1])
    return [cluster.run_json("result", program_id, expected_exit_code=None) for program_id in program_ids]


def start_checkpointed_program(cluster):
    """Returns the id and the expected output of a running program that has a checkpoint."""
    input_path = cluster.directory / "input"
    input_path.write_bytes(make_item_value(256_000))
    options = ["--input", f"0={input_path}", get_module_path("long_chains"), "--", *CHECKPOINTED_ARGUMENTS]
    output = cluster.run_neap("run", "--local", *options).stdout.decode()
    program_id = cluster.submit_program(*options, CHECKPOINTED_DELAY_COUNT)
    wait_until(lambda: cluster.get_program(program_id)["checkpoint_task_count"] > 0, "the first checkpoint")
    return program_id, output


def start_unfinished_programs(cluster):
    """Returns the expected output of each program by its id, and the status of the one that has a checkpoint."""
    outputs = [
        AWAITED_NAME.encode()
        if AWAITED_NAME in arguments
        else cluster.run_neap("run", get_module_path(module), "--", *arguments).stdout
        for module, *arguments in UNFINISHED_PROGRAMS
    ]
    checkpointed_id, checkpointed_output = start_checkpointed_program(cluster)
    expected_outputs = {checkpointed_id: checkpointed_output} | {
        cluster.submit_program(get_module_path(module), *options, "--", *arguments): output.decode()
        for options in (["--durable"], [])
        for (module, *arguments), output in zip(UNFINISHED_PROGRAMS, outputs)
    }
    time.sleep(0.2)
    programs = cluster.run_json("programs")["programs"]
    assert {program["id"] for program in programs if program["state"] == "running"} == set(expected_outputs)
    [checkpointed] = [program for program in programs if program["id"] == checkpointed_id]
    return {"outputs": expected_outputs, "checkpointed": checkpointed}


def write_cluster(directory):
    cluster = LocalCluster(directory, (), host=HOSTS[directory.name])
    try:
        cluster.start_sites(SITE_COUNT)
        for name, byte_count in (ITEM_SIZES | {"deleted": 1}).items():
            cluster.put_item(name, make_item_value(byte_count))
        cluster.run_neap("delete", "deleted")
        expected = {"results": store_ended_programs(cluster)} | start_unfinished_programs(cluster)
        if directory.name == "terminated":
            cluster.terminate_sites(*range(SITE_COUNT))
    finally:
        cluster.destroy()
    (directory / "expected.json").write_text(json.dumps(expected))


def write_archive(version):
    become_child_subreaper()
    with tempfile.TemporaryDirectory() as root:
        with tarfile.open(ARCHIVE_DIRECTORY / f"{version}.tar.xz", "w:xz", preset=9) as archive:
            for name in HOSTS:
                directory = Path(root) / name
                write_cluster(directory)
                for pattern in ("addresses", "expected.json", "site-*/store.mdb", "site-*/checkpoints/*"):
                    for path in sorted(directory.glob(pattern)):
                        archive.add(path, path.relative_to(root))


if __name__ == "__main__":
    write_archive(sys.argv[1])

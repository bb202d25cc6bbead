"""One round of the chaos test, and proof that its checks can fail."""

import json
import shutil

import pytest

from check_record import check_record, read_entries
from commands import BUILD_DIRECTORY
from run_chaos import run_chaos

pytestmark = pytest.mark.xdist_group("chaos")


@pytest.fixture(scope="module")
def chaos_run(tmp_path_factory):
    """The record directory and the report."""
    directory = tmp_path_factory.mktemp("chaos") / "run"
    return directory, run_chaos(BUILD_DIRECTORY, directory, seed=1, site_count=6, round_count=1)


def test_promises_hold_under_every_fault(chaos_run):
    _, report = chaos_run
    assert report["violations"] == []
    assert report["blocked_transfer_count"] > 0
    assert report["multi_shard_program_count"] > 0


def find_entry(entries, **fields):
    return next(entry for entry in entries if fields.items() <= entry.items())


def return_stale_value(history):
    first_write = find_entry(history, key="key-0", operation="write", outcome="ok")
    find_entry(history, key="key-0", client="final")["value"] = first_write["value"]


def lose_write(history):
    deleted_keys = {entry["key"] for entry in history if entry["operation"] == "delete"}
    reads = [entry for entry in history if entry["key"] not in deleted_keys and entry.get("value")]
    find_entry(reads, client="final")["value"] = None


def repeat_increment(programs):
    entry = find_entry(reversed(programs), kind="increment")
    entry["output"] = str(int(entry["output"]) + 1)


def change_output(programs):
    find_entry(programs, kind="plan", is_retained=False)["output"] += "0"


def lose_result(programs):
    programs.remove(find_entry(programs, kind="listing"))


def stall_program(programs):
    programs[0]["state"] = "running"


def revert_view(statuses):
    find_entry(reversed(statuses), has_quorum=True)["view_number"] = 1


@pytest.mark.parametrize(
    "file_name, falsify_entries, promise",
    [
        ("history.jsonl", return_stale_value, "P2"),
        ("history.jsonl", lose_write, "P2"),
        ("programs.jsonl", lose_result, "P1"),
        ("programs.jsonl", repeat_increment, "P3"),
        ("programs.jsonl", change_output, "P3"),
        ("statuses.jsonl", revert_view, "P5"),
        ("programs.jsonl", stall_program, "P6"),
    ],
)
def test_one_false_entry_is_detected(chaos_run, tmp_path, file_name, falsify_entries, promise):
    directory, _ = chaos_run
    for path in directory.glob("*.jsonl"):
        shutil.copy(path, tmp_path)
    entries = read_entries(tmp_path / file_name)
    falsify_entries(entries)
    (tmp_path / file_name).write_text("".join(json.dumps(entry) + "\n" for entry in entries))
    assert [violation[:2] for violation in check_record(BUILD_DIRECTORY, tmp_path)["violations"]] == [promise]

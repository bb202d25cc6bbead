"""The tools of docs/debugging.md: gdb, sanitizers and traces."""

import itertools
import json
import re
import signal
from collections import Counter
from pathlib import Path

import pytest

from commands import NEAP, SOURCE_DIRECTORY, finish_command, get_module_path, run_command, start_command, wait_until

# One process runs these tests, so that the modules are built once.
pytestmark = pytest.mark.xdist_group("debugging")

MODULE_SOURCE = """#include <neap/neap.h>
void print_element(neap::Context& context, int index, int addend) {
  const std::vector<int> values(4, 7);
  context.print(values[index] + addend, " ", std::exp(0.1 * index));
}
void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  context.spawn<print_element>(arguments.get<int>(0), arguments.get<int>(1));
}
"""


@pytest.fixture(scope="module")
def module_directory(tmp_path_factory):
    project = tmp_path_factory.mktemp("debugging")
    (project / "element.cpp").write_text(MODULE_SOURCE)
    (project / "CMakeLists.txt").write_text(
        f"""
        cmake_minimum_required(VERSION 3.25)
        project(Debugging LANGUAGES CXX)
        add_subdirectory("{SOURCE_DIRECTORY}" neap)
        neap_add_module(unoptimized SOURCES element.cpp DEBUG)
        neap_add_module(sanitized SOURCES element.cpp DEBUG SANITIZE)
        """
    )
    run_command("cmake", "-B", "build", "-G", "Ninja", cwd=project)
    run_command("cmake", "--build", "build", cwd=project)
    return project / "build"


def test_gdb_stops_in_microthread_and_shows_variables(module_directory):
    script = ["set breakpoint pending on", "break print_element", "run", "backtrace", "continue"]
    gdb = ["gdb", "-nx", "-batch", "-iex=set debuginfod enabled off", *(f"-ex={line}" for line in script), "--args"]
    result = run_command(*gdb, NEAP, "run", module_directory / "unoptimized.so", "--local", "--in-process", "--", 0, 35)
    assert re.search(rb"Breakpoint 1.* print_element \(.*index=0, addend=35\) at .*element.cpp:3", result.stdout)
    assert b"42 1" in result.stdout


@pytest.mark.parametrize(
    "arguments, exit_code, expected_stderr",
    [
        ([0, 35], 0, ""),
        ([4, 0], 1, r"(?s).*heap-buffer-overflow.* in print_element[^\n]*element.cpp:4.*"),
        ([0, 2**31 - 1], 1, r"(?s).*element.cpp:4.*signed integer overflow.*"),
        # An exception on a task's stack causes no sanitizer warning.
        ([], 1, r"neap: program .* failed: microthread 'neap_main': .*\n"),
    ],
    ids=["correct", "buffer_overflow", "integer_overflow", "exception"],
)
def test_sanitizers_report_only_real_errors(module_directory, arguments, exit_code, expected_stderr):
    library = run_command("g++", "-print-file-name=libasan.so").stdout.decode().strip()
    command = [NEAP, "run", module_directory / "sanitized.so", "--local", "--in-process", "--", *arguments]
    result = run_command(*command, environment={"LD_PRELOAD": library}, expected_exit_code=exit_code)
    assert re.fullmatch(expected_stderr, result.stderr), result.stderr


@pytest.mark.parametrize("mode", ["--workers=2", "--in-process", "--check"])
def test_trace_has_one_slice_for_each_task(tmp_path, mode):
    trace = tmp_path / "trace.json"
    result = run_command(NEAP, "run", get_module_path("fibonacci"), "--local", mode, "--trace", trace, "--", 10)
    assert result.stdout == b"55\n"
    slices = [event for event in json.loads(trace.read_text()) if event["ph"] == "X"]
    counts = Counter(event["name"] for event in slices if event["args"]["outcome"] == "returned")
    assert counts == {"neap_main": 1, "compute_fibonacci": 177, "add_terms": 88, "print_result": 1}
    for earlier, later in itertools.pairwise(sorted(slices, key=lambda event: event["tid"])):
        assert earlier["tid"] != later["tid"] or earlier["ts"] + earlier["dur"] <= later["ts"]


def test_unwritable_trace_file_is_refused(tmp_path):
    trace = tmp_path / "absent" / "trace.json"
    result = run_command(NEAP, "run", get_module_path("fibonacci"), "--local", "--trace", trace, expected_exit_code=1)
    assert f"cannot write the trace file {trace}" in result.stderr


ENDLESS_TASK = ("--local", "--in-process", get_module_path("scripted_actions"), "--", "loop")


def test_timeout_ends_an_endless_task_in_process():
    run_command(NEAP, "run", "--timeout", 3, *ENDLESS_TASK, expected_exit_code=4, timeout_s=60)


def test_interrupt_cancels_an_endless_task_in_process():
    process = start_command(NEAP, "run", *ENDLESS_TASK)
    stat_path = Path(f"/proc/{process.pid}/stat")
    wait_until(lambda: int(stat_path.read_text().split()[13]) > 100, "the task has used 1 s of CPU time")
    process.send_signal(signal.SIGINT)
    assert "was cancelled" in finish_command(process, 130, timeout_s=60).stderr

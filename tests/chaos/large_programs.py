"""Clients that run programs with large items through the commands, and record each result with the expected one."""

import hashlib
import json
import struct
import subprocess
import threading
import time
from pathlib import Path

TIMEOUT_S = 600
STORM_PATH = Path(__file__).resolve().parents[2] / "examples" / "flood" / "storm.csv"
VERSION_COUNT = 20


def hash_files(directory):
    return {path.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in directory.glob("*") if path.is_file()}


def generate_table_words(seed):
    """Yields the words of the table of parallel_ring.cpp, as bytes."""
    word = seed
    for _ in range(2**20):
        word = ((word ^ word >> 29) * 0x9E3779B97F4A7C15 + 1) % 2**64
        yield struct.pack("<Q", word)


class LargePrograms:
    """Each create_ method computes the expected result without the cluster, and returns a function that runs once."""

    def __init__(self, build_directory, cluster):
        self.entries = []
        self._build_directory = build_directory
        self._cluster = cluster
        self._lock = threading.Lock()

    def run_command(self, program, *arguments, stdin=b"", check=True):
        command = [self._build_directory / "bin" / program, *map(str, arguments)]
        return subprocess.run(command, env=self._cluster.environment, input=stdin, capture_output=True, check=check)

    def request_json(self, verb, *arguments, **options):
        result = self.run_command("neap", verb, "--json", "--timeout", TIMEOUT_S, *arguments, **options)
        return json.loads(result.stdout)

    def append_entry(self, kind, **fields):
        with self._lock, (self._cluster.directory / "large.jsonl").open("a") as file:
            self.entries.append({"kind": kind, "unix_s": time.time()} | fields)
            print(json.dumps(self.entries[-1]), file=file)

    def _get_module_path(self, name):
        return self._build_directory / "modules" / f"{name}.so"

    def _record_result(self, kind, program_id, expected):
        reply = self.request_json("result", program_id, check=False)
        self.append_entry(kind, reply=reply, expected=expected, actual={key: reply.get(key) for key in expected})
        self.request_json("remove", program_id)

    def create_ring(self, kind, arguments, *options, module="parallel_ring"):
        module_path = self._get_module_path(module)
        local_run = self.run_command("neap", "run", module_path, "--local", "--json", "--", *arguments)
        expected = {key: json.loads(local_run.stdout)[key] for key in ("state", "output", "task_count")}

        def run_ring():
            program_id = self.request_json("submit", module_path, "--name", kind, *options, "--", *arguments)["id"]
            self._record_result(kind, program_id, expected)

        return run_ring

    def submit_holder(self, item_count, byte_count):
        """Submits a program that holds items until the item "resume" exists. The returned function awaits its end."""
        arguments = ["--name", "holder", "--", "hold", item_count, byte_count]
        program_id = self.request_json("submit", self._get_module_path("memory_load"), *arguments)["id"]
        word_count = byte_count // 8
        word_sum = item_count * word_count * (item_count + word_count - 2) // 2
        expected = {"state": "succeeded", "output": [{"key": "", "value": f"{word_sum}\n"}], "rollback_count": 0}
        return lambda: self._record_result("holder", program_id, expected)

    def create_forecast(self, seed):
        directory = self._cluster.directory
        scenario_path = directory / "forecast.toml"
        scenario_path.write_text(
            f"terrain = {{ columns = 600, rows = 500, cell_size_m = 5, seed = {seed} }}\n"
            f'rainfall = "{STORM_PATH}"\nduration_s = 1200\nmembers = 3\nseed = {seed}\ntile_size = 256\n'
        )
        self.run_command("neap-flood", "run", scenario_path, "--sequential", "--output-dir", directory / "expected")
        expected = {"exit_code": 0, "files": hash_files(directory / "expected")}

        def run_forecast():
            output_directory = directory / f"forecast-{time.monotonic_ns()}"
            options = ["--timeout", TIMEOUT_S, "--output-dir", output_directory]
            result = self.run_command("neap-flood", "run", scenario_path, *options, check=False)
            actual = {"exit_code": result.returncode, "files": hash_files(output_directory)}
            self.append_entry("forecast", reply=result.stderr.decode()[-500:], expected=expected, actual=actual)

        return run_forecast

    def create_version_readers(self, word_count):
        def run_readers():
            name = f"versioned-{word_count}-{time.monotonic_ns()}"
            module_path = self._get_module_path("version_readers")
            program_id = self.request_json("submit", module_path, "--", name, word_count, VERSION_COUNT)["id"]
            for version in range(1, VERSION_COUNT + 1):
                self.request_json("put", name, "-", stdin=struct.pack("<Q", version) * word_count)
                self.request_json("put", f"{name}-{version}", "-", stdin=b"1")
                time.sleep(0.5)
            expected = {"state": "succeeded", "output": [{"key": "", "value": str(VERSION_COUNT)}]}
            self._record_result("version_readers", program_id, expected)

        return run_readers

    def record_progress(self):
        programs = self.request_json("programs")["programs"]
        self.append_entry("progress", programs=[program for program in programs if program["state"] == "running"])
        self.append_entry("status", status=self.request_json("status"))
        time.sleep(1)

"""Checks the format, lint and types of all sources, or of the files given as arguments. It needs a configured build."""

import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
SHELL_SCRIPTS = [ROOT / "run.sh", ROOT / ".ci" / "run"]

Command = list[str | Path]


def find_sources() -> list[Path]:
    directories = [path for path in ROOT.iterdir() if path.is_dir() and not path.name.startswith((".", "build"))]
    return SHELL_SCRIPTS + sorted(path for directory in directories for path in directory.rglob("*.*"))


def write_compile_commands(output_directory: Path) -> None:
    """Keeps one compile command for each file, because clang-tidy checks a file once for each of its commands."""
    entries = json.loads((ROOT / "build" / "compile_commands.json").read_text())
    unique_entries = {Path(entry["file"]).resolve(): entry for entry in entries}
    (output_directory / "compile_commands.json").write_text(json.dumps(list(unique_entries.values())))


def list_checks(sources: list[Path], database_directory: Path) -> list[Command]:
    python_files = [path for path in sources if path.suffix == ".py"]
    formatted_files = [path for path in sources if path.suffix in (".c", ".cpp", ".h")]
    # A definition can collide with one in any other file.
    all_cpp_files = [path for path in find_sources() if path.suffix in (".cpp", ".h")]
    tools: list[tuple[Command, list[Path]]] = [
        (["clang-format-16", "--dry-run", "--Werror"], formatted_files),
        ([sys.executable, ROOT / "scripts" / "check_definitions.py"], all_cpp_files),
        (["shellcheck"], [path for path in sources if path.suffix == ".sh" or path in SHELL_SCRIPTS]),
        ([sys.executable, "-m", "black", "--check", "--diff"], python_files),
        ([sys.executable, "-m", "flake8"], python_files),
        ([sys.executable, "-m", "mypy"], [path for path in python_files if not path.is_relative_to(ROOT / "tests")]),
    ]
    # clang-tidy checks a header through the sources that include it.
    tools += [
        (["clang-tidy-16", "--quiet", "-p", database_directory], [path]) for path in sources if path.suffix == ".cpp"
    ]
    return [[*tool, *files] for tool, files in tools if files]


def run_check(command: Command) -> bool:
    """Returns whether the check passed, and prints its output if it did not."""
    result = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace")
    if result.returncode != 0:
        print(result.stdout, file=sys.stderr)
    return result.returncode == 0


def main() -> None:
    sources = [Path(argument).resolve() for argument in sys.argv[1:]] or find_sources()
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        write_compile_commands(Path(directory))
        results = list(executor.map(run_check, list_checks(sources, Path(directory))))
    print(f"{sum(results)} of {len(results)} lint checks passed")
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()

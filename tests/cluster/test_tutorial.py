"""Builds the first program of docs/programming.md from its code blocks, outside the repository, and runs it."""

import re
import shutil

from commands import BUILD_DIRECTORY, NEAP, SOURCE_DIRECTORY, run_command


def get_code_block(language, marker):
    """Returns the first block in `language` that contains `marker`."""
    text = (SOURCE_DIRECTORY / "docs" / "programming.md").read_text()
    return next(block for block in re.findall(f"```{language}\n(.*?)```", text, re.DOTALL) if marker in block)


def build_and_run_tutorial(cluster, project, cmake_lists, *cmake_options):
    project.mkdir()
    (project / "fibonacci.cpp").write_text(get_code_block("cpp", "neap_main"))
    (project / "CMakeLists.txt").write_text(cmake_lists)
    run_command("cmake", "-B", "build", "-G", "Ninja", *cmake_options, cwd=project)
    run_command("cmake", "--build", "build", cwd=project)
    module = project / "build" / "fibonacci.so"
    assert run_command(NEAP, "run", module, "--local", "--", 25).stdout == b"75025\n"
    assert cluster.run_neap("run", module).stdout == b"6765\n"


def test_tutorial_runs_with_find_package(start_cluster, tmp_path):
    prefix = tmp_path / "installed"
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", prefix)
    cmake_lists = get_code_block("cmake", "find_package")
    build_and_run_tutorial(start_cluster(3), tmp_path / "project", cmake_lists, f"-DCMAKE_PREFIX_PATH={prefix}")


def test_tutorial_runs_with_fetch_content_from_git_url(start_cluster, tmp_path):
    # A new repository also holds uncommitted changes, and works if the sources came from an archive.
    repository = tmp_path / "repository"
    for directory in ("cmake", "include", "src"):
        shutil.copytree(SOURCE_DIRECTORY / directory, repository / directory)
    shutil.copy(SOURCE_DIRECTORY / "CMakeLists.txt", repository)
    git = ["git", "-c", "user.name=Test", "-c", "user.email=test@example.invalid"]
    for arguments in (["init", "--initial-branch=main"], ["add", "."], ["commit", "--message=Add the sources"]):
        run_command(*git, *arguments, cwd=repository, environment={"GIT_CONFIG_GLOBAL": "/dev/null"})

    fetch_block = get_code_block("cmake", "FetchContent_Declare")
    cmake_lists = get_code_block("cmake", "find_package").replace("find_package(Neap REQUIRED)\n", fetch_block)
    assert "find_package" not in cmake_lists
    build_and_run_tutorial(start_cluster(3), tmp_path / "project", cmake_lists, f"-DNEAP_GIT_URL=file://{repository}")

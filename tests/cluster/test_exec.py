"""`neap exec`: its files and tables, its sandbox, and its results while sites fail."""

import fcntl
import functools
import json
import os
import re
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from commands import NEAP, finish_command, read_files, run_command, wait_until
from ports import reserve_address


@pytest.fixture(scope="module")
def probe(tmp_path_factory):
    path = tmp_path_factory.mktemp("probe") / "probe"
    run_command("gcc", "-O1", "-w", Path(__file__).with_name("command_probe.c"), "-o", path, "-lm")
    return path


@pytest.fixture(autouse=True)
def enter_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def run_locally(*arguments, output_directory="out", **options):
    return run_command(NEAP, "exec", "--local", "--workers", 2, "--output-dir", output_directory, *arguments, **options)


def write_files(directory, contents):
    for name, content in contents.items():
        (path := Path(directory, name)).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(content)
        path.chmod(0o755 if content.startswith("#!") else 0o644)


def write_table(values):
    Path("rows.csv").write_text("value\n" + "".join(f"{value}\n" for value in values))
    return "--each", "rows.csv"


def list_processes(argument):
    return run_command("pgrep", "--full", f"/.neap/bin/probe sleep {argument}$", expected_exit_code=None).stdout.split()


def test_each_run_has_its_own_inputs_and_a_failure_spares_the_others():
    script = "#!/bin/sh\nread base < data/base\necho $1 >> data/base\necho $((base / $1)) > result.out\necho done\n"
    write_files("case", {"run.sh": script, "data/base": "12\n"})
    write_files("more", {"data/extra": ""})
    options = ["--input", "case", "--input", "more", "--output", "*.out", "--output", "./data/", "--json"]
    result = run_locally(*options, *write_table([3, 0, 4]), "--", "./run.sh", "{value}", expected_exit_code=1)
    assert json.loads(result.stdout).items() >= {"failed_runs": [1], "missing_runs": [], "run_count": 3}.items()
    assert "run 1 exited with code 2; see out/1/stderr" in result.stderr
    assert b"division by zero" in Path("out/1/stderr").read_bytes()
    assert read_files("out/2") == {
        "stdout": b"done\n",
        "stderr": b"",
        "exit_code": b"0\n",
        "result.out": b"3\n",
        "data/base": b"12\n4\n",
        "data/extra": b"",
    }


def test_executable_travels_with_its_libraries_and_large_files():
    content = os.urandom(20 << 20)
    Path("case").mkdir()
    Path("case/large").write_bytes(content)
    run_locally("--input", "case", "--output", "copy", "--", "cp", "-p", "large", "copy")  # It links libacl.
    assert Path("out/0/copy").read_bytes() == content


def test_static_executable_runs_only_in_the_sandbox():
    source = b'#include <stdio.h>\nint main(void) { return fclose(fopen("marker", "w")); }'
    run_command("gcc", "-static", "-xc", "-", "-o", "static", stdin=source)
    run_locally("--output", "marker", "--", "./static")
    assert Path("out/0/marker").exists() and not Path("marker").exists()


def test_image_provides_programs_links_and_variables():
    write_files(
        "image", {"bin/model": '#!/usr/bin/env sh\nread line < "$DATA/table"; tool "$line"\n', "share/table": "7\n"}
    )
    Path("image/bin/tool").symlink_to("../libexec/echo")
    Path("image/libexec").mkdir()
    Path("image/libexec/echo").symlink_to("/bin/echo")
    run_locally("--image", "image", "--env", "DATA={image}/share", "--", "model")
    assert Path("out/0/stdout").read_text() == "7\n"


@pytest.mark.parametrize(
    "table",
    [
        'name,depth m\n"a, ""b""",$(id) *\n{name},"1\n2"\n',
        '\ufeffname;depth m\r\n"a, ""b""";$(id) *\r\n;\r\n{name};"1\r\n2"',
        'name\t depth m \ra, "b"\t$(id) *\r\r{name}\t"1\r2"\r',
    ],
    ids=["comma", "excel", "tab"],
)
def test_csv_value_stays_text(table):
    Path("rows.csv").write_bytes(table.encode())
    run_locally("--each", "rows.csv", "--", "printf", "[%s]", "{name}", "x{depth m}", "{{name}}{print $1}{}")
    assert Path("out/0/stdout").read_text() == '[a, "b"][x$(id) *][{name}{print $1}{}]'
    assert Path("out/1/stdout").read_text() == "[{name}][x1\n2][{name}{print $1}{}]"


@pytest.mark.parametrize(
    "table, arguments, message",
    [
        (b"a,b\n1\n", ["--", "true"], "line 2 has 1 fields, and the header has 2"),
        (b'a\n"1\n', ["--", "true"], "a quote in line 2 does not end"),
        (b"a\n", ["--", "true"], "at least one row"),
        ("a\n1\n".encode("utf-16"), ["--", "true"], "UTF-16"),
        (b"a\n1\n", ["--", "echo", "{b}"], "0 columns are named 'b'"),
        (b"a,a\n1,2\n", ["--", "echo", "{a}"], "2 columns are named 'a'"),
        (b"a\n1\n", ["--", "absent-model"], "cannot find the executable 'absent-model'"),
        (b"a\n1\n", ["--output", "../*", "--", "true"], "outside the working directory"),
        (b"a\n1\n", ["--task-timeout", "soon", "--", "true"], "expected a duration"),
        (b"a\n1\n", ["--input", "rows.csv", "--input", ".", "--", "true"], "two files have the path 'rows.csv'"),
        (b"a\n1\n", [], "expected a command"),
    ],
)
def test_bad_input_gets_a_clear_error_and_writes_nothing(table, arguments, message):
    Path("rows.csv").write_bytes(table)
    result = run_locally("--each", "rows.csv", *arguments, expected_exit_code=None)
    assert result.returncode in (1, 2) and message in result.stderr
    assert not Path("out").exists()


def test_image_is_reused_within_a_boot_and_evicted_beyond_the_limit(tmp_path):
    def read_data(output_directory="out", image="image"):
        arguments = [
            "--image",
            image,
            "--env",
            "DATA={image}/data",
            "--",
            "sh",
            "-c",
            'read line < "$DATA"; echo $line',
        ]
        run_locally(*arguments, output_directory=output_directory, environment={"XDG_CACHE_HOME": str(tmp_path)})
        return Path(output_directory, "0/stdout").read_text()

    write_files(".", {"image/data": "original\n", "other/data": "other\n"})
    assert read_data() == "original\n"
    [image] = Path("neap/commands/images").iterdir()
    (image / "tree/data").write_text("cached\n")
    assert read_data() == "cached\n"
    boot_id, byte_count = (image / "stamp").read_text().split()
    (image / "stamp").write_text(f"earlier-boot {byte_count}")
    assert read_data() == "original\n"
    wait_until(
        lambda: run_command("flock", "-n", image, "true", expected_exit_code=None).returncode == 0, "it is unused"
    )
    (image / "stamp").write_text(f"{boot_id} {9 << 30}")
    assert read_data("second", "other") == "other\n"
    assert not image.exists()


def test_output_directory_never_mixes_jobs():
    for _ in range(2):
        run_locally("--input", ".", "--", "echo", "first")
    assert "is not empty" in run_locally("--input", ".", "--", "echo", "second", expected_exit_code=2).stderr
    assert Path("out/0/stdout").read_text() == "first\n"


def test_output_directory_has_one_writer():
    Path("out").mkdir()
    descriptor = os.open("out", os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    assert "another command is writing" in run_locally("--", "true", expected_exit_code=2).stderr
    os.close(descriptor)
    run_locally("--", "true")


def test_runs_are_on_disk_before_they_appear():
    strace = ("strace", "-o", "trace", "-e", "trace=syncfs,/rename")
    run_command(*strace, NEAP, "exec", "--local", "--workers", 1, "--output-dir", "out", "--", "true")
    trace = Path("trace").read_text()
    assert trace.index("syncfs(") < trace.index('"out/0"')


def test_output_patterns_match_at_any_depth_and_must_match_something():
    write_files("case", dict.fromkeys(["a.out", "b/c.out", "b/d/e.out", "b/d/f.txt"], ""))
    run_locally("--input", "case", "--output", "**/*.out", "--", "true")
    assert sorted(read_files("out/0")) == ["a.out", "b/c.out", "b/d/e.out", "exit_code", "stderr", "stdout"]
    options = ["--input", "case", "--output", "*.out", "--output", "*.txt", "--json"]
    result = run_locally(*options, "--", "true", output_directory="typo", expected_exit_code=1)
    assert json.loads(result.stdout)["unmatched_outputs"] == ["*.txt"] and "'*.txt' matches no" in result.stderr
    assert sorted(read_files("typo/0")) == ["a.out", "exit_code", "stderr", "stdout"]


@pytest.mark.parametrize(
    "create_file, message",
    [(os.mkfifo, "neither a regular"), (functools.partial(os.symlink, "absent"), "does not exist")],
)
def test_input_that_cannot_be_copied_is_refused(create_file, message):
    Path("case").mkdir()
    create_file("case/rain.csv")
    error = run_locally("--input", "case", "--", "true", expected_exit_code=1).stderr
    assert "case/rain.csv" in error and message in error


def test_noexec_directory_is_no_result_of_a_run(tmp_path):
    Path("cache").mkdir()
    mount = ("unshare", "-rm", "sh", "-c", 'mount -t tmpfs -o noexec,size=1G none cache && exec "$@"', "sh")
    if run_command(*mount, "true", expected_exit_code=None).returncode != 0:
        pytest.skip("this user cannot mount a file system")
    environment = {"HOME": str(tmp_path / "cache"), "XDG_CACHE_HOME": str(tmp_path / "cache")}
    arguments = (NEAP, "exec", "--local", "--workers", 1, "--output-dir", "out", "--", "true")
    assert "mounted noexec" in run_command(*mount, *arguments, environment=environment, expected_exit_code=1).stderr
    assert not Path("out/0").exists()


def test_outputs_replace_no_stream_and_follow_no_link():
    Path("secret").write_text("secret")
    write_files("image", {"bin/.keep": ""})
    Path("image/bin/ln").symlink_to("/bin/ln")
    script = f"ln -s {Path.cwd()}/secret file; ln -s {Path.cwd()} directory; echo 9 > exit_code; echo real"
    run_locally("--image", "image", "--output", "*", "--", "sh", "-ec", script)
    assert read_files("out/0") == {
        "stdout": b"real\n",
        "stderr": b"",
        "exit_code": b"0\n",
        ".renamed/exit_code": b"9\n",
    }


def test_sandbox_refuses_what_the_same_program_can_do_outside(probe, tmp_path):
    write_files("outside", {"file": "content"})
    write_files("image", {"file": "content"})
    file_status = os.stat("outside/file")
    with (
        socket.socket(socket.AF_UNIX) as stream,
        socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as datagram,
        subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process,
    ):
        stream.bind("outside/stream")
        stream.listen()
        datagram.bind("outside/datagram")
        Path("image/bin").mkdir()
        Path("image/bin/probe").symlink_to(probe)
        arguments = f"sandbox {tmp_path}/outside {process.pid}"
        script = f'probe {arguments} "$FILE"'
        run_locally("--image", "image", "--env", "FILE={image}/file", "--", "sh", "-c", script + '; test -s "$FILE"')
        assert os.stat("outside/file") == file_status
        unconfined = run_command(probe, *arguments.split(), tmp_path / "image/file").stdout.decode()
    assert unconfined.count("allowed") == 20 and "refused" not in unconfined
    assert Path("out/0/stdout").read_text() == unconfined.replace("allowed", "refused")


def test_command_can_signal_its_own_processes():
    script = "(while :; do :; done) & kill $!; wait $!; echo $?; kill -ABRT $$"
    run_locally("--", "sh", "-c", script, expected_exit_code=1)
    assert (Path("out/0/stdout").read_text(), Path("out/0/exit_code").read_text()) == ("143\n", "134\n")


def test_clock_randomness_and_math_are_pinned_and_differ_between_runs(probe):
    for directory in ("first", "second"):
        run_locally(*write_table("ab"), "--", probe, "state", output_directory=directory)
    assert read_files("first") == read_files("second")
    states = [Path(f"first/{index}/stdout").read_text().splitlines() for index in range(2)]
    assert len({line for state in states for line in state if line.startswith("random")}) == 4
    assert {"time 946684801", "cores 1", "wait 0"} <= set(states[1])
    old_cpu = {"GLIBC_TUNABLES": "glibc.cpu.hwcaps=-AVX,-AVX2,-AVX512F,-FMA,-FMA4"}
    assert states[0][-1] == run_command(probe, "state", environment=old_cpu).stdout.decode().splitlines()[-1]


def test_irreproducible_command_is_not_published_and_blames_no_site(cluster, probe):
    arguments = ["--output", "*", *write_table(range(8)), "--", probe, "irreproducible"]
    result = cluster.run_neap("exec", "--output-dir", "out", *arguments, expected_exit_code=1)
    assert "run 7 is missing: it is not reproducible: its file 'noise.bin' differs between sites" in result.stderr
    assert read_files("out") == {}
    assert "its file 'noise.bin' differs" in run_locally("--check", *arguments, expected_exit_code=1).stderr
    result = cluster.run_neap("exec", "--no-verify", "--output-dir", "out", *arguments)
    assert "not verified" in result.stderr and len(read_files("out")) == 8 * 4
    assert [site["wrong_result_count"] for site in cluster.get_status()["sites"]] == [0] * 4


def test_irreproducible_run_spares_the_others(cluster, probe):
    write_files("case", {"run.sh": "#!/bin/sh\n[ $1 != 7 ] || ./probe irreproducible\necho $1\n"})
    options = ["--json", "--output-dir", "out", "--input", "case", "--input", probe, "--output", "*.bin"]
    arguments = [*options, "--output", "stdout", *write_table(range(20)), "--", "./run.sh", "{value}"]
    result = cluster.run_neap("exec", *arguments, expected_exit_code=1)
    assert json.loads(result.stdout).items() >= {"missing_runs": [7], "failed_runs": [], "is_verified": True}.items()
    assert "run 7 is missing: it is not reproducible: its file 'noise.bin'" in result.stderr
    assert all(Path(f"out/{index}/stdout").read_text() == f"{index}\n" for index in range(20) if index != 7)


# The working directory is DATA_DIRECTORY/commands/runs/N/run/work, and so tells the sites apart.
SITE_SCRIPT = "#!/bin/sh\nsite=${PWD%/commands/runs/*}\n"


def test_run_is_verified_on_another_site(start_cluster):
    cluster = start_cluster(3, "--workers", 2)
    write_files("case", {"run.sh": SITE_SCRIPT + "echo $site > site.txt\n"})
    arguments = ["--input", "case", "--output", "site.txt", *write_table(range(12)), "--", "./run.sh"]
    result = cluster.run_neap("exec", "--json", "--output-dir", "out", *arguments, expected_exit_code=1)
    assert json.loads(result.stdout)["missing_runs"] == list(range(12)) and "'site.txt' differs" in result.stderr


@pytest.mark.parametrize(
    "action, options",
    [("echo wrong", []), ("exit 3", []), ("exit 3", ["--no-verify"]), ("kill -KILL $$", ["--no-verify"])],
)
def test_one_faulty_site_changes_no_result(start_cluster, action, options):
    cluster = start_cluster(3, "--workers", 1)
    faulty_site = (cluster.directory / "site-0").resolve()
    write_files("case", {"run.sh": SITE_SCRIPT + f'[ "$site" != {faulty_site} ] || {action}\necho $1\n'})
    arguments = ["--input", "case", *write_table(range(30)), "--", "./run.sh", "{value}"]
    result = cluster.run_neap("exec", "--json", "--output-dir", "out", *options, *arguments)
    assert json.loads(result.stdout)["is_verified"] == (not options)
    assert [Path(f"out/{index}/stdout").read_text() for index in range(30)] == [f"{index}\n" for index in range(30)]
    assert (faulty_site / "commands/runs").exists()


def test_runs_are_written_before_the_end_and_outlive_an_interrupt(cluster, probe):
    arguments = ["--json", "--output-dir", "out", *write_table([0, 1004, 0.01]), "--", probe, "sleep", "{value}"]
    process = cluster.start_command(NEAP, "exec", *arguments)
    wait_until(lambda: Path("out/0").exists() and Path("out/2").exists(), "the short runs are written")
    assert Path("out/2/stdout").read_text() == "0.01\n" and Path("out/.job").read_text().split()[1:] == []
    process.send_signal(signal.SIGINT)
    program_id = re.search("started program (\\w+)", finish_command(process, 130).stderr)[1]
    resumed_id = json.loads(cluster.run_neap("exec", "--detach", "--resume", program_id, *arguments).stdout)["id"]
    wait_until(lambda: cluster.get_program(resumed_id)["total_units"] == 1, "only the long run is submitted")
    cluster.run_neap("cancel", resumed_id)


def test_large_files_of_verified_runs_arrive_intact(cluster):
    arguments = [*write_table([10, 3_000_000, 100_000]), "--", "seq", "{value}"]
    cluster.run_neap("exec", "--output-dir", "pool", *arguments)
    run_locally(*arguments)
    assert read_files("pool") == read_files("out") and Path("pool/1/stdout").stat().st_size > 20 << 20


def test_status_names_a_site_that_cannot_sandbox_commands(cluster):
    Path("disk").mkdir()
    mount = ("unshare", "-rm", "sh", "-c", 'mount -t tmpfs -o noexec,size=2G none disk && exec "$@"', "sh")
    if run_command(*mount, "true", expected_exit_code=None).returncode != 0:
        pytest.skip("this user cannot mount a file system")
    assert "cannot sandbox" not in cluster.run_neap("status").stdout.decode()
    address = reserve_address()
    process = cluster.start_command(*mount, *cluster.make_site_command(address, Path("disk/site").absolute()))
    message = f"{address} cannot sandbox commands"
    wait_until(lambda: message in cluster.run_neap("status").stdout.decode(), "the status names the site")
    process.terminate()
    assert "mounted noexec" in finish_command(process).stderr


def test_directory_is_verified_only_if_all_its_runs_are(cluster):
    arguments = ["--json", "--output-dir", "out", *write_table(range(3)), "--", "echo", "{value}"]
    cluster.run_neap("exec", "--no-verify", *arguments)
    cancelled_id = json.loads(
        cluster.run_neap("exec", "--detach", "--output-dir", "other", "--json", "--", "sleep", 99).stdout
    )["id"]
    cluster.run_neap("cancel", cancelled_id)
    shutil.rmtree("out/1")
    assert not json.loads(cluster.run_neap("exec", "--resume", cancelled_id, *arguments).stdout)["is_verified"]
    assert json.loads(cluster.run_neap("exec", *arguments).stdout)["is_verified"]


def test_failure_after_the_submission_has_an_unknown_outcome_and_can_be_resumed(cluster):
    """The limit of the file size lets the command write .job, but not the run's output."""
    shell = ("sh", "-c", 'trap "" XFSZ; ulimit -f 1; exec "$@"', "sh", NEAP, "exec", "--output-dir", "out")
    error = cluster.run_command(*shell, "--", "seq", 9999, expected_exit_code=4).stderr
    assert not Path("out/0").exists()
    cluster.run_neap("exec", "--output-dir", "out", "--resume", re.search("--resume (\\w+)", error)[1])
    assert Path("out/0/stdout").read_text().endswith("9999\n") and sorted(os.listdir("out")) == [".job", "0"]


def test_results_equal_a_local_run_while_sites_crash_and_leave(start_cluster, probe):
    cluster = start_cluster(5)
    cluster.wait_until_replicated()
    arguments = [*write_table(0.1 + index / 1000 for index in range(60)), "--", probe, "sleep", "{value}"]
    process = cluster.start_command(NEAP, "exec", "--json", "--output-dir", "pool", *arguments)
    assert json.loads(cluster.crash_and_leave_during(process).stdout)["is_verified"]
    run_locally(*arguments)
    assert read_files("pool") == read_files("out") and len(read_files("out")) == 60 * 3


def test_timeout_leaves_a_run_missing_and_resume_runs_only_that(cluster, probe):
    options = ["--no-verify", "--output-dir", "out", *write_table([0, 4, 0.01])]
    command = ["--", probe, "sleep", "{value}"]
    program_id = cluster.run_neap("exec", "--detach", "--task-timeout", 2, *options, *command).stdout.strip()
    result = cluster.run_neap("exec", "--resume", program_id, "--output-dir", "out", expected_exit_code=1)
    assert "run 1 is missing: it exceeded its timeout" in result.stderr
    assert sorted(os.listdir("out")) == [".job", "0", "2"]
    cluster.run_neap("exec", "--resume", program_id, *options, *command, "changed", expected_exit_code=2)
    result = json.loads(cluster.run_neap("exec", "--json", "--resume", program_id, *options, *command).stdout)
    assert cluster.get_program(result["id"])["total_units"] == 1
    assert [Path(f"out/{index}/stdout").read_text() for index in range(3)] == ["0\n", "4\n", "0.01\n"]


def test_run_over_the_memory_cap_is_missing(start_cluster, probe):
    cluster = start_cluster(3, "--worker-memory", "200M")
    arguments = [*write_table([0, 300]), "--", probe, "allocate", "{value}"]
    result = cluster.run_neap("exec", "--output-dir", "out", *arguments, expected_exit_code=1)
    assert "run 1 is missing: it exceeded the memory cap" in result.stderr and "1 of 2 runs succeeded" in result.stderr


def test_command_outlasts_the_stall_timeout_of_its_worker(cluster, probe):
    cluster.run_neap("exec", "--no-verify", "--output-dir", "out", "--", probe, "sleep", 12)
    assert Path("out/0/stdout").read_text() == "12\n"


@pytest.mark.parametrize("event, duration_s", [("interrupt", 1001), ("leave", 1002), ("crash", 1003)])
def test_all_processes_of_a_command_end_with_its_task(start_cluster, probe, event, duration_s):
    cluster = start_cluster(1, "--workers", 1, join=start_cluster(3, "--workers", 0))
    process = cluster.start_command(NEAP, "exec", "--output-dir", "out", "--", probe, "sleep", duration_s)
    wait_until(lambda: len(list_processes(duration_s)) == 2, "the command and its child run")
    if event == "interrupt":
        process.send_signal(signal.SIGINT)
        finish_command(process, 130)
    else:
        cluster.terminate_sites(0) if event == "leave" else cluster.kill_site(0)
        process.kill()
        process.communicate()
    wait_until(lambda: not list_processes(duration_s), "the processes have ended")
    wait_until(lambda: not list(cluster.directory.glob("*/commands/runs/*/run")), "the working directory is removed")

"""The Python package's executor. Each test is a script, whose imports are what travels to the sites."""

import signal
import sys
import textwrap

from commands import NEAP, finish_command, run_command, wait_until
from python_package import PACKAGE_ENVIRONMENT


def run_script(source, directory):
    (directory / "script.py").write_text("import neap\n" + textwrap.dedent(source))
    return run_command(sys.executable, "script.py", environment=PACKAGE_ENVIRONMENT, cwd=directory).stdout.decode()


def test_functions_closures_and_local_modules_travel(tmp_path):
    (tmp_path / "model.py").write_text("def scale(value, factor=2):\n    return value * factor\n")
    source = """
        import concurrent.futures, model, os
        with neap.start_local(2).executor() as executor:
            assert isinstance(executor, concurrent.futures.Executor)
            values = [1]
            futures = [executor.submit(model.scale, values, factor=3), executor.submit(lambda: values.pop())]
            values.clear()
            print([future.result() for future in futures], list(executor.map(len, [])))
            results = executor.map(lambda left, right: values.append(left) or values + [right], range(20), "ab" * 20)
            print(list(results)[-1])
            print(len({executor.submit(os.urandom, 8).result() for _ in range(2)}))
            last_future = executor.submit(sum, [1, 2])
        print(last_future.result(timeout=0))
        try:
            executor.submit(print)
        except RuntimeError as error:
            print(error)
    """
    expected = ["[[1, 1, 1], 1] []", "[19, 'b']", "2", "3", "cannot schedule new futures after shutdown"]
    assert run_script(source, tmp_path).splitlines() == expected


def test_reloaded_module_replaces_its_earlier_code(tmp_path):
    (tmp_path / "model.py").write_text("def get_factor():\n    return 2\n")
    source = """
        import importlib, model, pathlib
        with neap.start_local(1).executor() as executor:
            print(executor.submit(model.get_factor).result())
            pathlib.Path("model.py").write_text("def get_factor():\\n    return 300\\n")
            importlib.reload(model)
            print(executor.submit(model.get_factor).result())
    """
    assert run_script(source, tmp_path).split() == ["2", "300"]


def test_unverified_results_have_a_warning(start_cluster, tmp_path):
    cluster = start_cluster(2, "--workers", 0)
    run_command(NEAP, "cluster", "up", "--sites", 3, "--dir", cluster.directory, "--workers", 1)
    cluster.start_sites(3)
    (tmp_path / "script.py").write_text("import neap\nprint(neap.connect().executor().submit(abs, -1).result())")
    result = cluster.run_command(sys.executable, "script.py", environment=PACKAGE_ENVIRONMENT, cwd=tmp_path)
    assert result.stdout == b"1\n" and "RuntimeWarning: the results are not verified" in result.stderr


def test_failed_call_spares_the_others_of_its_batch(tmp_path):
    source = """
        import os, threading
        def run_case(index):
            if index == 3:
                return 1 / 0
            if index == 5:
                os.abort()
            if index == 7:
                return open(__file__).read()
            return threading.Lock() if index == 9 else index
        with neap.start_local(1).executor() as executor:
            futures = [executor.submit(run_case, index) for index in range(40)]
        errors = {index: future.exception() for index, future in enumerate(futures) if future.exception()}
        assert all(futures[index].result() == index for index in range(40) if index not in errors)
        print({index: type(error).__name__ for index, error in errors.items()})
        print(errors[5], "in run_case" in str(errors[3].__cause__))
    """
    assert run_script(source, tmp_path).splitlines() == [
        "{3: 'ZeroDivisionError', 5: 'CallAbortedError', 7: 'PermissionError', 9: 'TypeError'}",
        "the interpreter exited with code 134 True",
    ]


def test_irreproducible_call_fails_only_itself_and_others_end_before_a_long_one(cluster, tmp_path):
    source = """
        import os, time, neap
        def run_case(index):
            return open("/dev/urandom", "rb").read(8) if index == 5 else index
        executor = neap.connect().executor()
        futures = [executor.submit(run_case, index) for index in range(40)]
        assert [future.result() for future in futures if future is not futures[5]] == [*range(5), *range(6, 40)]
        print(futures[5].exception())
        long_future, short_future = executor.submit(time.sleep, 9999), executor.submit(abs, -3)
        print(short_future.result(), long_future.done(), flush=True)
        os._exit(0)
    """
    (tmp_path / "script.py").write_text(textwrap.dedent(source))
    result = cluster.run_command(sys.executable, "script.py", environment=PACKAGE_ENVIRONMENT, cwd=tmp_path)
    assert result.stdout.decode().splitlines() == [
        "the call is not reproducible: its file 'results' differs between sites",
        "3 False",
    ]


def test_ctrl_c_cancels_the_running_calls(cluster):
    source = (
        "import neap, time\nwith neap.connect().executor() as executor:\n    executor.submit(time.sleep, 9999).result()"
    )
    process = cluster.start_command(sys.executable, "-c", source, environment=PACKAGE_ENVIRONMENT)
    wait_until(lambda: cluster.run_json("programs")["programs"], "the program runs")
    process.send_signal(signal.SIGINT)
    finish_command(process, -signal.SIGINT)
    assert [program["state"] for program in cluster.run_json("programs")["programs"]] in (["cancelled"], [])

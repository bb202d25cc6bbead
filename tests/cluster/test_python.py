"""The Python package, on its local runtime and on clusters."""

import gc
import io
import json
import pickle
import signal
import sys
import threading
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone

import numpy as np
import pytest

from commands import finish_command, get_module_path, run_command, wait_until
from ports import reserve_address
from python_package import PACKAGE_ENVIRONMENT, neap

ARRAY_ACTIONS = get_module_path("array_actions")
SCRIPTED_ACTIONS = get_module_path("scripted_actions")


@pytest.fixture
def pool():
    with neap.start_local(2) as local_pool:
        yield local_pool


def connect(cluster, **options):
    return neap.connect(cluster.addresses, cluster.key_file, **options)


def assert_identical(actual, expected):
    assert (type(actual), actual.dtype, actual.shape) == (np.ndarray, expected.dtype, expected.shape)
    assert actual.tobytes() == expected.tobytes()


def start_script(cluster, source):
    return cluster.start_command(sys.executable, "-u", "-c", source, environment=PACKAGE_ENVIRONMENT)


def test_pool_is_a_mapping(pool):
    values = {
        "empty": b"",
        "é/\udcff": b"\0\xff",
        "large": bytes(range(256)) * 1000,
        "prefix": b"\x93NUMPY\x01\0\2\0{(",
    }
    assert pool and len(pool) == 0
    pool.update(values)
    assert dict(pool) == values
    assert pool.list_items()["large"] == 256_000
    pool["view"] = memoryview(bytearray(b"abcdef"))[::2]
    assert pool.pop("view") == b"ace"
    assert "empty" in pool and "view" not in pool and pool.get("view") is None
    with pytest.raises(KeyError, match="^there is no item 'view'$"):
        del pool["view"]


@pytest.mark.parametrize(
    "array",
    [
        np.arange(24.0).reshape(2, 3, 4),
        np.arange(200_000, dtype=np.int32).reshape(400, 500).T,
        np.arange(20, dtype=">f4")[::-3],
        np.zeros((0, 5), np.float16),
        np.float32(1.5),
        np.array([True, False]),
        np.array(["2027-01-10T02:00"], "datetime64[s]"),
        np.array([(1, "gauge")], [("id", "u2"), ("name", "U8")]),
        np.ma.masked_invalid([1.0, 2.0]),
    ],
    ids=lambda array: f"{array.dtype}{array.shape}",
)
def test_array_keeps_its_dtype_and_shape(pool, array):
    pool["array"] = array
    assert_identical(pool["array"], array)
    assert pool["array"].flags.writeable and pool["array"].flags.aligned
    assert_identical(np.load(io.BytesIO(pool.get_bytes("array"))), array)


def test_npy_file_is_an_array_and_is_never_unpickled(pool):
    for array, is_array in [(np.asfortranarray(np.arange(6).reshape(2, 3)), True), (np.array([{}]), False)]:
        file = io.BytesIO()
        np.save(file, array)
        pool["file"] = file.getvalue()
        if is_array:
            assert_identical(pool["file"], array)
        else:
            assert pool["file"] == file.getvalue()


def test_large_array_is_not_copied_in_python_and_outlives_its_pool(cluster):
    array = np.random.default_rng(1).random((9, 1 << 20))  # It is stored as chunks.
    with connect(cluster) as pool:
        tracemalloc.start()
        pool["large"] = array
        result = pool["large"]
        _, peak_bytes = tracemalloc.get_traced_memory()
        tracemalloc.stop()
    del pool
    gc.collect()
    assert peak_bytes < array.nbytes / 10
    assert_identical(result, array)
    assert_identical(np.load(io.BytesIO(cluster.get_item("large"))), array)


@pytest.mark.parametrize(
    "statement, error_type, message",
    [
        ("pool['a'] = 'text'", TypeError, "item 'a' has type str, expected bytes or a NumPy array"),
        ("pool['a'] = np.array([None])", TypeError, "dtype object"),
        ("pool['a'] = np.ma.masked_invalid([np.nan])", ValueError, "masked elements"),
        ("pool[1] = b''", TypeError, "name has type int"),
        ("pool[''] = b''", neap.InvalidError, "has 0 bytes"),
        ("pool['a' * 256] = np.zeros(1)", neap.InvalidError, "has 256 bytes"),
        ("pool.get_array('old')", neap.InvalidError, "raw bytes"),
        ("pool.get_array('old', np.float32)", neap.InvalidError, "has 3 bytes"),
        ("pool.submit('absent.so')", neap.InvalidError, "cannot read module absent.so"),
        ("pool.submit(f'{module}\\0')", neap.InvalidError, "NUL byte"),
        ("pool.submit(module, 'keys')", TypeError, "expected a list"),
        ("pool.submit(module, [None])", TypeError, "NoneType"),
        ("pool.submit(module, inputs={'a': np.zeros(1 << 23)})", neap.InvalidError, "input 'a' has 67108992 bytes"),
        ("pool.submit(module, deadline=datetime(9000, 1, 1))", neap.InvalidError, "deadline"),
        ("pool.get_program('0' * 31 + '1')", neap.NotFoundError, "program"),
        ("neap.start_local(0)", neap.InvalidError, "worker_count is 0"),
        ("neap.connect('localhost:1', 'absent.key')", neap.InvalidError, "absent.key"),
    ],
)
def test_bad_input_gets_a_clear_error_and_changes_nothing(pool, statement, error_type, message):
    pool["old"] = b"old"
    with pytest.raises(error_type, match=message):
        exec(statement, globals() | {"pool": pool, "module": ARRAY_ACTIONS})
    assert dict(pool) == {"old": b"old"}
    assert pool.list_programs() == []


def test_module_reads_and_writes_arrays_on_a_cluster_as_locally(cluster, pool):
    bed = np.random.default_rng(2).random((300, 200))
    outputs = []
    with connect(cluster) as cluster_pool:
        for target in (pool, cluster_pool):
            target["mesh/bed"] = bed
            program = target.submit(
                ARRAY_ACTIONS, ["scale", "mesh/bed", 7, np.int8(9)], inputs={"factor": np.float32(2)}
            )
            outputs.append(program.result())
            target.submit(ARRAY_ACTIONS, ["store", "state"], durable=True).result()
            assert_identical(target["state"], np.array([1, -2, 3], np.int16))
    assert outputs[0] == outputs[1] != pool.submit(ARRAY_ACTIONS, ["keys"]).result()
    assert_identical(outputs[1]["scaled"], 2 * bed)
    assert outputs[1].get_array("element", np.float64) == bed[7, 9]
    for dtype, array in pool.submit(ARRAY_ACTIONS, ["types"]).result().items():
        assert_identical(array, np.array([1, 0], dtype))


@pytest.mark.parametrize(
    "value, message",
    [
        (np.zeros((2, 2), np.float32), "dtype '<f4', expected '<f8'"),
        (np.zeros((2, 2), ">f8"), "dtype '>f8', expected '<f8'"),
        (np.zeros(4), "2 indexes for an array of 1 dimensions"),
        (np.zeros((2, 0)), "array index 0 is out of range"),
        (bytes(32), "32 bytes is not an array"),
        ("truncated", "has 31 bytes of elements, but its shape needs 32"),
        ("column-major", "is column-major"),
    ],
)
def test_module_refuses_a_wrong_array(pool, value, message):
    if isinstance(value, str):
        file = io.BytesIO()
        np.save(file, np.zeros((2, 2), order="F" if value == "column-major" else "C"))
        value = file.getvalue()[: -1 if value == "truncated" else None]
    pool["bed"] = value
    with pytest.raises(neap.ProgramFailedError, match=message):
        pool.submit(ARRAY_ACTIONS, ["scale", "bed"], inputs={"factor": np.float32(1)}).result()


def test_module_does_not_read_the_header_of_an_array_as_elements(pool):
    array = np.array([1.5])
    assert pool.submit(ARRAY_ACTIONS, ["raw"], inputs={"values": array.tobytes()}).result().text == "1.5"
    with pytest.raises(neap.ProgramFailedError, match="the item is a NumPy array"):
        pool.submit(ARRAY_ACTIONS, ["raw"], inputs={"values": array}).result()


@pytest.mark.parametrize("action", ["declared_range", "undeclared_range", "input_range"])
def test_module_does_not_read_a_shifted_range_of_an_array(pool, action):
    array = np.arange(100_000, dtype=np.float64)
    pool["values"] = array.tobytes()
    assert pool.submit(ARRAY_ACTIONS, [action], inputs={"values": array.tobytes()}).result().text == "50000"
    pool["values"] = array
    with pytest.raises(neap.ProgramFailedError, match="the item is a NumPy array"):
        pool.submit(ARRAY_ACTIONS, [action], inputs={"values": array}).result()


def test_module_does_not_write_a_shifted_range_of_an_array(pool):
    array = np.arange(100_000, dtype=np.float64)
    pool["values"] = array
    with pytest.raises(neap.ProgramFailedError, match="which is a NumPy array"):
        pool.submit(ARRAY_ACTIONS, ["write_range"], durable=True).result()
    assert np.array_equal(pool["values"], array)
    pool["values"] = array.tobytes()
    pool.submit(ARRAY_ACTIONS, ["write_range"], durable=True).result()
    assert np.frombuffer(pool["values"])[50_000] == -1


def test_data_set_is_stored_bound_and_downloaded(cluster, pool, tmp_path):
    (tmp_path / "mesh/tiles").mkdir(parents=True)
    (tmp_path / "mesh/tiles/0").write_text("first")
    arguments = [get_module_path("read_data_set"), ["mesh", "-", "tiles/0"]]
    with connect(cluster) as cluster_pool:
        cluster_pool.put_data_set("mesh", tmp_path / "mesh")
        cluster_pool["item"] = b"value"
        (tmp_path / "mesh/tiles/0").write_text("second")
        assert cluster_pool.submit(*arguments, data_sets=["mesh"]).result().text == "first"
        assert pool.submit(*arguments, data_sets={"mesh": tmp_path / "mesh"}).result().text == "second"
        assert dict(cluster_pool) == {"item": b"value"} and "mesh" not in cluster_pool
        assert (cluster_pool.list_data_sets(), cluster_pool.list_data_set("mesh")) == ({"mesh": 5}, {"tiles/0": 5})
        cluster_pool.get_data_set("mesh", tmp_path / "copy")
        assert (tmp_path / "copy/tiles/0").read_text() == "first"
        del cluster_pool["mesh"]
        with pytest.raises(neap.NotFoundError, match="mesh"):
            cluster_pool.submit(*arguments, data_sets=["mesh"])


def test_output_has_structured_keys(pool):
    output = pool.submit(ARRAY_ACTIONS, ["keys"]).result()
    assert list(output) == ["", ("depth", -1), ("depth", 2), ("depth", 10), "twice"]
    assert output[""] == b"first second" and output.get_values("") == [b"first ", b"second"]
    assert_identical(output.get_array(("depth", np.int64(-1)), np.float32), np.full(3, -1, np.float32))
    assert ("depth", 3) not in output
    with pytest.raises(neap.InvalidError, match="has 2 values"):
        output["twice"]
    assert output.get_values("twice") == [1, 2]
    assert pickle.loads(pickle.dumps(output)) == output


def test_program_life_cycle(cluster):
    deadline = datetime(2100, 1, 1, tzinfo=timezone.utc)
    with connect(cluster) as pool:
        program_id = pool.submit(SCRIPTED_ACTIONS, ["await", "go"], name="waiter", deadline=deadline).id
    with connect(cluster) as pool:
        program = pool.get_program(program_id)
        with pytest.raises(TimeoutError):
            program.result(timeout=0.1)
        assert not program.done()
        wait_until(lambda: "go" in program.explain(), "the explanation names the item")
        [info] = pool.list_programs()
        assert (info.id, info.name, info.state) == (program_id, "waiter", "running")
        assert info.deadline_unix_ms == 1000 * deadline.timestamp()
        pool["go"] = "après".encode()
        assert program.result().text == "après" == program.result(timeout=0).text
        assert not program.cancel()
        program.remove()
        assert pool.list_programs() == []
        verified_program = pool.submit(get_module_path("fibonacci"), [10], verify=True)
        assert verified_program.result().text == "55\n" and verified_program.get_info().is_verified
        status = pool.get_status()
        assert sorted(site.address for site in status.sites) == sorted(cluster.addresses)
        assert status.core_count == 4 and status.has_quorum


def test_failure_and_cancellation_raise_distinct_errors(pool):
    with pytest.raises(neap.ProgramFailedError, match="its shape needs 24") as failure:
        pool.submit(ARRAY_ACTIONS, ["wrong_shape"]).result()
    assert pickle.loads(pickle.dumps(failure.value)).info.state == "failed"
    program = pool.submit(SCRIPTED_ACTIONS, ["loop"])
    assert program.cancel()
    with pytest.raises(neap.ProgramCancelledError, match=program.id):
        program.result()


def test_unanswered_write_has_an_unknown_outcome(cluster):
    with connect(cluster, timeout=2) as pool, neap.connect(reserve_address(), cluster.key_file, timeout=0.5) as absent:
        wait_until(lambda: pool.get_status().has_quorum, "the client has a connection")
        with pytest.raises(neap.UnavailableError):
            absent["name"] = b"value"
        for index in range(4):
            cluster.signal_site(index, signal.SIGSTOP)
        with pytest.raises(neap.OutcomeUnknownError):
            pool["name"] = b"value"
        with pytest.raises(neap.UnavailableError):
            pool["name"]


def test_threads_share_a_pool_while_a_site_is_killed(cluster):
    def use_pool(index):
        if index == 20:
            cluster.kill_site(0)
        pool[f"item-{index}"] = np.full(index, index)
        assert_identical(pool[f"item-{index}"], np.full(index, index))
        return pool.submit(SCRIPTED_ACTIONS, ["echo", index]).result().text

    cluster.wait_until_replicated()
    with connect(cluster) as pool, ThreadPoolExecutor(8) as executor:
        assert list(executor.map(use_pool, range(48))) == [f"{index}\n" for index in range(48)]


def test_close_ends_the_calls_of_other_threads(pool):
    program = pool.submit(SCRIPTED_ACTIONS, ["loop"])
    threading.Timer(0.3, pool.close).start()
    with pytest.raises(neap.ClosedError):
        program.result()
    with pytest.raises(neap.ClosedError):
        pool["name"] = b""


def test_ctrl_c_ends_a_wait_and_leaves_the_program_and_the_pool(cluster):
    source = f"""
import neap
pool = neap.connect()
program = pool.submit({str(SCRIPTED_ACTIONS)!r}, ["await", "go"])
try:
    print("waiting")
    program.result()
except KeyboardInterrupt:
    pool["go"] = b"interrupted"
print(program.result().text)
"""
    process = start_script(cluster, source)
    assert process.stdout.readline() == b"waiting\n"
    process.send_signal(signal.SIGINT)
    assert finish_command(process).stdout == b"interrupted\n"


def test_ctrl_c_ends_an_upload_and_its_program_never_runs(start_cluster):
    cluster = start_cluster(3, "--link-mbit", "20")
    source = f"""
import neap, os
inputs = {{str(index): os.urandom(60 << 20) for index in range(2)}}
neap.connect(timeout=600).submit({str(SCRIPTED_ACTIONS)!r}, ["store", "ran", "yes"], inputs=inputs, durable=True)
"""
    with connect(cluster) as pool:
        process = start_script(cluster, source)
        wait_until(
            lambda: any(site.counters.get("sent_batch_bytes", 0) > 1 << 20 for site in pool.get_status().sites),
            "the upload has begun",
        )
        process.send_signal(signal.SIGINT)
        assert "KeyboardInterrupt" in finish_command(process, -signal.SIGINT).stderr
        assert pool.list_programs() == []
        assert "ran" not in pool


def test_forked_child_gets_an_error_and_exit_waits_for_no_thread():
    source = f"""
import json, neap, os, sys, threading, time
pool = neap.start_local(1)
threading.Thread(target=pool.submit({str(SCRIPTED_ACTIONS)!r}, ["loop"]).result, daemon=True).start()
threading.excepthook = lambda failure: None
if os.fork() == 0:
    try:
        pool["name"]
    except neap.ClosedError as error:
        print(json.dumps([str(error), len(neap.start_local(1))]))
    sys.exit()
sys.exit(os.wait()[1])
"""
    message, item_count = json.loads(run_command(sys.executable, "-c", source, environment=PACKAGE_ENVIRONMENT).stdout)
    assert "connect again after a fork" in message and item_count == 0

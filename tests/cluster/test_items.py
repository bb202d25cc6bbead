"""`neap put`, `get`, `delete` and `list`."""

import hashlib
import random
from base64 import b64decode

from commands import NEAP, finish_command


def test_item_life_cycle(cluster, tmp_path):
    value = bytes(range(256)) * 100
    (tmp_path / "value").write_bytes(value)
    put = cluster.run_neap("put", "mesh", tmp_path / "value")
    assert (put.stdout, put.stderr) == (b"", "")
    for address in cluster.addresses:
        assert cluster.run_neap("get", "--connect", address, "mesh").stdout == value

    cluster.put_item("mesh", b"new")
    (tmp_path / "empty").touch()
    cluster.run_neap("put", "empty", tmp_path / "empty")
    assert cluster.get_item("empty") == b""
    assert cluster.run_json("get", "mesh") == {"name": "mesh", "byte_count": 3, "value": "new"}
    assert cluster.run_neap("list").stdout == b"empty\nmesh\n"

    assert cluster.run_json("delete", "mesh")["did_exist"]
    assert not cluster.run_json("delete", "mesh")["did_exist"]
    assert cluster.run_json("list") == {"items": [{"name": "empty", "byte_count": 0}]}
    missing = cluster.run_neap("get", "mesh", expected_exit_code=3)
    assert missing.stdout == b""
    assert "mesh" in missing.stderr


def test_file_over_64_mib_survives_a_crash(cluster):
    value = random.Random(1).randbytes(70 * 2**20 + 1)
    cluster.put_item("large", value)
    assert cluster.run_json("list") == {"items": [{"name": "large", "byte_count": len(value)}]}
    cluster.kill_site(0)
    assert hashlib.sha256(cluster.get_item("large")).digest() == hashlib.sha256(value).digest()
    cluster.put_item("large", b"small")
    assert cluster.get_item("large") == b"small"


def test_failed_put_changes_nothing(cluster, tmp_path):
    cluster.put_item("item", b"old")
    (tmp_path / "tree").mkdir()
    (tmp_path / "tree" / "link").symlink_to("missing")
    for path in (tmp_path / "missing", tmp_path / "tree"):
        assert str(path) in cluster.run_neap("put", "item", path, expected_exit_code=1).stderr
    with open(tmp_path / "write-only", "wb") as unreadable:
        finish_command(cluster.start_command(NEAP, "put", "item", "-", stdin=unreadable), expected_exit_code=1)
    for name in ("", "n" * 256):
        assert "255" in cluster.run_neap("put", name, "-", stdin=b"new", expected_exit_code=1).stderr
    assert cluster.get_item("item") == b"old"
    assert cluster.run_neap("list").stdout == b"item\n"


def test_get_fails_if_stdout_is_full(cluster):
    cluster.put_item("item", b"value")
    with open("/dev/full", "wb") as full_device:
        assert "write" in cluster.run_neap("get", "item", stdout=full_device, expected_exit_code=1).stderr


def test_name_may_resemble_a_command_or_an_option(cluster):
    for name in ("list", "get", "--json", "[a,b]", "../up"):
        cluster.run_neap("put", "--", name, "-", stdin=name.encode())
        assert cluster.run_neap("get", "--", name).stdout == name.encode()


def test_name_with_control_characters_and_invalid_utf8_stays_text(cluster):
    name = b"a\x1b[2J\n\xff"
    assert r"a\x1b[2J\x0a\xff" in cluster.run_neap("get", name, expected_exit_code=3).stderr
    cluster.put_item(name, b"\xfe")
    assert cluster.run_neap("list").stdout == rb"a\x1b[2J\x0a\xff" + b"\n"
    [item] = cluster.run_json("list")["items"]
    assert item["name"] == name.decode(errors="replace")
    assert b64decode(item["name_base64"]) == name
    assert b64decode(cluster.run_json("get", name)["value_base64"]) == b"\xfe"

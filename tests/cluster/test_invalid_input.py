"""Sites refuse invalid messages, modules, handles and disks with a clear error, and the cluster carries on."""

import random
import struct

import pytest

from commands import NEAP, finish_command, get_module_path, run_command, wait_until
from continuous_load import ContinuousLoad

# The values of WireFrameKind and Port.
CONTROL_DATA, VERSION, PACKED_BULK_DATA = 0, 2, 6
SITE_PORT, CLIENT_PORT = 0, 1
HANDLE_USES = ["send", "read", "declare", "replace", "accumulate", "update", "anchor", "named"]


def encode_frame(kind, payload=b"", value=None):
    return struct.pack("<I", (len(payload) if value is None else value) << 8 | kind) + payload


def encode_message(port, header, declared_size=None):
    return encode_frame(CONTROL_DATA, struct.pack("<III", port, declared_size or len(header), 0) + header)


def connect_peer(cluster):
    """Returns a TLS client of site 0 that exits when the site closes the connection, and the site's version frame."""
    options = ["-quiet", "-psk", cluster.key_file.read_text().strip(), "-connect", cluster.addresses[0]]
    peer = cluster.start_command("openssl", "s_client", *options, bufsize=0)
    return peer, peer.stdout.read(4)


def read_logs(cluster):
    return "".join(path.read_text(errors="replace") for path in cluster.directory.glob("*.log"))


def test_invalid_message_closes_only_its_connection(start_cluster):
    cluster = start_cluster(3, "--log-level", "debug")
    load = ContinuousLoad(cluster)
    peer, version = connect_peer(cluster)
    hello = version + encode_message(SITE_PORT, struct.pack("<IIQQq", 0, 0, 1, 1, 0))
    peer.stdin.write(hello + encode_message(CLIENT_PORT, b"abc", declared_size=1000))
    assert peer.stdout.read(1), "the site did not answer the hello"
    peer.kill()
    for data, expected_text in [
        (encode_frame(VERSION, value=999), "wire protocol version 999"),
        (hello + encode_message(CLIENT_PORT, b"", declared_size=2**31), "2147483648 bytes exceeds the limit"),
        (hello + encode_message(CLIENT_PORT, struct.pack("<I", 1)), "message is truncated"),
        (hello + encode_message(SITE_PORT, bytes(1000)), "message has trailing data"),
        (hello + encode_frame(PACKED_BULK_DATA, b"\xff" * 8), "invalid literal count"),
        (hello + encode_frame(PACKED_BULK_DATA, value=2**24 - 1), "frame of 16777215 bytes"),
    ]:
        finish_command(connect_peer(cluster)[0], expected_exit_code=None, stdin=data)
        wait_until(lambda: expected_text in read_logs(cluster), f"the site logs '{expected_text}'")
    assert cluster.get_active_addresses() == set(cluster.addresses)
    load.finish_and_verify()


def test_module_with_corrupt_code_fails_only_its_program(cluster, tmp_path):
    module = get_module_path("fibonacci")
    code = bytearray(module.read_bytes())
    table_offset, entry_size, entry_count = struct.unpack_from("<Q14xHH", code, 32)
    for index in range(entry_count):
        flags, offset, size = struct.unpack_from("<4xIQ16xQ", code, table_offset + index * entry_size)
        if flags & 1:  # PF_X
            code[offset : offset + size] = b"\xff" * size
    (tmp_path / "corrupt.so").write_bytes(code)
    assert "module" in cluster.run_neap("run", "corrupt.so", cwd=tmp_path, expected_exit_code=1).stderr
    assert cluster.run_neap("run", module, "--", 10).stdout == b"55\n"


@pytest.mark.parametrize("options", [[], ["--durable"], ["--local", "--workers", 1]])
def test_invalid_shard_id_fails_only_its_program(cluster, options):
    # No shard, a catalog shard, work shards of both kinds, and two that were never created.
    for shard in (0, 7, 33, 34, 39, 40, 1000, 2**32 - 1):
        for use in HANDLE_USES:
            arguments = ["run", get_module_path("invalid_handles"), *options, "--", use, shard]
            error = cluster.run_neap(*arguments, expected_exit_code=1, timeout_s=60).stderr
            assert any(text in error for text in ("not valid", "does not exist", "has been freed")), (use, shard, error)
    assert cluster.run_neap("run", get_module_path("fibonacci"), "--", 10).stdout == b"55\n"
    wait_until(lambda: not any(cluster.get_counters("program_count").values()), "no site keeps a failed program")


def test_site_with_damaged_pages_exits_with_an_error(cluster):
    cluster.put_item("item", b"value")
    cluster.kill_site(0)
    path = min(cluster.directory.glob("*/store.mdb"))
    meta_pages = path.read_bytes()[:8192]
    path.write_bytes(meta_pages + random.Random(1).randbytes(path.stat().st_size - len(meta_pages)))
    options = ["--data-dir", path.parent, "--key-file", cluster.key_file, "--listen", cluster.addresses[0]]
    assert "store.mdb is corrupt" in run_command(NEAP, "site", *options, expected_exit_code=1).stderr
    assert cluster.get_item("item") == b"value"


def test_limit_on_the_address_space_is_named():
    command = [NEAP, "run", "--local", get_module_path("fibonacci"), "--", 10]
    result = run_command("prlimit", f"--as={32 << 30}", *command, expected_exit_code=1)
    assert "limit of 32768 MiB (RLIMIT_AS)" in result.stderr

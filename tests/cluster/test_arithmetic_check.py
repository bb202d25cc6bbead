"""The known-answer test of a site's arithmetic."""

import shutil

import pytest

from commands import BUILD_DIRECTORY, NEAP, run_command

MXCSR_BITS = {"round_up": 0x4000, "flush_to_zero": 0x8000, "denormals_are_zero": 0x40}


@pytest.mark.parametrize("fault", MXCSR_BITS)
def test_site_with_faulty_arithmetic_refuses_to_start(tmp_path, fault):
    neap = shutil.copy(NEAP, tmp_path)
    worker = tmp_path / "neap-worker"
    worker.write_text(
        f"#!/bin/sh\nexport MXCSR_BITS={MXCSR_BITS[fault]} LD_PRELOAD=libfaulty_arithmetic.so\n"
        f'LD_LIBRARY_PATH="{BUILD_DIRECTORY}/test_bin" exec "{BUILD_DIRECTORY}/bin/neap-worker" "$@"\n'
    )
    worker.chmod(0o755)
    options = ["--data-dir", tmp_path / "data", "--key-file", tmp_path / "key"]
    run_command(neap, "init", *options)
    result = run_command(neap, "site", *options, "--listen", "127.0.0.1:0", "--workers", 1, expected_exit_code=1)
    assert "x86-64 arithmetic failed the known-answer test" in result.stderr
    assert "runs no frames" in result.stderr

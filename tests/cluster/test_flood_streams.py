"""A standard stream that cannot be written stops no forecast."""

import os

import pytest

from commands import run_command
from test_flood import SEQUENTIAL, format_generated_terrain, list_run_arguments, read_members, write_scenario


@pytest.mark.parametrize("descriptor", [1, 2])
@pytest.mark.parametrize("target", ["/dev/full", "&-", "&{pipe}"])
def test_forecast_is_published_despite_an_unwritable_stream(tmp_path, descriptor, target):
    valid = write_scenario(tmp_path, "valid", "0,10\n1,10", terrain=format_generated_terrain(20, 20))
    reader, writer = os.pipe()
    os.close(reader)
    shell = ("bash", "-c", f'exec "$@" {descriptor}>{target.format(pipe=writer)}', "-")
    for scenarios, output, exit_code in [
        ([valid], tmp_path / "single" / "valid", 1 if descriptor == 1 else 0),
        ([tmp_path / "absent.toml", valid], tmp_path / "batch", 1),
    ]:
        arguments = list_run_arguments(scenarios, output, *SEQUENTIAL)
        run_command(*shell, *arguments, expected_exit_code=exit_code, pass_fds=[writer])
    os.close(writer)
    assert read_members(tmp_path / "single" / "valid") == read_members(tmp_path / "batch" / "valid")

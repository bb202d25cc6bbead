"""Drives the module continuous_load, and checks its output against an independent computation."""

from commands import get_module_path, wait_until

TILE_COUNT = 32
MULTIPLIER = 6364136223846793005
MODULUS = 2**64


def compute_expected_output(round_count):
    tiles = [0] * TILE_COUNT
    digest = 1
    accumulated_sum = 0
    for _ in range(round_count):
        tiles = [(value * MULTIPLIER + digest + index) % MODULUS for index, value in enumerate(tiles)]
        accumulated_sum += sum(tiles)
        digest = 0
        for value in tiles:
            digest = (digest * MULTIPLIER + (value >> 7)) % MODULUS
    return f"{round_count} {digest} {accumulated_sum % MODULUS} {round_count * TILE_COUNT}\n"


class ContinuousLoad:
    """A program, submitted to site 0, that keeps the cluster busy until finish_and_verify()."""

    def __init__(self, cluster, *submit_options, module=get_module_path("continuous_load")):
        self._cluster = cluster
        self._program_id = cluster.submit_program("--connect", cluster.addresses[0], *submit_options, module)
        self.wait_for_progress()
        self._first_attempt_number = self._get_running_program()["attempt_number"]

    def _get_running_program(self):
        program = self._cluster.get_program(self._program_id)
        assert program["state"] == "running", program
        return program

    def wait_for_progress(self):
        """Waits until the round count has changed twice, since the first change may be an old report."""
        for _ in range(2):
            round_count = self._get_running_program()["completed_units"]
            wait_until(lambda: self._get_running_program()["completed_units"] != round_count, "a round completes")

    def finish_and_verify(self, may_restart=False):
        self.wait_for_progress()
        self._cluster.put_item("stop", b"1")
        self.verify_output(may_restart)

    def verify_output(self, may_restart=False):
        result = self._cluster.run_json("result", self._program_id)
        [entry] = result["output"]
        assert entry["value"] == compute_expected_output(result["completed_units"])
        assert may_restart or result["attempt_number"] == self._first_attempt_number

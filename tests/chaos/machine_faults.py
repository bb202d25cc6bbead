"""Faults that outlast a restart: a site that computes wrongly, damaged disks, and machines that never return."""

import mmap
import shutil
import signal
import time

from bit_flips import flip_random_bits
from proxied_cluster import TIMEOUT_S

AUDITED_RING_ARGUMENTS = [24, 40000, 8, 600]
# tests/unit/platform/lmdb_store_test.cpp covers damage to the two meta pages of LMDB.
META_PAGE_BYTES = 2 * mmap.PAGESIZE


class MachineFaultInjector:
    """Each fault begins and ends with all shards replicated, since a lost disk and a second fault may lose data."""

    def __init__(self, build_directory, cluster, programs, random):
        self._build_directory = build_directory
        self._cluster = cluster
        self._programs = programs
        self._random = random

    def _find_site_status(self, index):
        sites = self._programs.request_json("status")["sites"]
        return next((site for site in sites if site["address"] == self._cluster.addresses[index]), {})

    def _kill_site(self):
        self._cluster.wait_until_replicated()
        index = self._random.choice(self._cluster.list_erasable_sites())
        self._cluster.stop_sites([index], signal.SIGKILL)
        return index

    def _damage_checkpoint_files(self, index):
        paths = list(self._cluster.get_data_directory(index).glob("checkpoints/*"))
        for path in paths:
            flip_random_bits(path, self._random, 8)
        self._programs.append_entry("damaged_checkpoints", file_count=len(paths))

    def quarantine_site(self, index):
        """Starts the site with a worker that falsifies every result, now and after each restart."""
        directory = self._cluster.directory / "miscomputing"
        directory.mkdir()
        shutil.copy(self._build_directory / "test_bin" / "miscomputing_worker", directory / "neap-worker")
        self._cluster.site_programs[index] = shutil.copy(self._build_directory / "bin" / "neap", directory)
        self._cluster.start_site(index)
        self._cluster.wait_until_replicated()
        run_ring = self._programs.create_ring("audited_ring", AUDITED_RING_ARGUMENTS, module="hashed_ring")
        deadline = time.monotonic() + TIMEOUT_S
        while not self._find_site_status(index)["is_quarantined"]:
            assert time.monotonic() < deadline, f"site {index} is not quarantined after {TIMEOUT_S} s"
            run_ring()
        self._cluster.stop_sites([index], signal.SIGTERM)  # Its counters restart too.
        self._cluster.start_site(index)
        self._cluster.wait_until_replicated()

    def restart_with_damaged_disk(self):
        """The site must run, as it may if only free pages are damaged, or exit and name the file."""
        index = self._kill_site()
        self._damage_checkpoint_files(index)
        store_path = self._cluster.get_data_directory(index) / "store.mdb"
        flip_random_bits(store_path, self._random, self._random.choice([1, 4, 64]), META_PAGE_BYTES)
        self._cluster.wait_until_replicated()
        self._cluster.start_site(index)
        deadline = time.monotonic() + TIMEOUT_S
        while (exit_code := self._cluster.poll_exit_code(index)) is None:
            if self._find_site_status(index).get("state") == "active":
                break
            assert time.monotonic() < deadline, f"site {index} has neither joined nor exited after {TIMEOUT_S} s"
            time.sleep(0.1)
        self._programs.append_entry("damaged_store", exit_code=exit_code)
        if exit_code is not None:
            error = self._cluster.get_log_path(index).read_text().splitlines()[-1]
            assert exit_code > 0 and store_path.name in error, f"site {index} exited {exit_code}: {error}"
            self._cluster.replace_data_directory(index)
            self._cluster.start_site(index)
        self._cluster.wait_until_replicated()

    def kill_all_sites_and_damage_checkpoints(self):
        self._cluster.wait_until_replicated()
        self._cluster.stop_sites(self._cluster.indices, signal.SIGKILL)
        for index in self._random.sample(self._cluster.indices, 2):
            self._damage_checkpoint_files(index)
        for index in self._cluster.indices:
            self._cluster.start_site(index)
        self._cluster.wait_until_replicated()

    def remove_machine(self):
        self._cluster.indices.remove(self._kill_site())
        self._cluster.wait_until_replicated()

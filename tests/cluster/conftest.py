"""Fixtures for tests on real site processes. NEAP_BUILD_DIR selects the build directory (default: build)."""

import itertools

import pytest

from browser import start_browser
from commands import NEAP
from local_cluster import LocalCluster, become_child_subreaper


@pytest.fixture(scope="session", autouse=True)
def adopt_site_processes():
    become_child_subreaper()


@pytest.fixture
def start_cluster(tmp_path):
    """Returns a function that starts a LocalCluster. The test fails if a site exits without being told to.

    `site_options` go to `neap cluster up`. With `join`, the new sites join that LocalCluster.
    """
    clusters = []
    cluster_numbers = itertools.count()

    def start(site_count, *site_options, join=None, program=NEAP):
        if join is not None:
            site_options += ("--join", ",".join(join.addresses), "--key-file", join.key_file)
        cluster = LocalCluster(tmp_path / f"cluster-{next(cluster_numbers)}", site_options, program)
        clusters.append(cluster)
        cluster.start_sites(site_count)
        return cluster

    yield start
    unexpected_exit_codes = [cluster.destroy() for cluster in clusters]
    assert not any(unexpected_exit_codes), f"sites exited by themselves: {unexpected_exit_codes}"


@pytest.fixture
def cluster(start_cluster):
    """A new cluster of four one-worker sites."""
    return start_cluster(4)


@pytest.fixture
def browser(tmp_path):
    with start_browser(tmp_path / "profile") as driver:
        yield driver

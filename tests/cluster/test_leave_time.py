"""A stop that is announced in a site's --leave-time-file."""

import time

from commands import wait_until
from ports import reserve_address


def test_announced_stop_evacuates_the_site_until_it_is_cancelled_or_over(cluster, tmp_path):
    address = reserve_address()
    leave_time_file = tmp_path / "leave-time"
    command = [*cluster.make_site_command(address, tmp_path / "desktop"), "--leave-time-file", leave_time_file]

    def wait_for_state(state, has_shards):
        def has_state():
            return any(
                site["address"] == address
                and site["state"] == state
                and (site["primary_shard_count"] > 0) == has_shards
                for site in cluster.get_status()["sites"]
            )

        wait_until(has_state, f"the site is {state}")

    site = cluster.start_command(*command)
    wait_for_state("active", has_shards=True)
    leave_time_file.write_text(f"{int(time.time()) + 1}\n")
    wait_for_state("leaving", has_shards=False)
    leave_time_file.unlink()
    wait_for_state("active", has_shards=True)

    leave_time_file.write_text(f"{int(time.time())}\n")
    wait_for_state("leaving", has_shards=False)
    site.terminate()
    assert site.wait() == 0
    cluster.start_command(*command)
    wait_for_state("active", has_shards=True)
    time.sleep(2)  # The file is read every second.
    assert address in cluster.get_active_addresses()

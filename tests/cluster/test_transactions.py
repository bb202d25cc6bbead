"""Tasks that wait hold nothing that clients need."""

import time

from commands import get_module_path

TRANSACTION_CASES = get_module_path("transaction_cases")


def test_suspended_task_behind_a_long_task_blocks_no_put(start_cluster):
    cluster = start_cluster(2, "--workers", 1)
    cluster.put_item("counter", b"8 bytes.")
    for _ in range(4):
        cluster.submit_program(TRANSACTION_CASES, "--durable", "--", "write_undeclared_forever")
    time.sleep(1)
    cluster.submit_program(get_module_path("named_item_programs"), "--", "loop")
    for _ in range(4):
        time.sleep(0.5)
        cluster.put_item("counter", b"8 bytes.")

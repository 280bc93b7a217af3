"""A cycle of locks is found although another leader has logged its first half."""

import queue
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import saltpan
from standins import wait_until


def test_a_cycle_through_a_batch_that_closes_under_a_new_leader_raises_deadlock(start_pool):
    nodes = start_pool(6)
    leader = nodes.leader()
    pool = nodes.connect((leader + 1) % 6)
    array, batches = pool.create("pair", (2, 1), "u1"), queue.SimpleQueue()

    def take(row: int, batch: saltpan.Batch | None = None) -> None:
        with pool.transaction(array.update(row), timeout=120, batch=batch).copying() as txn:
            txn.write_from(np.ones(1, "u1"))

    def open_batch_and_wait() -> None:
        with pool.batch() as batch:
            batches.put(batch)
            take(0)

    with ThreadPoolExecutor(2) as threads, array.update(0):
        waiter = threads.submit(open_batch_and_wait)
        wait_until(lambda: " waits " in nodes.command("locks", "pair").stdout, "the waiter")
        threads.submit(take, 1, batches.get()).result()
        nodes.kill(leader)
        with pytest.raises(saltpan.Deadlock):
            take(1)
    waiter.result()
    assert array[:].tolist() == [[1], [1]]

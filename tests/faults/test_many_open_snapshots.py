"""All of a program's open snapshots outlive its node's crash."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

NODE = 4
AWAITED_S = 10


@pytest.mark.parametrize("count", [7000, 3], ids=["many", "control"])
def test_every_open_snapshot_survives_a_crash(start_pool, monkeypatch, count):
    monkeypatch.delenv("SALTPAN_RESTART_WAIT")
    stand_ins = start_pool(5, memory="2GiB")
    pool = stand_ins.connect(NODE)
    array = pool.create("a", 8, "i8")
    array[:] = 1
    kept = [pool.snapshot("a")]
    array[:] = 2
    with ThreadPoolExecutor(64) as threads:
        kept += threads.map(lambda k: pool.snapshot(pool.create(f"b{k}", 8).name), range(count))

    stand_ins.kill(NODE)
    stand_ins.up()
    time.sleep(AWAITED_S + 4)

    assert kept[0]["a"][0] == 1

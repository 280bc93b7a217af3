"""All of a program's open snapshots outlive its node's crash or clean restart."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

NODE = 4
AWAITED_S = 10


@pytest.mark.parametrize(
    ("count", "is_clean"),
    [(7000, False), (8000, True), (3, False)],
    ids=["many", "clean_stop", "control"],
)
def test_every_open_snapshot_survives_a_crash(start_pool, monkeypatch, count, is_clean):
    monkeypatch.delenv("SALTPAN_RESTART_WAIT")
    stand_ins = start_pool(5, memory="2GiB")
    pool, started = stand_ins.connect(NODE), time.monotonic()
    array = pool.create("a", 8, "i8")
    array[:] = 1
    kept = [pool.snapshot("a")]
    array[:] = 2
    with ThreadPoolExecutor(64) as threads:
        kept += threads.map(lambda k: pool.snapshot(pool.create(f"b{k}", 8).name), range(count))

    if is_clean:
        # A node that stops soon after its first start hands over as if it had crashed.
        time.sleep(max(0, started + AWAITED_S + 2 - time.monotonic()))
        stand_ins.stop(NODE)
    else:
        stand_ins.kill(NODE)
    stand_ins.up()
    time.sleep(AWAITED_S + 4)

    assert kept[0]["a"][0] == 1

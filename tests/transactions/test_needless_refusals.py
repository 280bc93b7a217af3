"""A call that the pool could serve is not refused, and one that it cannot serve is told why."""

import contextlib
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pytest

import saltpan
from standins import MIB, noise, wait_until
from support import as_user, ends_within


@pytest.mark.parametrize("index", [7, np.s_[7:8]], ids=["row", "control"])
def test_a_wait_reports_the_truncation_that_removes_its_row(pool: saltpan.Pool, index: Any) -> None:
    array = pool.create("a", 10, "i8")
    with (look := array.read()):
        since = look.version
    (truncation := threading.Timer(1, array.truncate, [5])).start()
    try:
        assert array.wait_for_change(index, since=since, timeout=60) > since
    finally:
        truncation.join()


@pytest.mark.parametrize("tiles", [(64, 64), (64,)], ids=["4096", "control"])
def test_rows_can_be_truncated_while_many_tiles_of_others_are_locked(
    start_pool, tiles: tuple[int, ...]
) -> None:
    stand_ins = start_pool(3, memory="512MiB")
    array = stand_ins.connect().create("a", (100, 64, 64), "f4")
    writes = [array.write((slice(70), *at)) for at in np.ndindex(tiles)]
    with array.pool.transaction(*writes).copying():
        stand_ins.connect(1).open("a").truncate(90)
    assert len(array.pool.open("a")) == 90


@pytest.mark.parametrize("victim", [5, 4], ids=["holder", "control"])
def test_points_beside_lost_bytes_can_be_read(start_pool, victim: int) -> None:
    stand_ins = start_pool(6)
    values = np.random.default_rng(1).random((10, 200, 200))
    array = stand_ins.connect().create("temp", values.shape, scratch=True)
    array[:9] = values[:9]
    stand_ins.connect(5).open("temp")[9] = values[9]
    stand_ins.kill(victim)
    wait_until(lambda: stand_ins.counters("state")[victim] == "down", "its lease to end")
    j, i = [3, 150, 77], [190, 8, 41]
    assert np.array_equal(array.vindex[0, j, i], values[0, j, i])


def test_points_on_both_sides_of_lost_bytes_can_be_read_and_those_in_them_cannot(start_pool):
    stand_ins = start_pool(6)
    values = np.random.default_rng(1).random((10, 200, 200))
    array = stand_ins.connect().create("temp", values.shape, scratch=True)
    array[:] = values
    stand_ins.connect(5).open("temp")[4] = values[4]
    stand_ins.kill(5)
    wait_until(lambda: stand_ins.counters("state")[5] == "down", "its lease to end")
    t, j, i = [-1, 0, 3, 5, 0], [3, 150, 77, 0, 150], [190, 8, 41, 199, 8]
    for index in np.s_[t, j, i], np.s_[t], np.s_[t, ::7, i], np.s_[t, 5:9], np.s_[1::2, j, 3:8], []:
        assert np.array_equal(array.vindex[index], values[index])
    with pytest.raises(saltpan.RangeLost):
        array.vindex[:, j, i]


@pytest.mark.parametrize("axis", [2, 1], ids=["columns", "control"])
def test_tiles_over_strips_commit_or_get_no_space(start_pool, axis: int) -> None:
    pool = start_pool(5).connect()
    array = pool.create("a", (4, 480, 480), "i4")
    model = np.zeros(array.shape, "i4")

    def write(pieces: list[Any], seed: int) -> None:
        values = np.random.default_rng(seed).integers(0, 1 << 20, array.shape)
        with pool.batch() as batch:
            for at in range(0, len(pieces), 200):
                some = pieces[at : at + 200]
                with pool.transaction(*map(array.write, some), batch=batch) as views:
                    for view, piece in zip(views, some, strict=True):
                        view[...] = values[piece]
        for piece in pieces:
            model[piece] = values[piece]

    write([(*[slice(None)] * axis, slice(at, at + 2)) for at in range(0, 480, 2)], 0)
    pick, starts = random.Random(0), range(0, 480, 6)
    tiles = [np.s_[:, j : j + 6, i : i + 6] for j in starts for i in starts if pick.random() < 0.8]
    for _ in range(4):
        with contextlib.suppress(saltpan.NoSpace):
            write(tiles, 1)
            break
    assert np.array_equal(array[:], model)


@pytest.mark.waits
@pytest.mark.parametrize("case", ["restarted", "rotated", "control"])
def test_an_opener_that_waits_for_its_own_batch_gets_deadlock(
    start_pool, usual_restart_wait: None, case: str
) -> None:
    stand_ins = start_pool(5)
    code = """
        a = pool.create("a", 100, "i8")
        try:
            with pool.batch() as batch:
                with pool.transaction(a.write(np.s_[:50]), batch=batch) as (y,):
                    y[:] = 1
                print("staged")
                input()
                a[0] = 2
        except saltpan.Deadlock:
            print("deadlock")
    """
    opener = stand_ins.start(1, code)
    opener.hear()
    if case == "rotated":
        stand_ins.command("key", "rotate")
    if case != "control":
        stand_ins.stop(1)
        stand_ins.up()
    opener.tell()
    assert ends_within(opener, 45) == "deadlock"


@pytest.mark.parametrize("interval_s", [0.005, 2], ids=["busy", "control"])
def test_rewrites_that_fit_do_not_cost_a_paused_node_its_versions(
    start_pool, usual_restart_wait: None, interval_s: float
) -> None:
    stand_ins = start_pool(5, "--flash", "32MiB", memory="512MiB")
    stand_ins.wait_for_health()
    node = (stand_ins.leader() + 1) % 5
    writer, values = stand_ins.connect((node + 2) % 5), noise(0, 4 * MIB)
    field, small = writer.create("field", len(values), "u1"), writer.create("small", 4, "i8")
    small[:] = 1
    kept = stand_ins.connect(node).snapshot("small")
    small[:] = 2
    enough = threading.Event()

    def rewrite() -> None:
        while not enough.wait(interval_s):
            field[:] = values

    with ThreadPoolExecutor() as threads:
        threads.submit(rewrite)
        time.sleep(2)
        stand_ins.signal(signal.SIGSTOP, node)
        time.sleep(8)
        stand_ins.signal(signal.SIGCONT, node)
        enough.set()
    stand_ins.wait_for_health()
    assert kept["small"][0] == 1


@pytest.mark.waits
@pytest.mark.open_bug("KN28", raises=saltpan.NoSpace)
@pytest.mark.parametrize("columns", [np.s_[::2], np.s_[:256]], ids=["strided", "control"])
def test_eight_snapshots_of_a_small_array_fit(start_pool, second_user: int, columns: slice) -> None:
    stand_ins = start_pool(3)
    with as_user(second_user):
        pool = stand_ins.connect()
    array = pool.create("a", (256, 512), "f4")
    for number in range(8):
        array[:, columns] = np.random.default_rng(number).random((256, 256))
        pool.create_snapshot(f"s{number}", "a")
    for number in range(8):
        expected = np.zeros(array.shape, "f4")
        expected[:, columns] = np.random.default_rng(number).random((256, 256))
        assert np.array_equal(pool.open_snapshot(f"s{number}")["a"][:], expected)

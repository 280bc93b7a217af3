"""Small copy calls: runs of them through the mailbox, and a tile of each of several arrays."""

import signal
import threading

import numpy as np
import pytest

import saltpan
from standins import MIB, noise, wait_until


def read_some(transaction, expected, rng):
    """Mostly in the first pages, so that they are in memory."""
    starts = np.where(rng.random(500) < 0.9, 1 << 14, expected.size - 4096) * rng.random(500)
    reads = [
        (int(it), np.empty(size, "u1"))
        for it, size in zip(starts, rng.integers(1, 4097, 500), strict=True)
    ]
    for start, out in reads:
        transaction.read_into(out, start=start)
    for start, out in reads:
        assert np.array_equal(out, expected[start : start + out.size])


def read_until_by_mailbox(stand_ins, transaction, expected):
    rng, before = np.random.default_rng(0), stand_ins.total("mailbox_reads")

    def has_used_mailbox():
        transaction.read_into(np.empty_like(expected))  # This caches its blocks.
        for _ in range(4):
            read_some(transaction, expected, rng)
        return stand_ins.total("mailbox_reads") > before

    wait_until(has_used_mailbox, "a read through the mailbox")


@pytest.mark.parametrize("fill", [0, 7])
def test_a_run_of_small_reads_keeps_to_its_version(stand_ins, pool, fill):
    array = pool.create("a", 3 * MIB, "u1", fill_value=fill)
    expected = np.full(3 * MIB, fill, "u1")
    array[5000 : 2 * MIB] = expected[5000 : 2 * MIB] = noise(1, 2 * MIB - 5000)
    with array.read().copying() as old:
        read_until_by_mailbox(stand_ins, old, expected)
        newer = expected.copy()
        array[:9000] = newer[:9000] = noise(2, 9000)
        with array.read(np.s_[3:]).copying() as new:
            read_until_by_mailbox(stand_ins, new, newer[3:])
            read_until_by_mailbox(stand_ins, old, expected)


def test_a_run_of_small_reads_outlasts_a_pause_and_a_crash_of_its_node(
    usual_restart_wait, start_pool
):
    stand_ins, expected = start_pool(3), noise(1, MIB)
    array = stand_ins.connect(0).create("a", MIB, "u1")
    array[:] = expected
    rng = np.random.default_rng(1)

    def harm():
        stand_ins.signal(signal.SIGSTOP, 0)
        stand_ins.signal(signal.SIGCONT, 0)
        stand_ins.kill(0)
        stand_ins.up()

    with array.read().copying() as transaction:
        read_until_by_mailbox(stand_ins, transaction, expected)
        harming = threading.Thread(target=harm)
        harming.start()
        while harming.is_alive():
            read_some(transaction, expected, rng)
        read_until_by_mailbox(stand_ins, transaction, expected)


@pytest.mark.parametrize("index", [np.s_[2:5, 10:20], np.s_[255:257]])
def test_a_tile_of_each_array_reads_right_in_any_order(pool, index):
    arrays = [pool.create(f"v{at}", (300, 1024), "u4" if at != 20 else "u2") for at in range(24)]
    for at, array in enumerate(arrays[1:], 1):
        array[index] = noise(at, array[index].size).reshape(array[index].shape)
    expected = [array[index] for array in arrays]
    with pool.transaction(*(array.read(index) for array in arrays)).copying() as transaction:
        arrays[5][index] = 0
        for at in [0, 1, 5, 2, 2, *range(24), *reversed(range(24))]:
            out = np.empty_like(expected[at])
            transaction.read_into(out, range=at)
            assert np.array_equal(out, expected[at])


def test_a_lost_array_fails_no_read_of_the_one_before_it(start_pool):
    stand_ins = start_pool(4)
    pool, tile = stand_ins.connect(0), np.arange(64, dtype="u1")
    arrays = [pool.create(f"v{at}", 64, "u1", scratch=at == 2) for at in range(3)]
    for at in range(3):
        stand_ins.connect(3).open(f"v{at}")[:] = tile + at
    out = np.empty_like(tile)
    with pool.transaction(*(array.read() for array in arrays)).copying() as transaction:
        stand_ins.kill(3, wipe=True)
        for at in range(2):
            transaction.read_into(out, range=at)
            assert np.array_equal(out, tile + at)
        with pytest.raises(saltpan.RangeLost):
            transaction.read_into(out, range=2)

"""A node's ranks commit together, and each keeps its own bytes and its own outcome."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest

from standins import noise

SIDE, CELLS = 6, 96


def test_ranks_that_end_together_survive_two_losses_and_those_that_abort_harm_nobody(start_pool):
    stand_ins = start_pool(5)
    pool, shape = stand_ins.connect(), (SIDE * CELLS,) * 2
    rough = noise(1, 4 * np.prod(shape)).view("u4").reshape(shape)
    fields = {"rough": rough, "smooth": np.arange(1, rough.size + 1, dtype="u4").reshape(shape)}
    arrays = [pool.create(name, shape, "u4") for name in fields]
    starts = range(0, shape[0], CELLS)
    tiles = [np.s_[y : y + CELLS, x : x + CELLS] for y in starts for x in starts]
    barrier, aborting = threading.Barrier(len(tiles), timeout=120), tiles[::12]

    def rank(tile):
        with (
            suppress(InterruptedError),
            pool.transaction(*[a.write(tile) for a in arrays]) as views,
        ):
            for view, field in zip(views, fields.values(), strict=True):
                view[:] = field[tile]
            barrier.wait()
            if tile in aborting:
                raise InterruptedError

    with ThreadPoolExecutor(len(tiles)) as threads:
        list(threads.map(rank, tiles))
    stand_ins.wait_for_health()
    stand_ins.kill(0, 1)
    for name, field in fields.items():
        expected = field.copy()
        for tile in aborting:
            expected[tile] = 0
        np.testing.assert_array_equal(stand_ins.connect(4).open(name)[:], expected)


@pytest.mark.parametrize("side", [16, 128])
def test_ranks_and_their_kept_views_are_right_whether_they_end_together_or_not(start_pool, side):
    """With a side of 128 a tile has 1 MiB, and its edges are stored apart."""
    stand_ins = start_pool(3, memory="4GiB")
    pool, shape = stand_ins.connect(), (16, SIDE * side, SIDE * side)
    array, starts = pool.create("a", shape, "u4"), range(0, SIDE * side, side)
    tiles = [np.s_[:, y : y + side, x : x + side] for y in starts for x in starts]
    barrier, first_have_ended = threading.Barrier(len(tiles), timeout=120), threading.Event()

    def rank(tile, field, goes_first):
        with pool.transaction(array.write(tile)) as (view,):
            barrier.wait()
            view[:] = field[tile]
            barrier.wait()
            assert goes_first or first_have_ended.wait(120)
        if tile is tiles[0]:
            array[tile] = field[tile]
            first_have_ended.set()
        return view

    kept = []
    for step in range(2):
        field = np.arange(step + 1, np.prod(shape) + step + 1, dtype="u4").reshape(shape)
        first_have_ended.clear()
        with ThreadPoolExecutor(len(tiles)) as threads:
            ranks = [threads.submit(rank, it, field, not step or it is tiles[0]) for it in tiles]
        kept += [(it.result(), field[tile]) for it, tile in zip(ranks, tiles, strict=True)]
        np.testing.assert_array_equal(stand_ins.connect(2).open("a")[:], field)
    for view, expected in kept:
        np.testing.assert_array_equal(view, expected)

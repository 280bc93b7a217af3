"""A node's ranks commit together, and each keeps its own bytes and its own outcome."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np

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

"""No ordinary request is refused. Every call here is an unprivileged user's, and must succeed."""

import itertools
import math
import os
from concurrent.futures import ThreadPoolExecutor

import dask.array as da
import numpy as np
import pytest
import xarray as xr

from saltpan.xarray import write_dataset
from standins import MIB, NOBODY, noise

Index = tuple[slice, ...]


def connect_all(stand_ins):
    """An unprivileged connection to each node. A node takes the user from the socket."""
    nodes, own_uid = len(stand_ins.status()["nodes"]), os.geteuid()
    os.seteuid(own_uid or NOBODY)
    try:
        return [stand_ins.connect(node) for node in range(nodes)]
    finally:
        os.seteuid(own_uid)


def field(seed, shape):
    return noise(seed, 4 * math.prod(shape)).view("u4").reshape(shape)


def blocks(shape, counts) -> list[Index]:
    """A domain decomposition, with `counts` parts along each axis."""
    cuts = [
        np.linspace(0, n, k + 1, dtype=int).tolist() for n, k in zip(shape, counts, strict=True)
    ]
    return list(itertools.product(*([slice(*it) for it in itertools.pairwise(c)] for c in cuts)))


def write_blocks(pools, name, indexes, values, batch=None):
    """Ranks on all nodes write their blocks side by side."""
    arrays = [pool.open(name) for pool in pools]

    def rank(number):
        array, index = arrays[number % len(arrays)], indexes[number]
        with array.pool.transaction(array.write(index), batch=batch) as (y,):
            y[:] = values[index]

    with ThreadPoolExecutor(len(pools)) as ranks:
        list(ranks.map(rank, range(len(indexes))))


def assert_holds(array, expected):
    assert array.shape == expected.shape
    for rows in blocks(expected.shape[:1], [8]):
        assert np.array_equal(array[rows], expected[rows])


@pytest.mark.parametrize("shape", [(128, 1024, 1024), (512, 512, 512)], ids=str)
def test_a_batch_of_tiles_over_slabs(start_pool, shape):
    pools = connect_all(start_pool(8))
    array = pools[0].create("a", shape, "u4")
    write_blocks(pools, "a", blocks(shape, [16, 1, 1]), field(0, shape))
    expected = field(1, shape)
    with pools[0].batch() as batch:
        write_blocks(pools, "a", blocks(shape, [1, 8, 8]), expected, batch)
    assert_holds(array, expected)


def test_a_dask_region_write_over_days_that_were_appended(start_pool):
    pool, shape = connect_all(start_pool(4))[0], (730, 180, 360)
    array = pool.create("ocean/sst", (0, *shape[1:]), "u4", dims=["time", "y", "x"])
    for day in field(0, shape):
        with array.append(1) as rows:
            rows[0] = day
    expected = field(1, shape)
    chunked = xr.Dataset({"sst": (array.dims, da.from_array(expected, (730, 18, 36), name=False))})
    write_dataset(chunked, "ocean", region={"time": slice(0, 730)}, pool=pool)
    assert_holds(array, expected)


def test_every_other_latitude_over_tiles(start_pool):
    pools, shape = connect_all(start_pool(4)), (40, 720, 1440)
    array, expected = pools[0].create("a", shape, "u4"), field(0, shape).copy()
    write_blocks(pools, "a", blocks(shape, [1, 4, 4]), expected)
    array[:, ::2] = expected[:, ::2] = 3
    assert_holds(array, expected)


def test_depth_first_tiles_over_bands_of_latitude(start_pool):
    """The map of `bench/tiles.py --depth first`, on an eighth of its longitudes."""
    pools, shape = connect_all(start_pool(8)), (256, 4096, 64)
    array = pools[0].create("a", shape, "u4")
    write_blocks(pools, "a", blocks(shape, [1, 256, 1]), field(0, shape))
    for sweep in (1, 2):
        expected = field(sweep, shape)
        write_blocks(pools, "a", blocks(shape, [1, 4, 4]), expected)
    assert_holds(array, expected)


def test_scattered_updates_that_outrun_compaction(start_pool):
    """Each commit takes a third of the user's share of the directory, until it is compacted."""
    pool, length = connect_all(start_pool(3, memory="128MiB"))[0], 1 << 28
    array, dice, expected = pool.create("a", length, "u4"), np.random.default_rng(0), {}
    array[:] = 1
    for turn in range(2, 10):
        points = np.sort(dice.integers(length, size=25_000))
        with array.update() as y:
            y[points] = turn
        expected |= dict.fromkeys(points.tolist(), turn)
    with array.read() as x:
        assert x.sum() == length + sum(expected.values()) - len(expected)
        assert x[sorted(expected)].tolist() == [expected[point] for point in sorted(expected)]


def test_one_user_appends_and_overwrites_until_the_pool_is_80_percent_full(start_pool):
    stand_ins, row_bytes = start_pool(8, "--flash", "64MiB"), 6 * MIB
    array = connect_all(stand_ins)[0].create("a", (0, row_bytes), "u1")
    rows = math.ceil(0.8 * 8 * 64 * MIB * 6 / 8 / row_bytes)
    for row in range(rows):
        with array.append(1) as y:
            y[0] = noise(row, row_bytes)
        array[row // 2] = noise(row // 2, row_bytes)
    assert all((array[row] == noise(row, row_bytes)).all() for row in range(rows))


class Mix:
    """Draws the requests of a few jobs that take turns on one array, and does them in NumPy too."""

    def __init__(self, pools, dice, most_bytes):
        self.pools, self.dice = pools, dice
        plane = [(45, 90), (180, 360), (97, 211), (360, 720)][dice.integers(4)]
        self.most_rows = most_bytes // (4 * math.prod(plane))
        self.array = pools[0].create("mixed", (0, *plane), "u4")
        self.expected = np.empty((0, *plane), "u4")
        self._append(self.most_rows // 2)

    def _values(self, shape):
        values = field(self.dice.integers(1 << 32), shape)
        return values if self.dice.random() < 0.7 else values & 0xFF

    def _append(self, rows):
        values = self._values((rows, *self.expected.shape[1:]))
        with self.array.append(rows) as y:
            y[:] = values
        self.expected = np.concatenate([self.expected, values])

    def _decomposed(self, counts):
        indexes, values = blocks(self.expected.shape, counts), self._values(self.expected.shape)
        if self.dice.random() < 0.3:  # The job covers only a part of the domain.
            indexes = indexes[self.dice.integers(len(indexes)) :]
        if self.dice.random() < 0.5:
            with self.pools[0].batch() as batch:
                write_blocks(self.pools, "mixed", indexes, values, batch)
        else:
            write_blocks(self.pools, "mixed", indexes, values)
        for index in indexes:
            self.expected[index] = values[index]

    def _box(self) -> Index:
        ends = [sorted(self.dice.choice(n + 1, 2, replace=False)) for n in self.expected.shape]
        return tuple(slice(*it) if self.dice.random() < 0.6 else slice(None) for it in ends)

    def slabs(self):
        self._decomposed([min(self.dice.choice([1, 4, 7, 16]), len(self.expected)), 1, 1])

    def tiles(self):
        self._decomposed([1, *self.dice.choice([1, 2, 3, 4, 8], 2)])

    def appends(self):
        for _ in range(min(self.dice.integers(1, 60), self.most_rows - len(self.expected))):
            self._append(1)

    def steps(self):
        box, axis = list(self._box()), self.dice.integers(2)
        box[axis] = slice(box[axis].start, box[axis].stop, self.dice.integers(2, 6))
        index = tuple(box)
        if math.prod(self.expected[index].shape[:2]) <= 65_536:  # The limit of a range with steps.
            self.array[index] = self.expected[index] = self._values(self.expected[index].shape)

    def update(self):
        index = self._box()
        with self.array.update(index) as y:
            y += 1
        self.expected[index] += 1

    def read(self):
        index = self._box()
        assert np.array_equal(self.array[index], self.expected[index])


@pytest.mark.parametrize("seed", range(int(os.environ.get("SALTPAN_MIXES", "4"))))
def test_any_mix_of_slabs_tiles_steps_appends_and_batches(start_pool, seed):
    """At its fullest, with two versions of the array, the pool is 80% full."""
    dice, nodes, flash_bytes, array_bytes = np.random.default_rng(seed), 8, 128 * MIB, 48 * MIB
    stand_ins = start_pool(nodes, "--flash", flash_bytes)
    pools = connect_all(stand_ins)
    most_filler_bytes = int(0.8 * nodes * flash_bytes * 6 / 8) - 2 * array_bytes
    rows = most_filler_bytes * (3 - seed % 4) // 3 // (6 * MIB)
    filler = pools[0].create("filler", (rows, 6 * MIB), "u1")
    for row in range(rows):
        filler[row] = noise(row, 6 * MIB)
    mix = Mix(pools, dice, array_bytes)
    for turn in range(24):
        request = dice.choice([mix.slabs, mix.tiles, mix.tiles, mix.steps, mix.appends, mix.update])
        print(turn, request.__name__, mix.expected.shape)  # Shown if the test fails.
        request()
        mix.read()
    assert_holds(mix.array, mix.expected)

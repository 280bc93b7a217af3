"""A domain that is split by latitude and longitude, as ocean models split it."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from standins import MIB, noise, wait_until


def tiles(shape: tuple[int, ...], across: int) -> list[tuple[slice, ...]]:
    cuts = [np.linspace(0, length, across + 1, dtype=int).tolist() for length in shape[-2:]]
    rows, columns = (itertools.starmap(slice, itertools.pairwise(cut)) for cut in cuts)
    return [(*[slice(None)] * (len(shape) - 2), y, x) for y, x in itertools.product(rows, columns)]


def with_halo(tile: tuple[slice, ...], width: int) -> tuple[slice, ...]:
    return (*tile[:-2], *(slice(max(it.start - width, 0), it.stop + width) for it in tile[-2:]))


def test_a_tile_of_any_number_of_rows_costs_the_map_a_few_entries(stand_ins, pool):
    shape = (2, 550, 256, 64)  # 70,400 rows in each tile.
    array = pool.create("a", shape, "u1")
    array[:] = 9
    for sweep in range(2):
        expected = noise(sweep, array.nbytes).reshape(shape)
        for tile in tiles(shape, 4):
            with array.write(tile) as y:
                y[:] = expected[tile]
    assert np.array_equal(array[:], expected)
    for tile in tiles(shape, 4):
        assert np.array_equal(array[with_halo(tile, 1)], expected[with_halo(tile, 1)])
    assert np.array_equal(array[1, ::7, 3::5, ::3], expected[1, ::7, 3::5, ::3])
    wait_until(lambda: stand_ins.total("flash_used_bytes") < 4 * array.nbytes, "old bytes to go")
    assert stand_ins.status()["map_entries"] < 1000


@pytest.mark.parametrize("fill", [0, 77])
@pytest.mark.parametrize("seed", range(3))
def test_any_mix_of_tiles_runs_and_steps_reads_back_at_every_version(pool, seed, fill):
    dice, shape = np.random.default_rng(seed), (6, 40, 120, 130)

    def any_range() -> tuple[slice, ...]:
        ends = [sorted(dice.choice(length + 1, 2, replace=False).tolist()) for length in shape]
        step = lambda: 1 if dice.random() < 0.95 else 3  # noqa: E731
        return tuple(slice(*it, step()) if dice.random() < 0.6 else slice(None) for it in ends)

    array = pool.create("a", shape, "u2", fill_value=fill)
    expected, kept = np.full(shape, fill, "u2"), []
    for turn in range(40):
        index, kind = any_range(), dice.integers(4)
        if any(it.step == 3 for it in index):
            index = (slice(2, 4), slice(5, 9), *index[2:])
        if kind == 0:
            with array.write(index) as y:
                expected[index] = fill
                if turn % 2:
                    y[...] = expected[index] = 0
        elif kind == 1:
            with array.update(index) as y:
                y[..., ::31, :] += 1
            expected[index][..., ::31, :] += 1
        else:
            expected[index] = dice.integers(
                1 << (16 if kind == 2 else 2), size=expected[index].shape
            )
            array[index] = expected[index]
        index = any_range()
        assert np.array_equal(array[index], expected[index])
        if dice.random() < 0.1:
            with array.read() as x:
                kept.append((x, expected.copy()))
    assert np.array_equal(array[:], expected)
    assert all(np.array_equal(x, then) for x, then in kept)


@pytest.mark.parametrize("shape", [(48, 512, 512), (512, 512, 48)])
@pytest.mark.parametrize("lowest", [0, 1 << 23])
def test_reading_a_tile_with_its_halo_fetches_little_more_than_the_tile(start_pool, shape, lowest):
    stand_ins = start_pool(4)
    array = stand_ins.connect().create("a", shape, "f4")
    expected = np.random.default_rng(1).integers(lowest, lowest + 1000, size=shape).astype("f4")
    around = lambda tile: tile if shape[0] == 48 else tile[1:]  # noqa: E731
    nine = tiles((1, 512, 512), 3)
    for tile in nine:
        with array.write(around(tile)) as y:
            y[:] = expected[around(tile)]

    def bytes_read(node: int, index: tuple[slice, ...]) -> int:
        before = stand_ins.total("flash_read_bytes")
        with stand_ins.connect(node).open("a").read(index) as x:
            assert np.array_equal(x, expected[index])
        return stand_ins.total("flash_read_bytes") - before

    halo = bytes_read(1, around(with_halo(nine[4], 1)))
    own = bytes_read(2, around(nine[4]))
    # Without edges, a halo costs twice the tile's stored bytes again, or more.
    tile_bytes = expected[around(nine[4])].nbytes
    assert 0 < halo < min(1.75 * own, own + 0.25 * tile_bytes), (halo, own)
    if lowest > 0:  # This field compresses to under a half, and the other to two thirds.
        assert halo < 0.8 * tile_bytes, (halo, own)
    assert np.array_equal(array[:], expected)

    # Bytes that are written twice must not be read from the first copy of their edge.
    with array.write(around(nine[4])).copying() as transaction:
        transaction.write_from(expected[around(nine[4])] + 1)
        transaction.write_from(np.full(100_000, -1, "f4"), start=777)
    changed = expected[around(nine[4])] + 1
    changed.flat[777:100_777] = -1
    expected[around(nine[4])] = changed
    assert np.array_equal(array[:], expected)


def test_parts_of_a_batch_write_tiles_and_see_them_over_the_arrays_own(stand_ins, pool):
    shape = (40, 200, 200)
    array, expected = pool.create("a", shape, "u1"), noise(1, 1_600_000).reshape(shape).copy()
    for tile in tiles(shape, 2):
        array[tile] = expected[tile]
    before = expected.copy()
    with pool.batch() as batch:
        for number, tile in enumerate([*tiles(shape, 3)[::2], np.s_[5:7], np.s_[:, 60:70, 3]]):
            with pool.transaction(array.write(tile), batch=batch) as (y,):
                y[:] = expected[tile] = number
        with pool.transaction(array.update(np.s_[3:, 30:170, 1:]), batch=batch) as (y,):
            assert np.array_equal(y, expected[3:, 30:170, 1:])
            y[10] = expected[13, 30:170, 1:] = 99
        assert np.array_equal(array[:], before)
    assert np.array_equal(array[:], expected)
    wait_until(lambda: stand_ins.status()["map_entries"] < 1000, "a small map")


def test_the_most_single_bytes_can_be_written_into_a_tile(start_pool):
    array = start_pool(3, memory="1GiB").connect().create("a", (64, 64, 64, 64), "u1")
    expected = np.zeros(array.shape, "u1")
    array[..., 1:, 1:] = expected[..., 1:, 1:] = 5
    array[:, :, 1::8, ::32] = expected[:, :, 1::8, ::32] = 6
    assert np.array_equal(array[:], expected)


def test_columns_that_fill_an_array_are_merged(start_pool):
    stand_ins = start_pool(3)
    pool = stand_ins.connect()
    array, expected = pool.create("a", (100, 3000), "u1"), noise(1, 300_000).reshape(100, 3000)
    with pool.transaction(*(array.write(np.s_[:, j]) for j in range(3000))) as columns:
        for j, column in enumerate(columns):
            column[:] = expected[:, j]
    del columns, column
    assert np.array_equal(array[:], expected)
    wait_until(lambda: stand_ins.total("compacted_bytes") >= array.nbytes, "compaction")
    assert np.array_equal(array[:], expected)
    wait_until(lambda: stand_ins.status()["map_entries"] < 50, "the map to shrink")


def test_a_mostly_overwritten_tile_gives_its_flash_back_and_stays_a_tile(start_pool):
    stand_ins = start_pool(3)
    array = stand_ins.connect().create("a", (20_000, 4000), "u1")
    expected = np.zeros(array.shape, "u1")
    array[:, 100:1100] = expected[:, 100:1100] = noise(1, 20_000_000).reshape(20_000, 1000)
    with array.write(np.s_[:, 200:1100]):
        expected[:, 200:1100] = 0
    wait_until(lambda: stand_ins.total("flash_used_bytes") < 12 * MIB, "dead flash to go")
    assert np.array_equal(array[:], expected)
    assert stand_ins.status()["map_entries"] < 50


@pytest.mark.parametrize("kept_rows", [1, 20], ids=["into runs", "into tiles"])
def test_thousands_of_tiles_are_read_right_while_others_cut_them(stand_ins, pool, kept_rows):
    array, first_row = pool.create("a", (40, 16_000), "u4"), np.zeros(16_000, "u4")
    first_row[::2] = np.arange(1, 8001)
    for columns in np.split(np.arange(0, 16_000, 2), 16):
        with pool.transaction(*(array.write(np.s_[:, j]) for j in columns)).copying() as txn:
            for number, column in enumerate(columns):
                txn.write_from(np.full(40, first_row[column]), range=number)

    def cut():
        for column in range(15_998, 15_400, -2):
            array[kept_rows:, column] = 9

    elsewhere = stand_ins.connect(1).open("a")
    with ThreadPoolExecutor(1) as threads:
        cutting = threads.submit(cut)
        while not cutting.done():
            assert np.array_equal(elsewhere[0], first_row)
    cutting.result()

"""NumPy on far more than a node's 256 MiB, which the kernel enforces where it may."""

import json

import numpy as np
import pytest

from standins import MIB, noise, wait_until

PEAK = """
        assert peak_mib() < 256, "the program alone broke the cap"
"""


def test_hazard_9_numpy_on_2_gib_views_gets_what_it_gets_in_ram(start_pool, unprivileged):
    stand_ins = start_pool(8)
    pool = stand_ins.connect(1)
    x = np.random.default_rng(0).standard_normal(512 * MIB, "f4")
    pool.create("x", x.shape, x.dtype, mode=0o644)[:] = x
    result = pool.create("y", x.shape, x.dtype, mode=0o666)
    code = """
        with pool.transaction(pool.open("x").read(), pool.open("y").write()) as (x, y):
            print([float(x.mean()), float(x.std()), int((x > 0).sum())])
            y[1:-1] = x[2:] - x[:-2]
    """
    printed = stand_ins.run(0, code + PEAK, uid=unprivileged)
    assert json.loads(printed) == [x.mean(), x.std(), (x > 0).sum()]
    assert result[0] == result[-1] == 0
    assert np.array_equal(result[1:-1], x[2:] - x[:-2])
    assert stand_ins.total("oom_kills") == 0
    assert max(stand_ins.counters("memory_peak_bytes")) <= 256 * MIB


@pytest.fixture
def run_within_cap(stand_ins, pool, unprivileged):
    """Runs code in a transaction over `x`, 20 MiB of ones, and checks its peak memory."""
    pool.create("x", 20 * MIB, "u1", mode=0o644)[:] = 1

    def run(code):
        stand_ins.run(0, "\n        a = pool.open('x')" + code + PEAK, uid=unprivileged)
        assert stand_ins.total("oom_kills") == 0

    return run


def test_hazard_9_medium_temporaries_do_not_add_up_past_the_cap(run_within_cap):
    run_within_cap("""
        with a.read() as x:
            medium = [x + n for n in range(20)]
            small = [x[: 1 << 20] + n for n in range(250)]
        # They outlive the transaction, and can still be written.
        for kept in medium, small:
            for n, array in enumerate(kept):
                array += 1
                assert array.min() == array.max() == n + 2
    """)


def test_temporaries_spill_in_other_threads_and_in_nested_transactions(run_within_cap):
    run_within_cap("""
        from concurrent.futures import ThreadPoolExecutor
        first, second = a.read(), a.read()
        first.__enter__()
        x = second.__enter__()
        first.__exit__(None, None, None)
        with ThreadPoolExecutor(3) as threads:
            sums = list(threads.map(lambda n: (x * float(n)).sum(), range(3)))
        assert sums == [0, x.size, 2 * x.size]
        second.__exit__(None, None, None)
        assert saltpan.views.view_behind(np.ones(40 << 20, "u1")) is None
    """)


@pytest.mark.parametrize("made", ["x + n", "a[:] + n"])
def test_hazard_9_threads_do_not_each_keep_the_temporaries_that_they_freed(run_within_cap, made):
    run_within_cap(f"""
        import threading
        from concurrent.futures import ThreadPoolExecutor
        everyone, one_at_a_time = threading.Barrier(16), threading.Lock()
        def work(n):
            everyone.wait()
            with one_at_a_time:
                return max(({made}).min() for _ in range(3))
        with a.read() as x, ThreadPoolExecutor(16) as threads:
            assert list(threads.map(work, range(16))) == list(range(1, 17))
    """)


def test_spilled_arrays_start_as_zeros_and_can_be_resized(run_within_cap):
    run_within_cap("""
        with a.read() as x:
            assert not np.zeros(300 << 20, "u1").any()
            grown = x[: 2 << 20] + 1
            for size in 4 << 20, 300 << 20, 310 << 20, 3 << 20:
                grown.resize(size, refcheck=False)
                assert grown.sum() == 4 << 20
            grown.resize(3, refcheck=False)
            assert grown.tolist() == [2, 2, 2]
    """)


def test_a_copy_larger_than_memory_spills(run_within_cap):
    run_within_cap("""
        large = pool.create("large", (20, 20 << 20), "u1")
        large[:] = a[:]
        copy = large[:]
        assert copy.min() == copy.max() == 1
    """)


def test_temporaries_spill_with_no_transaction_open(run_within_cap):
    run_within_cap("""
        copy = a[:]
        del a, pool
        assert np.tile(copy, 20).std(dtype="f4") == 0
    """)


def test_xarray_works_on_more_than_memory_without_dask(stand_ins, pool):
    temp = pool.create("ocean/temp", (80, MIB), "f4", dims=["time", "x"], fill_value=np.nan)
    temp[:60] = np.arange(60, dtype="f4")[:, None]
    code = """
        import xarray as xr
        mean = xr.open_dataset("ocean", engine="saltpan").mean("time")
        assert (mean.temp == 29.5).all()
    """
    stand_ins.run(0, code + PEAK)
    assert stand_ins.total("oom_kills") == 0


@pytest.mark.usefixtures("all_spilled")
def test_columns_of_many_rows_are_cumulated_in_place_and_into_a_temporary(stand_ins, pool):
    """Strips this thin would take more entries in the directory than a range can afford."""
    rows, columns = 6000, 12_345
    field = pool.create("field", (rows, columns), "u4")
    field[:] = np.arange(columns, dtype="u4") * 2654435761
    code = """
        with pool.open("field").update() as y:
            np.cumsum(y, axis=0, out=y)
            print(int(np.cumsum(y[:, :3000], axis=0, dtype="u4")[-1].sum()))
    """
    printed = stand_ins.run(0, code)
    expected = np.outer(np.arange(1, rows + 1, dtype="u4"), np.arange(columns, dtype="u4"))
    expected *= 2654435761
    assert np.array_equal(field[:], expected)
    assert int(printed) == expected[:, :3000].sum(axis=0, dtype="u4").sum()
    assert stand_ins.status()["map_entries"] < expected.nbytes / 4096 / 2


def test_a_program_that_fetches_far_more_than_it_uses_is_told_why_once(stand_ins, pool):
    pool.create("ocean/temp", (70_000, 1 << 20), "u1")
    code = """
        with pool.open("ocean/temp").read() as x:
            assert [x[:, column].sum() for column in range(70_000, 70_007)] == [0] * 7
    """
    program = stand_ins.start(0, code)
    assert program.wait() == 0
    [warning] = program.stderr.read().splitlines()
    assert all(words in warning for words in ("ocean/temp", "1 MiB apart", "innermost loop"))


def test_a_walk_down_columns_is_right_although_two_nodes_die_under_it(start_pool, unprivileged):
    stand_ins = start_pool(5)
    field = stand_ins.connect().create("field", (1500, 50_001), "u4", mode=0o666)
    field[:] = before = np.random.default_rng(1).integers(1 << 20, size=field.shape, dtype="u4")
    code = """
        with pool.open("field").update() as y:
            for band in range(5):
                columns = y[:, band * 10_001 : (band + 1) * 10_001]
                for column in columns.T:
                    np.cumsum(column, out=column)
                print(band)
    """
    program = stand_ins.start(0, code, uid=unprivileged)
    assert [program.hear(), program.hear()] == ["0", "1"]
    stand_ins.kill(3, 4)
    program.finish()
    assert np.array_equal(field[:], before.cumsum(axis=0, dtype="u4"))


def test_overwritten_bytes_do_not_pile_up_on_flash_while_a_transaction_is_open(start_pool):
    """A thrashing program stores the same pages again and again, among a few that are done."""
    stand_ins, rounds, hot, cold = start_pool(3), 400, 2 * MIB, 5000
    array = stand_ins.connect().create("x", (hot + rounds * cold,), "u1")
    values = noise(1, array.shape[0] + rounds)
    with array.write().copying() as transaction:
        for nth in range(rounds):
            transaction.write_from(values[nth : nth + hot])
            transaction.write_from(values[hot + nth * cold :][:cold], start=hot + nth * cold)
        # With three copies, all that was written would be 2,400 MiB.
        wait_until(lambda: stand_ins.total("flash_used_bytes") < 600 * MIB, "freed flash", 10)
    assert np.array_equal(array[:hot], values[rounds - 1 :][:hot])
    assert np.array_equal(array[hot:], values[hot : array.shape[0]])

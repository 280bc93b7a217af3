"""Large requests succeed, abusive ones are turned down, and neither stops another user.

These time a neighbour's commits, so `make test` runs them with no other test beside them.
"""

import contextlib
from collections.abc import Iterator

import numpy as np
import pytest

from hostile.record import LONGEST_PAUSE_S
from standins import MIB, StandIns, noise

NEIGHBOUR = """
    os.set_blocking(0, False)
    array = pool.create("neighbour", 4096, "u1")
    print("ready")
    longest = 0
    while sys.stdin.buffer.read() is None:
        time.sleep(0.01)
        started = time.monotonic()
        with array.update() as x:
            x += 1
        longest = max(longest, time.monotonic() - started)
    print(longest)
"""


@contextlib.contextmanager
def neighbour_is_unharmed(stand_ins: StandIns, uid: int) -> Iterator[None]:
    pids = stand_ins.counters("pid")
    neighbour = stand_ins.start(1, NEIGHBOUR, uid=uid)
    assert neighbour.hear() == "ready"
    yield
    longest_s = float(neighbour.finish())
    print(f"the neighbour's longest commit took {longest_s:.3f} s")
    assert longest_s < LONGEST_PAUSE_S
    assert stand_ins.counters("pid") == pids
    assert stand_ins.total("oom_kills") == 0


def test_eight_ranks_each_write_4096_columns(start_pool, second_user):
    stand_ins = start_pool(8)
    array = stand_ins.connect().create("a", (2, 8 * 4096), "u1")
    rank = """
        array, rank = pool.open("a"), int(sys.argv[1])
        columns = [array.write(np.s_[:, j]) for j in range(rank, 8 * 4096, 8)]
        with pool.transaction(*columns) as views:
            for view in views[::64]:
                view[:] = rank + 1
            print("held")
            input()
    """
    with neighbour_is_unharmed(stand_ins, second_user):
        ranks = [stand_ins.start(node, rank, node) for node in range(8)]
        assert [rank.hear() for rank in ranks] == ["held"] * 8
        for rank in ranks:
            rank.tell()
        for rank in ranks:
            rank.finish()
    expected = np.zeros((2, 64, 512), "u1")
    expected[:, :, :8] = np.arange(1, 9)
    assert np.array_equal(array[:], expected.reshape(array.shape))


def test_crafted_strides_are_turned_down(start_pool, second_user):
    stand_ins = start_pool(5)
    pool = stand_ins.connect()
    array = pool.create("a", 1 << 50, "u1")
    steps = [(1 << 33) + n * 8192 for n in range(4096)]
    combs = [array.write(np.s_[n : 65_000 * step : step]) for n, step in enumerate(steps)]
    with neighbour_is_unharmed(stand_ins, second_user):
        for _ in range(5):
            with pytest.raises(ValueError, match="fewer and larger"), pool.transaction(*combs):
                pass
        too_many = [array.read(np.s_[n]) for n in range(16_385)]
        with pytest.raises(ValueError, match="at most 16384"), pool.transaction(*too_many):
            pass


def test_5000_columns_are_read_from_an_array_in_2000_pieces(start_pool, second_user):
    stand_ins = start_pool(5)
    pool = stand_ins.connect()
    array = pool.create("a", (4000, 5000), "u1")
    expected = np.zeros(array.shape, "u1")
    # Rows with holes between them, which compaction cannot join.
    array[::2] = expected[::2] = noise(1, 2000 * 5000).reshape(2000, 5000)
    with neighbour_is_unharmed(stand_ins, second_user):
        columns = [array.read(np.s_[:, j]) for j in range(5000)]
        with pool.transaction(*columns) as views:
            assert np.array_equal(np.stack(views, axis=1), expected)
    assert max(stand_ins.counters("memory_peak_bytes")) < 200 * MIB


def test_8000_waiters_do_not_slow_a_neighbour(start_pool, second_user):
    stand_ins = start_pool(5, memory="1GiB")
    array = stand_ins.connect().create("a", 8, "u1")
    waiters = """
        import threading
        threading.stack_size(256 << 10)
        array, gave_up = pool.open("a"), []
        def wait():
            try:
                with array.write(timeout=5):
                    pass
            except saltpan.Unavailable:
                gave_up.append(True)
        threads = [threading.Thread(target=wait) for _ in range(2000)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        print(len(gave_up))
    """
    with neighbour_is_unharmed(stand_ins, second_user), array.write():
        programs = [stand_ins.start(node, waiters) for node in range(4)]
        assert [program.finish() for program in programs] == ["2000"] * 4
    array[:] = 1

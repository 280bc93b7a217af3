"""Threads that write more views than a node has room for take turns."""

import pytest

WRITE = """
    from concurrent.futures import ThreadPoolExecutor
    array = pool.create(f"out-{os.getpid()}", (50, 1 << 19), "i8")

    def through_own_view(row):
        with array.write(row) as y:
            y[:] = row + 1

    with ThreadPoolExecutor(50) as threads:
        if sys.argv[1] == "control":
            with array.write() as y:
                list(threads.map(lambda row: y[row].fill(row + 1), range(50)))
        else:
            list(threads.map(through_own_view, range(50)))
    assert (array[:, -1] == np.arange(1, 51)).all()
"""


@pytest.mark.parametrize("case", ["a view each", "control"])
def test_programs_of_fifty_writing_threads_are_not_killed(start_pool, case: str) -> None:
    stand_ins = start_pool(5)
    for _ in range(1 if case == "control" else 3):
        programs = [stand_ins.start(0, WRITE, case) for _ in range(3)]
        assert [program.wait() for program in programs] == [0] * 3

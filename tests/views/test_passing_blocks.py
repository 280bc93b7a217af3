"""Sweeps of compressed data that the cache cannot hold decoded."""

import pytest

PRELUDE = """
from concurrent.futures import ThreadPoolExecutor
ROWS, ROW = 600, (1 << 17) + 5  # 300 MiB, with rows and blocks out of step.
wobble = np.random.default_rng(5).integers(0, 200, ROW, dtype="u4")
def row(at):
    return wobble * np.uint32(at % 7 + 1) + np.uint32(at * 100_000)
array = pool.create(sys.argv[1], (ROWS, ROW), "u4")
with array.write() as y:
    for at in range(ROWS):
        y[at] = row(at)
def check(x, rows, first=0):
    assert not [at for at in rows if not np.array_equal(x[at], row(first + at))]
"""


@pytest.mark.parametrize("faults", ["userfaultfd", "signal"])
def test_every_order_reads_the_right_bytes(start_pool, unprivileged, monkeypatch, faults):
    monkeypatch.setenv("SALTPAN_FAULTS", faults)
    code = """
for first in (3, 3, 4):
    with array.read(np.s_[first : first + 590]) as x:
        check(x, (at + step for at in range(1, 589) for step in (0, -1, 1)), first)
with array.read(np.s_[4:594]) as x:  # The habit of sweeping such views ends here.
    check(x, [0, 300, 17, 589], 4)
with array.read(sweeps=3) as x:
    check(x, reversed(range(ROWS)))
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(lambda part: check(x, part), np.array_split(range(ROWS), 4)))
    check(x, range(200))
check(x, range(200, ROWS))
"""
    start_pool(1).run(0, PRELUDE + code, faults, uid=unprivileged)

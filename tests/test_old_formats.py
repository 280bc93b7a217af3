"""The files that each release wrote can still be read, and written on.

`formats/` has a stopped pool from each format. After a release that changes one, add another with
`python tests/test_old_formats.py tests/formats/RELEASE.tar.xz`. Never make an old one anew.
"""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import saltpan
from standins import MIB, StandIns, running

NODES = 5
POOLS = sorted(Path(__file__).with_name("formats").glob("*.tar.xz"))
# Whole numbers, so that every platform computes the same. They repeat, to keep the archive small.
FIELD = np.resize(np.arange(1000, dtype="i4") ** 2 // 64, (3, MIB // 4)).astype("f4")


def fill(stand_ins: StandIns) -> None:
    """Leaves shards of every kind, and a directory that is partly an image and partly a log."""
    pool = stand_ins.connect()
    plain = pool.create("old/plain", FIELD.shape, "f4", dims=("z", "x"), mode=0o640)
    plain[:] = FIELD
    pool.create_snapshot("before", "old")
    with (first := plain.update(np.s_[1, 5:8])) as cells:
        cells[:] = -1
    for turn in range(200):  # Over 4 MiB of log.
        plain.attrs["padding"] = str(turn) * 10_000
    plain.attrs = {"units": "K", "first": first.id}

    stand_ins.command("down")
    stand_ins.up("--set", "compress=true")
    pool.create("new/compressed", FIELD.shape, "f4")[:] = FIELD
    pool.rename({"new/compressed": "old/compressed"})
    with pool.create("old/rows", (0, 2), "i8").append(2) as rows:
        rows[:] = [[1, 2], [3, 4]]


def check(pool: saltpan.Pool) -> None:
    assert pool.list() == ["old/compressed", "old/plain", "old/rows"]
    plain, changed = pool.open("old/plain"), FIELD.copy()
    changed[1, 5:8] = -1
    assert (plain.attrs["units"], plain.mode) == ("K", 0o640)
    assert pool.outcome(plain.attrs["first"]) == "committed"
    np.testing.assert_array_equal(plain[:], changed)
    np.testing.assert_array_equal(pool.open_snapshot("before")["old/plain"][:], FIELD)
    np.testing.assert_array_equal(pool.open("old/compressed")[:], FIELD)
    assert pool.open("old/rows")[:2].tolist() == [[1, 2], [3, 4]]


@pytest.mark.parametrize("archive", POOLS, ids=lambda path: path.name)
def test_a_pool_from_an_earlier_release_is_read_and_written(start_pool, archive):
    stand_ins = start_pool(NODES)
    stand_ins.command("down")
    # Its key and its nodes' flash take the place of the new pool's.
    unpack = ["tar", "xf", archive, "--recursive-unlink", "--no-same-owner"]
    subprocess.run(unpack, cwd=stand_ins.dir, check=True)
    stand_ins.up()
    stand_ins.wait_for_health()
    pool = stand_ins.connect()
    check(pool)
    with pool.open("old/rows").append(1) as rows:
        rows[:] = 5
    stand_ins.kill(0, 1, wipe=True)  # So that parity is read too.
    pool = stand_ins.connect(2)
    check(pool)
    assert pool.open("old/rows")[2:].tolist() == [[5, 5]]


def test_there_is_an_old_pool():
    assert POOLS


if __name__ == "__main__":
    with running(NODES, "--set", "compress=false") as stand_ins:
        fill(stand_ins)
        check(stand_ins.connect())
        stand_ins.command("down")
        kept = ["key", *(f"node-{node}" for node in range(NODES))]
        pack = ["tar", "cSJf", Path(sys.argv[1]).resolve(), "--owner=0", "--group=0", *kept]
        subprocess.run(pack, cwd=stand_ins.dir, check=True)

"""Forked children whose parents' bytes found no flash."""

import contextlib
import time

import pytest

import saltpan
from standins import MIB, noise
from support import ends_within

# Under a block, so that it does not spill itself.
_BASE = """
    base = np.random.default_rng(0).integers(1 << 63, size=1 << 16, dtype="u8")
"""
_HOG = """
    big = np.empty((400, 1 << 16), "u8")
    big[:] = base
    input("full\\n")
"""
_PARENT = """
    def send_to_the_node():
        os.waitpid(os.fork() or os._exit(0), 0)
    # Beyond 32, arrays share a view. No extent is full at the fork, so none has been turned down.
    arrays = [np.zeros((8, 1 << 16), "u8") for _ in range(33)]
    freed = np.tile(base, 2)
    del freed
    for array in arrays[:3]:
        array[:2] = base
    wait, wake = os.pipe()
    if not (child := os.fork()):
        os.read(wait, 1)
        if sys.argv[1] == "own":
            os._exit(int(np.ones(1 << 17, "u8").sum() != 1 << 17))
        os._exit(int(not all((array[:2] == base).all() for array in arrays[:3])))
    for batch in arrays[32:], arrays[:3]:
        for array in batch:
            array[:] = base + np.uint64(1)
        send_to_the_node()
        time.sleep(0.5)
    time.sleep(2)  # A stranded extent is offered to the flash each second.
    input("computed\\n")
    os.write(wake, b"x")
    assert os.waitpid(child, 0)[1] == 0
    print("right")
"""


@pytest.mark.usefixtures("all_spilled")
@pytest.mark.parametrize("touches", ["own", "inherited"])
def test_a_child_outlives_a_time_of_full_flash(start_pool, unprivileged, touches):
    """The pool is empty by the time that it touches a new array of its own, or inherited ones."""
    stand_ins = start_pool(1, "--flash", "64MiB")
    # It takes the user's share of the flash.
    hog = stand_ins.start(0, _BASE + _HOG, uid=unprivileged)
    hog.hear()
    time.sleep(3)
    parent = stand_ins.start(0, _BASE + _PARENT, touches, uid=unprivileged)
    parent.hear()
    hog.tell()
    hog.finish()
    parent.tell()
    assert ends_within(parent, 90) == "right"


_ROW = """
    import multiprocessing
    base = np.random.default_rng(0).integers(1 << 63, size=1 << 17, dtype="u8")
"""
_HOG_OF_ROWS = """
    big = np.empty((300, 1 << 17), "u8")
    big[:] = base
    input("full\\n")
"""
_WRITER = """
    array = pool.create("out", (64, 1 << 17), "u8")
    input("created\\n")
    try:
        with array.write() as y:
            y[:12] = base
            workers = multiprocessing.get_context("fork").Pool(1)
    except saltpan.NoSpace:
        del y
        input("no space\\n")
    time.sleep(4)
    pool.create("result", 1 << 15, "u8")[:] = base[: 1 << 15]
    print("saved")
"""


def test_idle_workers_of_a_doomed_writer_stop_no_writer(start_pool, unprivileged):
    stand_ins = start_pool(5, "--flash", "64MiB")
    # It keeps the user's share of node 0's flash. In the end the other four nodes are empty.
    stand_ins.start(0, _ROW + _HOG_OF_ROWS, uid=unprivileged).hear()
    writer = stand_ins.start(0, _ROW + _WRITER, uid=unprivileged)
    writer.hear()
    pool = stand_ins.connect(1)
    filler = pool.create("filler", 300 * MIB, "u1")
    with contextlib.suppress(saltpan.NoSpace):
        for at in range(0, 300 * MIB, 2 * MIB):
            filler[at : at + 2 * MIB] = noise(at, 2 * MIB)
    writer.tell()
    assert writer.hear() == "no space"
    pool.delete("filler")
    writer.tell()
    assert ends_within(writer, 60) == "saved"


@pytest.mark.usefixtures("all_spilled")
@pytest.mark.open_bug("KN16")
@pytest.mark.parametrize("flash", ["64MiB", "2GiB"], ids=["in_a_file", "control"])
def test_a_child_inherits_a_spill_that_the_flash_turned_down(start_pool, flash):
    code = """
    big = np.empty((600, 1 << 16), "u8")
    big[:] = base
    print(os.waitpid(os.fork() or os._exit(int((big[-1] != base).any())), 0)[1])
    """
    assert start_pool(1, "--flash", flash).run(0, _BASE + code) == "0"

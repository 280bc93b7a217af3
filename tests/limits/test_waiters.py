"""Nobody waits for unrelated work."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from standins import MIB, noise, wait_until
from support import ends_within

pytestmark = pytest.mark.waits


@pytest.mark.open_bug("DSK4", raises=pytest.fail.Exception)
def test_a_write_begins_beside_a_program_that_double_buffers_its_output(start_pool):
    stand_ins = start_pool(5, "--flash", "200MiB")
    output = """
        array, last = pool.create("output", (2, 24 << 20), "u1"), None
        for step in range(10**9):
            view = (transaction := array.write(step % 2)).__enter__()
            if last:
                last.__exit__(None, None, None)
            view[:] = np.frombuffer(np.random.default_rng(0).bytes(len(view)), "u1")
            last = transaction
            print(step)
            time.sleep(0.5)
    """
    writer = stand_ins.start(0, output)
    wait_until(lambda: writer.hear() == "3", "some output")
    large = 'with pool.create("large", (600, 1 << 18), "f4").write().copying(): print("begun")'
    # A turn is to end within about a minute.
    assert ends_within(stand_ins.start(1, large), 75) == "begun"


@pytest.mark.open_bug("DRC2", shows="rarely")
def test_waiters_get_free_rows_while_others_append(start_pool):
    """It takes a thousand threads."""
    stand_ins = start_pool(5, memory="1GiB")
    pool, begun = stand_ins.connect(4), []
    arrays = [pool.create(f"v{number}", (4096, 8), "i8") for number in range(10)]
    appender = """
        from concurrent.futures import ThreadPoolExecutor
        def append(_):
            while True:
                with pool.open("v0").append(1).copying():
                    time.sleep(0.01)
        list(ThreadPoolExecutor(4).map(append, range(4)))
    """

    def rank(row):
        with pool.transaction(*(it.update(slice(row, row + 1)) for it in arrays)).copying():
            begun.append(row)

    def queue(rows, in_all):
        ranks.map(rank, rows)
        lines = len(arrays) * in_all
        wait_until(lambda: stand_ins.command("locks").stdout.count("\n") >= lines, "the queue")

    with ThreadPoolExecutor(1064) as ranks, arrays[0].update(slice(2048)).copying():
        try:
            with arrays[0].update(slice(2048, 4096)).copying():
                queue(range(1000), 1000), queue(range(2048, 2112), 1064)
                for node in range(4):
                    stand_ins.start(node, appender)
                wait_until(lambda: len(arrays[0]) > 5600, "some appends")
            wait_until(lambda: len(begun) == 64, "the waiters for the free rows", 10)
        finally:
            stand_ins.end_programs()


@pytest.mark.open_bug("RKD7", raises=(AssertionError, pytest.fail.Exception), shows="rarely")
def test_a_small_update_does_not_wait_for_its_users_reads_of_a_slow_disk(start_pool):
    """It throttles a real disk."""
    own = Path("/proc/self/cgroup").read_text().partition(":blkio:/")[2].partition("\n")[0]
    if not os.access(parent := Path("/sys/fs/cgroup/blkio", own), os.W_OK):
        pytest.skip("needs the blkio controller of cgroup v1")
    stand_ins, group = start_pool(8), parent / f"saltpan-test-{os.getpid()}"
    scratch = stand_ins.connect(6).create("scratch", (128, MIB), "u1", scratch=True)
    for row in range(0, 128, 8):
        scratch[row : row + 8] = noise(row, 8 * MIB).reshape(8, -1)
    stand_ins.connect(5).create("u", 8, "i8")[:] = 1
    sweep = """
        from concurrent.futures import ThreadPoolExecutor
        array = pool.open("scratch")
        list(ThreadPoolExecutor(64).map(lambda at: array[at : at + 2].sum(), range(0, 128, 2)))
    """
    device, pid = stand_ins.dir.stat().st_dev, str(stand_ins.status()["nodes"][6]["pid"])
    group.mkdir()
    try:
        limit = f"{os.major(device)}:{os.minor(device)} 200000"
        (group / "blkio.throttle.read_bps_device").write_text(limit)
        (group / "cgroup.procs").write_text(pid)
        stand_ins.start(2, sweep)
        time.sleep(6)
        update = 'with pool.open("u").update() as x: print((x + 1).sum())'
        assert ends_within(stand_ins.start(2, update), 12) == "16"
    finally:
        (parent / "cgroup.procs").write_text(pid)
        group.rmdir()

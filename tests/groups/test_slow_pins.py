"""A snapshot can be taken although choosing its arrays outlasts the hold on their version."""

import pytest

from standins import wait_until

WRITER = """
import time
array = pool.create("ocean/sst", (1 << 16,), "f4")
print(flush=True)
while True:
    array[:] = np.random.rand(len(array))
    time.sleep(0.1)
"""
READER = """
import ctypes, sys, threading
def compute():
    while not done.is_set():
        libc.sleep(3)
libc, done = getattr(ctypes, sys.argv[1])(None), threading.Event()
pool.snapshot("ocean").close()
threading.Thread(target=compute).start()
try:
    said = [*eval(sys.argv[2])]
except saltpan.Unavailable as error:
    said = [error]
done.set()
print(*said)
"""


@pytest.mark.parametrize("loader", ["PyDLL", "CDLL"], ids=["keeps the GIL", "control"])
@pytest.mark.parametrize(
    "call", ["pool.snapshot('ocean')", "pool._snapshot('ocean', bool)"], ids=["all", "chosen"]
)
def test_a_snapshot_is_taken_beside_a_thread_that_computes(start_pool, loader, call):
    stand_ins = start_pool(3)
    stand_ins.start(1, WRITER).hear()
    assert stand_ins.run(0, READER, loader, call).strip() == "ocean/sst"


def test_the_snapshot_that_a_killed_reader_made_for_its_pin_is_deleted(stand_ins, pool):
    """XR43. It is killed where a pin of names that never rest has made its snapshot."""
    pool.create("ocean/sst", 1)
    code = """
        pool.create_snapshot(".passing/0/1/2")
        pool.create_snapshot("kept")
        print(flush=True)
        os.kill(os.getpid(), 9)
    """
    stand_ins.start(1, code).hear()
    wait_until(lambda: pool.list_snapshots() == ["kept"], "the passing snapshot is deleted")

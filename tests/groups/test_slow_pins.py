"""A snapshot can be taken although choosing its arrays outlasts the hold on their version."""

import pytest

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
    said = [*pool.snapshot("ocean")]
except saltpan.Unavailable as error:
    said = [error]
done.set()
print(*said)
"""


@pytest.mark.open_bug("MNT4", shows="often")
@pytest.mark.parametrize("loader", ["PyDLL", "CDLL"], ids=["keeps the GIL", "control"])
def test_a_snapshot_is_taken_beside_a_thread_that_computes(start_pool, loader):
    stand_ins = start_pool(3)
    stand_ins.start(1, WRITER).hear()
    assert stand_ins.run(0, READER, loader).strip() == "ocean/sst"

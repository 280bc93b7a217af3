"""Plain NumPy on an array that is larger than the node's memory, then the job's own account.

saltpan exec --node 0 -- python examples/beyond_memory.py
"""

import numpy as np

import saltpan

pool = saltpan.connect()
temp = pool.create("example/temp", shape=(80, 1024, 1024), dtype="f4")  # 320 MiB
hot = pool.create("example/hot", shape=(0, 3), dtype="i8")

rng = np.random.default_rng(0)
with temp.write() as y:
    for level in y:
        level[:] = rng.normal(10, 2, level.shape)

with temp.read(sweeps=4) as x:
    found = np.argwhere(x > x.mean() + 5 * x.std())
with hot.append(len(found)) as rows:
    rows[:] = found

print(f"{len(hot)} cells are five standard deviations above the mean\n")
print(pool.account())
pool.delete(temp.name)
pool.delete(hot.name)

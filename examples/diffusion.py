"""Heat spreading through a plate.

saltpan run --restartable --ranks 4 -- python examples/diffusion.py
"""

import numpy as np

import saltpan

pool, team = saltpan.connect(), saltpan.team()
plate = pool.create("plate", (512, 512), "f8")
lo, hi = np.linspace(1, 511, team.size + 1, dtype=int)[team.rank : team.rank + 2]

for step in team.once():
    with step.transaction(plate.write(np.s_[lo:hi])) as (y,):
        y[abs(np.arange(lo, hi) - 255.5) < 6, 250:262] = 100

for step in team.steps(20):
    with step.transaction(plate.read(np.s_[lo - 1 : hi + 1]), plate.write(np.s_[lo:hi])) as (x, y):
        y[:, 1:-1] = (x[2:, 1:-1] + x[:-2, 1:-1] + x[1:-1, 2:] + x[1:-1, :-2] + x[1:-1, 1:-1]) / 5

peak = team.allreduce(plate[lo:hi].max(initial=0), op="max")
if team.rank == 0:
    print(f"after 20 sweeps the peak is {peak:.2f}")

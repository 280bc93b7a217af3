"""k-means on many ranks, until no centre moves.

saltpan run --restartable --ranks 4 -- python examples/kmeans.py
"""

import numpy as np

import saltpan

COUNT, TRUTH = 200_000, np.array([[0.0, 0], [6, 0], [0, 6]])

pool, team = saltpan.connect(), saltpan.team()
points = pool.create("kmeans/points", (COUNT, 2), "f8")
result = pool.create("kmeans/centres", TRUTH.shape, "f8")
own = np.s_[COUNT * team.rank // team.size : COUNT * (team.rank + 1) // team.size]

for step in team.once():
    with step.transaction(points.write(own)) as (x,):
        rng = np.random.default_rng(team.rank)
        x[:] = rng.choice(TRUTH, len(x)) + rng.normal(size=x.shape)
    team.state["centres"] = TRUTH / 3

for step in team.steps(100):
    old = team.state["centres"]
    with step.transaction(points.read(own)) as (x,):
        nearest = np.linalg.norm(x[:, None] - old, axis=2).argmin(axis=1)
        sums = team.allreduce([x[nearest == k].sum(axis=0) for k in range(len(old))])
    counts = team.allreduce(np.bincount(nearest, minlength=len(old)))
    team.state["centres"] = sums / counts[:, None]
    if np.array_equal(team.state["centres"], old):
        step.finish()

for step in team.once():
    if team.rank == 0:
        with step.transaction(result.write()) as (centres,):
            centres[:] = team.state["centres"]
        print(centres.round(1))

"""A job with set-up, k-means, a running total and a loop that ends on convergence.

    analysis.py GROUP [FOLDER]

With a folder, one rank kills its node the first time that the job reaches each `point`.
"""

import os
import signal
import sys
import threading
import zlib
from pathlib import Path

import numpy as np

import saltpan

GROUP, FOLDER = sys.argv[1], sys.argv[2:]
pool, team = saltpan.connect(), saltpan.team()


def point(name: str, victim: int | None = None, after_s: float = 0) -> None:
    if (
        not FOLDER
        or team.rank != (zlib.crc32(name.encode()) if victim is None else victim) % team.size
    ):
        return
    mark = Path(FOLDER[0], name)
    if mark.exists():
        return

    def crash() -> None:
        # A restart would take back a file that the step had made.
        with team.repeatable():
            mark.touch()
        node = int(Path(os.environ["SALTPAN_SOCKET"]).with_suffix(".pid").read_text())
        os.kill(node, signal.SIGKILL)
        os.kill(os.getpid(), signal.SIGKILL)

    threading.Timer(after_s, crash).start() if after_s else crash()


point("start")
points = pool.create(f"{GROUP}/points", (400, 2), "f8")
field = pool.create(f"{GROUP}/field", 400, "f8")
log = pool.create(f"{GROUP}/log", (0, 3), "f8")
results = pool.create(f"{GROUP}/results", (team.size, 16), "f8")
own = np.s_[400 * team.rank // team.size : 400 * (team.rank + 1) // team.size]
with team.repeatable():
    results[team.rank, 15] = 7
point("made")

for step in team.once():
    with step.transaction(points.update(own), field.update(own)) as (p, f):
        p += np.random.default_rng(team.rank).normal(size=p.shape)
        f += p[:, 0] ** 2
        point("set-up open")
    point("set-up staged")
point("after set-up")

# The centres are read before the loop, and are a variable of the program's own.
centres = team.state.get("centres", np.array([[-1.0, 0], [1, 0], [0, 1]]))
for step in team.steps(3):
    with step.transaction(points.read(own)) as (p,):
        nearest = np.linalg.norm(p[:, None] - centres, axis=2).argmin(axis=1)
        sums = [[*p[nearest == k].sum(axis=0), (nearest == k).sum()] for k in range(3)]
    if step.number == 1:
        point("k-means before reducing")
    total = team.allreduce(np.array(sums))
    centres = team.state["centres"] = total[:, :2] / total[:, 2:]
    point(f"k-means {step.number}")
point("after k-means", victim=0)

# The total is reset before the loop, and changed through another name. `start` must stay as it is.
running = team.state["running"] = np.zeros(2)
start = team.state["drift"] = np.ones(1)
rng = team.state["rng"] = np.random.default_rng(team.rank)
team.state["visits"] = team.state.get("visits", 0) + 1
for step in team.steps(6):
    running += team.allreduce(rng.normal(size=2))
    team.state["drift"] = team.state["drift"] + start
    with step.transaction(log.append(1)) as (row,):
        row[:] = step.number, team.rank, running[0]
    # These fall while the step is being committed.
    point(
        f"total {step.number}", victim=step.number // 4, after_s=0.001 * 2 ** (step.number % 4 + 1)
    )

team.transient("step.finish")  # Only a `point` follows it.
for step in team.steps(100):
    with step.transaction(field.read(), field.update(own)) as (before, f):
        f += 0.9 * (before.mean() - f)
        change = team.allreduce(abs(f - before[own]).max(), op="max")
    team.state["sweeps"] = step.number + 1
    if change < 0.05:
        point("before finish", victim=0)
        step.finish()
        point("after finish")

for step in team.once():
    state = team.state
    values = [*centres.flat, *running, *start, *state["drift"], state["visits"], state["sweeps"]]
    with step.transaction(results.update(np.s_[team.rank, :12])) as (r,):
        r += values
    point("results staged", victim=0)
point("end")

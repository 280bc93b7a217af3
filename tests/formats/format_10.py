"""What a pool of release 0.4 holds besides `contents`, as any later release must show it."""

import json
from collections.abc import Callable
from typing import Any

import saltpan

JOB = """
import os, sys, numpy as np, saltpan
pool, team = saltpan.connect(), saltpan.team()
sums = pool.create("job/sums", team.size, "i8")
for step in team.steps(10, save_every=2):
    if step.number == 5 and "FAILS" in os.environ:
        sys.exit(3)
    with step.transaction(sums.update(np.s_[team.rank : team.rank + 1])) as (y,):
        y += team.state.get("last", 0)
    team.state["last"] = step.number
    if team.rank == 0:
        step.log(f"step {step.number}")
"""
RUN = ["run", "--restartable", "--ranks", "2", "--name", "cut", "--", "python", "-c", JOB]
"""A job is carried on only with the same words, and in the same folder, which is the root."""


def records_of(pool: saltpan.Pool, command: Callable[..., str]) -> dict[str, Any]:
    """`command` runs `saltpan` and gives its output."""
    (schedule,) = json.loads(command("snapshot", "schedule", "--json"))
    return {
        "history": {name: pool.open(name).history() for name in ("tiled", "clone", "job/sums")},
        "schedule": schedule,
        "quotas": [line.split()[0] for line in command("quota").splitlines() if "64 MiB" in line],
    }

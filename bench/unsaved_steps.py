"""What a step takes when it is saved and when it is not: an empty one, and a Jacobi sweep.

saltpan run --ranks 16 -- python bench/unsaved_steps.py [SIDE]

The sweep is of a square of SIDE x SIDE noise. On plain memory, each rank sweeps its own slab, and
all meet at a barrier.
"""

import sys
import time
from collections.abc import Callable, Iterable

import numpy as np
from numpy.typing import NDArray

import saltpan

STEPS = 100
Field = NDArray[np.float64]


def sweep(x: Field, y: Field) -> None:
    y[:, [0, -1]] = x[1:-1, [0, -1]]
    inner = y[:, 1:-1]
    np.add(x[:-2, 1:-1], x[2:, 1:-1], out=inner)
    inner += x[1:-1, :-2]
    inner += x[1:-1, 2:]
    inner *= 0.25


def report(what: str, steps: Iterable[object], body: Callable[..., object]) -> None:
    team = saltpan.team()
    team.barrier()
    marks = [time.perf_counter()]
    for step in steps:
        body(step)
        marks.append(time.perf_counter())
    mean_ms = (time.perf_counter() - marks[0]) / STEPS * 1e3
    if team.rank == 0:
        print(f"{what}: mean {mean_ms:.2f} ms, median {np.median(np.diff(marks)) * 1e3:.2f} ms")


def main(side: int) -> None:
    pool, team = saltpan.connect(), saltpan.team()
    lo, hi = np.linspace(1, side - 1, team.size + 1, dtype=int)[team.rank : team.rank + 2]
    start = np.random.default_rng(team.rank).random((hi - lo + 2, side))
    arrays = {
        every: pool.create(f"jacobi-{side}-{every}", (side, side), "f8") for every in (1, 10, STEPS)
    }
    for step in team.once():
        for u in arrays.values():
            with step.transaction(u.write(np.s_[lo:hi])) as (y,):
                y[:] = start[1:-1]

    plain = [start, start.copy()]

    def on_plain_memory(number: int) -> None:
        sweep(plain[number % 2], plain[1 - number % 2][1:-1])
        team.barrier()

    report("sweep on plain memory", range(STEPS), on_plain_memory)
    for every, u in arrays.items():

        def in_pool(step: saltpan.Step, u: saltpan.Array = u) -> None:
            with step.transaction(u.read(np.s_[lo - 1 : hi + 1]), u.write(np.s_[lo:hi])) as views:
                sweep(*views)

        report(f"sweep, save_every={every}", team.steps(STEPS, save_every=every), in_pool)
    for every in 1, STEPS:
        report(f"empty, save_every={every}", team.steps(STEPS, save_every=every), lambda _: None)
    first, *others = (u[lo:hi] for u in arrays.values())
    assert all(np.array_equal(first, other) for other in others)


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 2048)

"""Heat spreading through a plate: several ranks, each committing its own slab of every sweep.

    saltpan exec --node 0 -- python examples/diffusion.py

Ranks meet through the pool, so they could as well be started on different nodes. Kill the job and
start it again: it carries on from its last commits, with no checkpoint code.
"""

import contextlib
from multiprocessing import get_context

import numpy as np

import saltpan

RANKS, SWEEPS, SHAPE = 2, 20, (512, 512)


def diffuse(x):
    """One sweep, for all but the outermost cells."""
    inner = x[1:-1, 1:-1]
    return inner + 0.2 * (x[2:, 1:-1] + x[:-2, 1:-1] + x[1:-1, 2:] + x[1:-1, :-2] - 4 * inner)


def wait_for_all(done, sweep):
    """A barrier: returns once every rank has committed `sweep` sweeps."""
    while True:
        look = done.read()
        with look as counts:
            if counts.min() >= sweep:
                return
        done.wait_for_change(since=look.version)


def run(rank, fields, done):
    lo, hi = np.linspace(1, SHAPE[0] - 1, RANKS + 1, dtype=int)[rank : rank + 2]
    for sweep in range(done[rank], SWEEPS):
        wait_for_all(done, sweep)
        old, new = fields[sweep % 2], fields[(sweep + 1) % 2]
        # The slab and the count commit together, so the count never runs ahead of the data.
        with done.pool.transaction(
            old.read(np.s_[lo - 1 : hi + 1]), new.write(np.s_[lo:hi]), done.write(rank)
        ) as (x, y, count):
            y[:, 1:-1] = diffuse(x)
            count[...] = sweep + 1


def main():
    pool = saltpan.connect()
    start = np.zeros(SHAPE)
    start[250:262, 250:262] = 100
    for name in ("plate/even", "plate/odd"):
        with contextlib.suppress(saltpan.AlreadyExists):
            pool.create(name, SHAPE, "f8")
    fields = pool.open("plate/even"), pool.open("plate/odd")
    if "plate/done" not in pool:
        fields[0][:] = start
        pool.create("plate/done", RANKS, "i8")

    with get_context("fork").Pool(RANKS) as ranks:
        ranks.starmap(run, [(rank, fields, pool.open("plate/done")) for rank in range(RANKS)], 1)

    for _ in range(SWEEPS):
        start[1:-1, 1:-1] = diffuse(start)
    with fields[SWEEPS % 2].read() as x:
        assert np.array_equal(x, start)
        print(f"after {SWEEPS} sweeps the peak is {x.max():.2f}, exactly as in one process")


if __name__ == "__main__":
    main()

"""A job of random steps, each checked against NumPy. Arguments: seed, steps, `save_every`.

Its ranks change how they divide two arrays from step to step, write parts of what they declare,
abort parts, and take turns at a counter.
"""

import contextlib
import sys

import numpy as np

import saltpan

SHAPES = {"small": (12, 30), "large": (12, 70, 600)}


def shares(rng, shape, size):
    """One range for each rank, none of which meet."""
    kind, axis = rng.integers(3), rng.integers(len(shape))
    edges = np.linspace(0, shape[axis], size + 1, dtype=int)
    if kind == 1:
        edges = np.sort(rng.integers(0, shape[axis] + 1, size + 1))
    parts = [slice(k, None, size) if kind == 2 else slice(*edges[k : k + 2]) for k in range(size)]
    return [(slice(None),) * axis + (parts[k],) for k in rng.permutation(size)]


def any_range(rng, shape):
    ends = (np.sort(rng.integers(0, length + 1, 2)) for length in shape)
    whole = rng.random(len(shape)) < 0.5
    steps = rng.choice([1, 1, 1, 2, 5], len(shape))
    return tuple(
        np.s_[:] if w else slice(*e, s) for e, w, s in zip(ends, whole, steps, strict=True)
    )


def change(kind, y, value):
    if kind == "write":
        y[: len(y) // 2 + 1] = value
    elif kind == "all":
        y += value
    else:
        y[1:2] += value


def take_step(step, team, rng, array, model):
    """Checks some reads against the `model`, and makes this step's changes to both."""
    # Most steps divide the array as an earlier one did.
    ranges = shares(np.random.default_rng(rng.integers(4)), model.shape, team.size)
    before = model.copy()
    for rank, own in enumerate(ranges):
        for _ in range(rng.integers(3)):
            kind, value = rng.choice(["write", "all", "some"]), int(rng.integers(1, 1000))
            seen, aborts = any_range(rng, model.shape), rng.random() < 0.15
            if rank == team.rank:
                written = array.write(own) if kind == "write" else array.update(own)
                part = step.transaction(array.read(seen), written)
                with contextlib.suppress(ZeroDivisionError), part as (x, y):
                    np.testing.assert_array_equal(x, before[seen])
                    np.testing.assert_array_equal(y, -1 if kind == "write" else model[own])
                    change(kind, y, value)
                    1 / (not aborts)
            if not aborts:
                if kind == "write":
                    model[own] = -1
                change(kind, model[own], value)


def main(seed, count, save_every):
    pool, team = saltpan.connect(), saltpan.team()
    rng = np.random.default_rng(seed)
    arrays = {name: pool.create(name, it, "i4", fill_value=-1) for name, it in SHAPES.items()}
    models = {name: np.full(shape, -1, "i4") for name, shape in SHAPES.items()}
    counter = pool.create("counter", 2000, "i8")
    for step in team.steps(count, save_every=save_every):
        for name, array in arrays.items():
            take_step(step, team, rng, array, models[name])
        with step.transaction(counter.read(), counter.update()) as (x, y):
            assert x.sum() == step.number * team.size <= y.sum()
            y[(team.rank * 700 + step.number) % 2000] += 1
    for name, array in arrays.items():
        np.testing.assert_array_equal(array[:], models[name])
    assert counter[:].sum() == count * team.size


if __name__ == "__main__":
    main(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3])

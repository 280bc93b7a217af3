"""Ranges among so many tiles that each is given a map of its own box."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np


def test_boxes_among_hundreds_of_tiles_are_read_and_updated_at_each_version(pool):
    rng = np.random.default_rng(1)
    model = rng.integers(1, 1 << 30, (4, 160, 160), "i4")
    array = pool.create("crowded", model.shape, "i4")

    def write(at):
        box = np.s_[:, at // 20 * 8 : at // 20 * 8 + 8, at % 20 * 8 : at % 20 * 8 + 8]
        array[box] = model[box]

    def random_box():
        starts = rng.integers(0, model.shape).tolist()
        return tuple(slice(start, start + int(rng.integers(1, 20))) for start in starts)

    with ThreadPoolExecutor(16) as threads:
        list(threads.map(write, range(400)))
    with pool.snapshot("crowded") as snapshot:
        first, old = model.copy(), snapshot["crowded"]
        for _ in range(40):
            box = random_box()
            with array.update(box) as view:
                view += 1
            model[box] += 1
            for each in (box, random_box()):
                assert np.array_equal(array[each], model[each])
                assert np.array_equal(old[each], first[each])
    assert np.array_equal(array[:], model)

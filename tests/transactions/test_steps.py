"""Ranges with steps read what NumPy reads, however their bytes were written."""

import numpy as np
import pytest

SHAPES = [(700, 1500), (40, 90, 130), (30_000, 3, 5)]


def random_index(rng, shape, steps):
    def axis(length):
        start = int(rng.integers(length // 2 + 1))
        return slice(start, int(rng.integers(start, length)) + 2, int(rng.choice(steps)))

    return tuple(axis(length) for length in shape)


@pytest.mark.parametrize(("dtype", "fill"), [("u1", 0), ("f4", 7), ("S3", b"abc")])
def test_steps_through_tiles_read_what_numpy_reads(start_pool, dtype, fill):
    stand_ins, rng = start_pool(3), np.random.default_rng(1)
    writer, reader = stand_ins.connect(0), stand_ins.connect(1)
    for shape in SHAPES:
        array = writer.create(str(len(shape) + shape[0]), shape, dtype, fill_value=fill)
        expected = np.full(shape, fill, dtype)
        for nth in range(12):
            index = random_index(rng, shape, [1])
            part = expected[index]
            values = rng.bytes(part.nbytes) if nth % 4 else bytes(part.nbytes)
            array[index] = part[...] = np.frombuffer(values, dtype).reshape(part.shape)
            for _ in range(4):
                index = random_index(rng, shape, [1, 1, 2, 3, 7, 64])
                assert reader.open(array.name)[index].tobytes() == expected[index].tobytes(), index

"""Ranges, dtypes and assignment mean what they mean in NumPy."""

import itertools

import numpy as np
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from hypothesis.extra import numpy as hnp
from numpy.testing import assert_array_equal

from saltpan._indexing import slabs

_names = (f"a{number}" for number in itertools.count())
_on_a_pool = settings(
    max_examples=60, deadline=None, suppress_health_check=list(HealthCheck), database=None
)
_shapes = hnp.array_shapes(min_dims=0, max_dims=4, min_side=0, max_side=6)


@st.composite
def indexes(draw, shape):
    """Basic indexes with positive steps, whose slices may reach outside the array."""
    bound = st.none() | st.integers(-8, 8) | st.sampled_from([-(2**70), 2**70])
    slices = st.builds(slice, bound, bound, st.none() | st.integers(1, 4))
    parts = [
        draw(slices | st.integers(-n, n - 1).flatmap(_spellings) if n else slices) for n in shape
    ]
    start = draw(st.integers(0, len(parts)))
    if draw(st.booleans()):
        parts[start : draw(st.integers(start, len(parts)))] = [...]
    else:
        del parts[start:]
    for _ in range(draw(st.integers(0, 2))):
        parts.insert(draw(st.integers(0, len(parts))), None)
    return tuple(parts)


def _spellings(position):
    return st.sampled_from([position, np.int8(position), np.int64(position)])


@_on_a_pool
@given(data=st.data(), shape=_shapes)
def test_every_intent_agrees_with_numpy(pool, data, shape):
    model = np.arange(np.prod(shape), dtype="i2").reshape(shape)
    array = pool.create(next(_names), shape, model.dtype)
    array[...] = model
    read, written, updated, assigned = (data.draw(indexes(shape)) for _ in range(4))

    copy = array[read]
    assert type(copy) is type(model[read])
    assert_array_equal(copy, model[read], strict=True)
    with array.read(read) as x:
        assert type(x) is np.ndarray
        assert_array_equal(x, model[read], strict=True)

    with array.write(written) as y:
        assert y.shape == np.shape(model[written])
        assert not y.any()
        y[...] = model[written] = -np.arange(y.size).reshape(y.shape)
    with array.update(updated) as y:
        y += 1000
        model[updated] += 1000
    target = np.shape(model[assigned])
    source_shape = [data.draw(st.sampled_from([1, n])) for n in target]
    source = np.arange(np.prod(source_shape), dtype="f8").reshape(source_shape)
    array[assigned] = model[assigned] = source

    assert_array_equal(array[...], model, strict=True)


@given(shape=_shapes, most=st.integers(1, 200))
def test_slabs_cover_an_array_in_order_within_their_bound(shape, most):
    model = np.arange(np.prod(shape), dtype="i4").reshape(shape)
    pieces = [np.ravel(model[slab]) for slab in slabs(shape, 4, most)]
    assert all(piece.nbytes <= max(most, 4) for piece in pieces)
    assert [value for piece in pieces for value in piece] == model.ravel().tolist()


@pytest.mark.parametrize(
    "dtype",
    [
        "?",
        ">f8",
        "f2",
        "c16",
        "S3",
        "U5",
        "V7",
        "M8[ns]",
        "m8[D]",
        [("at", "M8[s]"), ("xy", ">f4", (2,)), ("in", [("n", "u1")])],
        np.dtype([("flag", "u1"), ("value", "f8")], align=True),
    ],
    ids=str,
)
def test_any_fixed_size_dtype_survives(stand_ins, pool, dtype):
    dtype = np.dtype(dtype)
    raw = np.random.default_rng(0).integers(0, 2, 12 * dtype.itemsize, "u1")
    pool.create("a", (4, 3), dtype)[:] = raw.view(dtype).reshape(4, 3)
    array = stand_ins.connect(1).open("a")
    assert array.dtype == dtype
    assert array[:].tobytes() == raw.tobytes()
    with array.read() as x:
        assert x.dtype == dtype
        assert x.tobytes() == raw.tobytes()


def test_byte_ranges_start_and_end_anywhere(pool):
    size = 3 * 2**20 + 17
    model = np.random.default_rng(1).integers(0, 256, size, "u1")
    array = pool.create("bytes", size, "u1")
    array[:] = model
    for start, stop in [(1, 2), (4095, 4097), (2**20 - 3, 2**21 + 5), (size - 1, size)]:
        with array.update(np.s_[start:stop]) as y:
            y += 1
        model[start:stop] += 1
    assert_array_equal(array[:], model)


def test_assignment_converts_as_numpy_does(pool):
    array = pool.create("a", (2, 3), "u1")
    array[0] = [[[1, 2, 3]]]
    array[1] = 7.9
    assert array[:].tolist() == [[1, 2, 3], [7, 7, 7]]
    with pytest.raises(OverflowError):
        array[0] = 300
    with pytest.raises(ValueError, match="broadcast"):
        array[0] = [1, 2]
    assert array[0].tolist() == [1, 2, 3]

    records = pool.create("b", 2, [("n", "i4"), ("x", "f4")])
    records[1] = (3, 0.5)
    assert records[:].tolist() == [(0, 0.0), (3, 0.5)]

    large = pool.create("c", (700, 1000), "f4")
    large[:] = np.arange(700_000).reshape(1000, 700).T
    assert_array_equal(np.asarray(large), np.arange(700_000).reshape(1000, 700).T)


@pytest.mark.parametrize(
    ("index", "error"),
    [
        (4, IndexError),
        (-5, IndexError),
        (2**64, IndexError),
        ((0, 0, 0), IndexError),
        ((..., ...), IndexError),
        (1.5, IndexError),
        (True, IndexError),
        ([0, 1], IndexError),
        ("x", IndexError),
        (np.s_[::0], ValueError),
        (np.s_[::-1], ValueError),
        (slice(0.5, 2), TypeError),
    ],
    ids=repr,
)
def test_a_bad_range_raises_and_changes_nothing(pool, index, error):
    array = pool.create("a", (4, 3))
    with pytest.raises(error):
        array[index]
    with pytest.raises(error):
        array[index] = 1
    with pytest.raises(error), array.update(index):
        pass
    assert not array[:].any()


@pytest.mark.parametrize(
    ("name", "shape", "dtype", "error"),
    [
        ("", 1, "f4", ValueError),
        ("../x", 1, "f4", ValueError),
        ("a//b", 1, "f4", ValueError),
        ("a\0", 1, "f4", ValueError),
        ("a" * 600, 1, "f4", ValueError),
        (7, 1, "f4", TypeError),
        ("a", -1, "f4", ValueError),
        ("a", (2**40, 2**40), "f4", ValueError),
        ("a", 2**64, "f4", ValueError),
        ("a", 1.5, "f4", TypeError),
        ("a", 1, "nonsense", TypeError),
        ("a", 1, object, TypeError),
        ("a", 1, [("o", object)], TypeError),
    ],
)
def test_a_bad_array_is_not_made(pool, name, shape, dtype, error):
    with pytest.raises(error):
        pool.create(name, shape, dtype)
    assert pool.list() == []

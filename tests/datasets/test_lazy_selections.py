"""Chains of lazy selections and transpositions: their values, and the memory that they take."""

import tracemalloc

import numpy as np
import pytest
import xarray as xr

from saltpan.xarray import _lazy, write_dataset

SIZES = {"time": 9, "depth": 1, "y": 6, "x": 7}


def written(pool, sizes, is_packed):
    values = np.random.default_rng(0).integers(0, 100, [*sizes.values()]).astype("f4")
    values[values > 90] = np.nan
    expected = xr.DataArray(values, dims=[*sizes], name="temp")
    packing = {"dtype": "i2", "scale_factor": np.float32(0.5), "_FillValue": -1}
    expected.encoding = packing if is_packed else {"_FillValue": None}
    write_dataset(expected.to_dataset(), "ocean", pool=pool)
    return xr.open_dataset("ocean", engine="saltpan", pool=pool, cache=False).temp, expected


def random_change(draw, sizes, number):
    """A transposition, a selection along each of some dimensions, or one of points."""
    dims = [str(dim) for dim in draw.permutation([*sizes])]
    kind = draw.choice(["transpose", "outer", "points"])
    if kind == "transpose" or not dims:
        return lambda it: it.transpose(*dims)
    picks = {}
    shapes = {f"p{number}": int(draw.integers(1, 9)), f"q{number}": int(draw.integers(1, 4))}
    for dim in (it for it in dims[: draw.integers(1, 4)] if sizes[it]):
        n = sizes[dim]
        if kind == "points":
            along = [it for it in shapes if draw.random() < 0.6] or [f"p{number}"]
            positions = draw.integers(-n, n, [shapes[it] for it in along])
            picks[dim] = xr.Variable(along, np.sort(positions % n) if number % 2 else positions)
        else:
            start, step = int(draw.integers(n)), int(draw.choice([1, 2, -1, -3]))
            choices = [start, slice(start, None, step), draw.integers(-n, n, 4), slice(start, 0)]
            picks[dim] = choices[draw.choice(4, p=[0.2, 0.45, 0.3, 0.05])]
    return lambda it: it.isel(picks)


@pytest.mark.parametrize("box_bytes", [64, 8 << 20])
@pytest.mark.parametrize("is_packed", [False, True])
def test_any_chain_gives_what_it_does_in_memory(pool, monkeypatch, is_packed, box_bytes):
    monkeypatch.setattr(_lazy, "_BOX_BYTES", box_bytes)
    whole, draw = written(pool, SIZES, is_packed), np.random.default_rng(box_bytes + is_packed)
    for _ in range(120):
        lazy, expected = whole
        for number in range(draw.integers(1, 5)):
            change = random_change(draw, expected.sizes, number)
            lazy, expected = change(lazy), change(expected)
        got = lazy.compute()
        xr.testing.assert_identical(got, expected)
        assert (got.dtype, got.values.flags.writeable) == (expected.dtype, True)


@pytest.mark.parametrize("position", [6, -7])
def test_a_position_out_of_bounds_is_refused_after_a_transposition(pool, position):
    lazy, _ = written(pool, SIZES, False)
    for index in position, [0, position], xr.Variable("p", [0, position]):
        with pytest.raises(IndexError):
            lazy.transpose("x", ...).isel(y=index).compute()


WET = {dim: xr.Variable("p", it) for dim, it in zip("yx", np.triu_indices(200), strict=True)}


@pytest.mark.parametrize("is_packed", [False, True])
@pytest.mark.parametrize(
    "change",
    [
        lambda it: it.transpose("y", "x", "time"),  # As flox does before each reduction.
        lambda it: it.transpose("x", "time", "y").isel(time=slice(1, None)),
        lambda it: it.isel(WET),
        lambda it: it.isel(WET).transpose("p", "time"),
    ],
    ids=["transposed", "then sliced", "wet points", "then transposed"],
)
def test_no_position_is_kept_for_each_value(pool, monkeypatch, change, is_packed):
    """Those would take six times the memory of the values, and sorting them minutes."""
    monkeypatch.setattr(_lazy, "_BOX_BYTES", 1 << 20)
    lazy, expected = written(pool, {"time": 100, "y": 200, "x": 200}, is_packed)
    tracemalloc.start()
    try:
        got = change(lazy).compute()
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    xr.testing.assert_identical(got, change(expected))
    assert peak_bytes < 3.5 * got.nbytes


def test_dask_on_a_stand_in_takes_a_mean_without_spilling(stand_ins, pool):
    """With a thread for each core of the machine, it wrote its variable several times over."""
    sst = pool.create("ocean/sst", (96, 512, 512), "f4", dims=["time", "y", "x"])
    sst[:] = np.arange(96)[:, None, None]
    code = """
        import dask, xarray as xr
        assert dask.config.get("num_workers", 1) == 1
        sst = xr.open_dataset("ocean", engine="saltpan", pool=pool, chunks={"time": 4}).sst
        assert (sst.mean("time").values == 47.5).all()
        print(pool.account()["program_written_bytes"])
    """
    assert int(stand_ins.run(0, code)) < sst.nbytes

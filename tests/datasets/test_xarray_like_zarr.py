"""The same random writes, to the pool and through `to_zarr`, must leave the same dataset.

A model in memory says what the writes meant. The pool may turn a write down only if Zarr does too,
or if Zarr then gives back something else than the model. Set SALTPAN_EXAMPLES for a longer run.
"""

import os
import warnings
from dataclasses import dataclass

import numpy as np
import pytest
import xarray as xr
import zarr
from hypothesis import HealthCheck, Phase, given, note, settings
from hypothesis import strategies as st
from xarray.testing import assert_equal

from saltpan.transfer import export_dataset, import_dataset
from saltpan.xarray import write_dataset

pytestmark = pytest.mark.filterwarnings("ignore")


@dataclass(frozen=True)
class Kind:
    """A type of variable. Its later values include some that its encoding cannot hold."""

    dtype: str
    first: tuple
    later: tuple
    encoding: tuple = ()
    tolerance: float = 0

    def values(self, rng, shape, *, risky):
        is_widened = risky and np.dtype(self.dtype).kind in "iufU"
        choices = np.array(self.first + self.later * risky, None if is_widened else self.dtype)
        return choices[rng.integers(len(choices), size=shape)]


def _noleap(*texts):
    return tuple(
        xr.date_range(at, periods=1, calendar="noleap", use_cftime=True)[0] for at in texts
    )


_PACKED = (("dtype", "i2"), ("scale_factor", 0.01), ("add_offset", 20.0), ("_FillValue", -32767))
_SMALL = (("dtype", "u1"), ("scale_factor", np.float32(0.5)))
_UNSIGNED = (("dtype", "i1"), ("_Unsigned", "true"), ("_FillValue", -1))
_DAYS = (("units", "days since 2000-01-01"),)
_DATES = ("2001-01-01", "2001-03-01"), ("2001-01-01T12", "NaT", "1700-01-01")
KINDS = [
    Kind("f8", (1.5, -0.0, np.nan, np.inf), (1e300,)),
    Kind("f4", (1.5, np.nan), (0.1, 1e300), tolerance=1e-8),
    Kind(">f4", (2.5, np.nan), (-998.0,), (("_FillValue", -999.0),)),
    Kind("f8", (2.5, np.nan), (7.0,), (("missing_value", -9.0),)),
    Kind("f8", (3.14159, 25.5, np.nan), (400.0, -307.67, np.inf), _PACKED, 0.0051),
    Kind("f4", (0.5, 100.0), (np.nan, -3.0, 128.0), _SMALL),
    Kind("f4", (0.0, 200.0, np.nan), (256.0, -1.0), _UNSIGNED),
    Kind("i2", (-5, 0, 300), (70000.0, 0.5, np.nan)),
    Kind("i8", (2**62 + 1, -1), (0,)),
    Kind("u1", (0, 255), (-1.0,)),
    Kind("c16", (1j, 2 + 0.5j), (np.nan,)),
    Kind("?", (True, False), ()),
    Kind("U3", ("abc", "é", ""), ("longer",)),
    Kind("S2", (b"ab", b""), ()),
    Kind("M8[ns]", *_DATES),
    Kind("M8[s]", *_DATES, (*_DAYS, ("dtype", "i4"))),
    Kind("M8[ns]", *_DATES, (*_DAYS, ("dtype", "f8"))),
    Kind("M8[us]", *_DATES, (*_DAYS, ("dtype", "i2"), ("_FillValue", -1))),
    Kind("m8[s]", (0, 7200), (90, -(2**63))),
    Kind("O", _noleap("2001-02-28", "2001-03-01"), _noleap("2001-03-01T06"), _DAYS),
]
NOT_IN_3 = ("u1", "i8", "c16")
"""The stored types that netCDF-3 lacks."""
_DIMS = st.sampled_from([("t",), ("t", "x"), ("x", "t"), ("x",), ()])
_VARIABLE = st.tuples(st.sampled_from(KINDS), _DIMS)


def _labels(dim, positions):
    positions = np.array(positions, int)
    return np.datetime64("2000-01-01", "ns") + positions * 3600 * 10**9 if dim == "t" else positions


class Pair:
    """A dataset in the pool, in Zarr, and as it was meant."""

    def __init__(self, pool, draw):
        self.pool, self.draw, self.kinds, self.files = pool, draw, {}, {}
        self.rng = np.random.default_rng(draw(st.integers(0, 1000)))
        self.model = xr.Dataset()

    def make(self, names, spans, *, risky):
        dataset = xr.Dataset(coords={dim: _labels(dim, span) for dim, span in spans.items()})
        for name in names:
            kind, dims = self.kinds[name]
            shape = [len(spans[dim]) for dim in dims]
            dataset[name] = dims, kind.values(self.rng, shape, risky=risky)
            if name not in self.model:
                dataset[name].encoding = dict(kind.encoding)
        return dataset

    def spans(self):
        return {dim: range(length) for dim, length in self.model.sizes.items()}

    def replace(self):
        self.model = xr.Dataset()
        self.kinds = {f"v{n}": self.draw(_VARIABLE) for n in range(self.draw(st.integers(1, 3)))}
        spans = {dim: range(self.draw(st.integers(2, 4))) for dim in "tx"}
        dataset = self.make(self.kinds, spans, risky=False)
        return dataset, dataset, {"mode": "w"}

    def add(self):
        name = f"v{len(self.kinds)}"
        self.kinds[name] = self.draw(_VARIABLE)
        dataset = self.make([name], self.spans(), risky=self.draw(st.booleans()))
        return dataset, self.model.assign(dataset), {"mode": "a"}

    def overwrite(self):
        name = self.draw(st.sampled_from(list(self.model)))
        dataset = self.make([name], self.spans(), risky=self.draw(st.booleans()))
        options = {"mode": self.draw(st.sampled_from(["a", "r+"]))}
        return dataset.transpose(), self.model.assign(dataset), options

    def along(self):
        dim = self.draw(st.sampled_from("tx"))
        return dim, [name for name in self.model if dim in self.model[name].dims]

    def append(self):
        (dim, names), spans = self.along(), self.spans()
        spans[dim] = range(len(spans[dim]), len(spans[dim]) + self.draw(st.integers(1, 3)))
        dataset = self.make(names, spans, risky=self.draw(st.booleans()))
        return dataset, self.join(dim, self.model, dataset), {"append_dim": dim}

    def region(self):
        (dim, names), spans = self.along(), self.spans()
        start = self.draw(st.integers(0, len(spans[dim]) - 1))
        stop = self.draw(st.integers(start + 1, len(spans[dim])))
        dataset = self.make(
            names, spans | {dim: range(start, stop)}, risky=self.draw(st.booleans())
        )
        before, after = (self.model.isel({dim: cut}) for cut in (slice(start), slice(stop, None)))
        region = self.draw(st.sampled_from(["auto", {dim: "auto"}, {dim: slice(start, stop)}]))
        given = dataset if region == "auto" else dataset.drop_vars({"t", "x"} - {dim})
        return given, self.join(dim, before, dataset, after), {"region": region}

    def join(self, dim, *parts):
        names = [name for name, each in self.model.variables.items() if dim in each.dims]
        joined = {
            name: xr.Variable.concat([each[name].variable for each in parts], dim) for name in names
        }
        return self.model.drop_vars(names).assign(joined)

    def agree(self, one, other):
        if set(one.variables) != set(other.variables) or one.sizes != other.sizes:
            return False
        for name, variable in one.variables.items():
            a, b = variable.values, other[name].transpose(*variable.dims).values
            if name in self.kinds and (tolerance := self.kinds[name][0].tolerance):
                if not np.allclose(a, b, rtol=0, atol=tolerance, equal_nan=True):
                    return False
            elif not xr.Variable(variable.dims, a).equals(xr.Variable(variable.dims, b)):
                return False
        return True

    def through_zarr(self, dataset, options):
        """Zarr's files after the write, and what they hold, if it went through."""
        store = zarr.storage.MemoryStore(files := dict(self.files))
        try:
            dataset.to_zarr(store, consolidated=False, **options)
            return files, xr.load_dataset(store, engine="zarr", consolidated=False)
        except Exception as error:  # Whatever it is, Zarr turned the write down.
            note(f"Zarr raised {error!r}")
            return files, None

    def step(self, operation):
        """Returns whether the two can go on together."""
        before = self.model
        dataset, meant, options = operation(self)
        is_chunked = self.draw(st.booleans())
        note(f"{operation.__name__} {options} {is_chunked=}\n{dataset}")
        note(str([self.kinds[name][0] for name in dataset]))
        files, in_zarr = self.through_zarr(dataset, options)
        zarr_is_right = in_zarr is not None and self.agree(in_zarr, meant)
        # Under Dask, xarray picks other units for times. Zarr gets them from memory, so here too.
        numbers = [name for name in dataset if dataset[name].dtype.kind not in "mMO"]
        chunked = dataset.assign({name: dataset[name].chunk(2) for name in numbers})
        try:
            write_dataset(chunked if is_chunked else dataset, "d", pool=self.pool, **options)
        except ValueError:
            if zarr_is_right:
                raise
            return not is_chunked and self.check(before)
        self.model, self.files = meant, files
        self.check(meant)
        return zarr_is_right

    def check(self, meant):
        in_pool = xr.load_dataset("d", engine="saltpan", pool=self.pool)
        assert self.agree(in_pool, meant), f"{in_pool}\nis not\n{meant}"
        return True


@settings(
    max_examples=int(os.environ.get("SALTPAN_EXAMPLES", "60")),
    derandomize="SALTPAN_EXAMPLES" not in os.environ,
    deadline=None,
    phases=[Phase.generate],  # Shrinking would take many minutes, and the examples are short.
    suppress_health_check=list(HealthCheck),
)
@given(data=st.data())
def test_random_writes_leave_what_they_do_in_zarr(pool, data):
    warnings.simplefilter("ignore")
    pair = Pair(pool, data.draw)
    operations = [Pair.add, Pair.overwrite, Pair.append, Pair.region]
    for operation in [Pair.replace, *data.draw(st.lists(st.sampled_from(operations), max_size=6))]:
        if not pair.step(operation):
            break


@pytest.mark.parametrize("form", ["NETCDF4", "NETCDF3_64BIT", 2, 3])
def test_every_kind_reads_the_same_from_a_file_its_import_and_their_exports(pool, tmp_path, form):
    rng = np.random.default_rng(0)
    for number, kind in enumerate(KINDS):
        dataset = xr.Dataset({"v": (("t", "x"), kind.values(rng, (3, 4), risky=False))})
        dataset.v.encoding = dict(kind.encoding)
        source = tmp_path / f"{number}.{'zarr' if isinstance(form, int) else 'nc'}"
        if isinstance(form, int):
            dataset.to_zarr(source, zarr_format=form)
        elif form == "NETCDF3_64BIT" and dataset.v.encoding.get("dtype", kind.dtype) in NOT_IN_3:
            with pytest.raises(ValueError, match=r"safely cast|complex"):
                dataset.to_netcdf(source, format=form, engine="netcdf4")
            continue
        else:
            dataset.to_netcdf(source, format=form, engine="netcdf4", auto_complex=True)
        expected = xr.load_dataset(source)
        import_dataset(pool, source, "d")
        assert_equal(xr.load_dataset("d", engine="saltpan", pool=pool), expected)
        # Writing back what was read must change nothing.
        write_dataset(expected, "d", mode="r+", pool=pool)
        for target in (tmp_path / "out.nc", tmp_path / "out.zarr"):
            export_dataset(pool, "d", target, overwrite=True)
            is_complex = expected.v.dtype.kind == "c" and target.suffix == ".nc"
            options = {"auto_complex": True} if is_complex else {}
            assert_equal(xr.load_dataset(target, **options), expected)
        pool.delete("d/v")

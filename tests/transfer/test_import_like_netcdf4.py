"""Random files are joined, appended and exported. netCDF4 and xarray must read what they held.

A refusal must name a file, leave the dataset alone, and end when its flags are followed.
Set SALTPAN_EXAMPLES for a longer run.
"""

import os
import re
import tempfile
import warnings
from pathlib import Path

import netCDF4
import numpy as np
import xarray as xr
from hypothesis import HealthCheck, Phase, event, given, note, settings
from hypothesis import strategies as st

from saltpan.transfer import export_dataset, import_dataset, import_files

TYPES = ["i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8", "f4", "f8"]
PACKINGS = [
    {"scale_factor": 0.01},
    {"scale_factor": -0.5, "add_offset": 20},
    {"add_offset": 273.15},
]
TIME_UNITS = [
    *("days since 2000-01-01", "days since 1850-01-01 12:00:00", "hours since 1999-12-30 23:30"),
    *("seconds since 1970-01-01T00:00:00Z", "minutes since 2000-01-01 00:00:00 +01:00"),
]


def raw_values(dtype):
    """Few enough that one file's value is often another's fill, or out of its range."""
    default = netCDF4.default_fillvals[dtype]
    if dtype[0] == "f":
        return st.sampled_from([0, 1, 0.004, -999, 100, 1e20, 2**24 + 1, np.nan, np.inf, default])
    limits = np.iinfo(dtype)
    values = [
        0,
        1,
        100,
        -1,
        -999,
        limits.min // 2 + 1,
        limits.max // 2,
        *[default] * (limits.bits > 8),
    ]
    return st.sampled_from([each for each in values if limits.min <= each <= limits.max])


@st.composite
def codings(draw):
    dtype, attrs = draw(st.sampled_from(TYPES)), {}
    raw = raw_values(dtype).map(np.dtype(dtype).type)
    for key in draw(st.sets(st.sampled_from(["_FillValue", "missing_value"]))):
        attrs[key] = draw(raw)
    if limit := draw(st.sampled_from([None, None, None, "valid_range", "valid_min", "valid_max"])):
        ends = np.sort([draw(raw.filter(np.isfinite)) for _ in range(2)])
        attrs[limit] = {"valid_range": ends, "valid_min": ends[0], "valid_max": ends[1]}[limit]
    if dtype in ("i1", "u1", "i2") and draw(st.booleans()):
        precision = draw(st.sampled_from([np.float32, np.float64]))
        attrs |= {key: precision(value) for key, value in draw(st.sampled_from(PACKINGS)).items()}
    if dtype in ("i1", "i2") and "_FillValue" in attrs and "missing_value" not in attrs:
        attrs |= draw(st.sampled_from([{}, {"_Unsigned": "true"}]))
    return dtype, attrs


def write_file(draw, path, days, dims, coding, calendar, link):
    dtype, attrs = coding
    note(f"{path.name}: {dtype} {attrs}")
    with netCDF4.Dataset(path, "w") as file:
        for name, length in {"time": len(days), "x": 2}.items():
            file.createDimension(name, length)
        fill = attrs.get("_FillValue", False if dtype[1] == "1" else None)
        v = file.createVariable("v", dtype, dims, fill_value=fill)
        v.setncatts({key: value for key, value in attrs.items() if key != "_FillValue"})
        v.set_auto_maskandscale(False)
        raw = draw(st.lists(raw_values(dtype), min_size=v.size, max_size=v.size))
        v[:] = np.array(raw, dtype).reshape(v.shape)
        dates = netCDF4.num2date(np.add.outer(days, [0, 1]), "days since 2001-01-01", calendar)
        units = draw(st.sampled_from(TIME_UNITS))
        for name, own in [("time", units), ("ends", draw(st.sampled_from([None, *TIME_UNITS])))]:
            own_dims, values = (("time", "x"), dates) if name == "ends" else ("time", dates[:, 0])
            numbers = netCDF4.date2num(values, own or units, calendar)
            kind = draw(st.sampled_from(["f8", "i4", "i8"])) if numbers.dtype.kind == "i" else "f8"
            file.createVariable(name, kind, own_dims)[:] = numbers
            file[name].setncatts({"units": own} if own else {})
            note(f"  {name}: {kind} {own}")
        file["time"].setncatts({"calendar": calendar, link: "ends"})


def by_netcdf4(path):
    """For each step, its dates and its values. None is a missing one."""
    with netCDF4.Dataset(path) as file:
        time, v = file["time"], file["v"]
        ends = netCDF4.num2date(
            file["ends"][:], vars(file["ends"]).get("units", time.units), time.calendar
        )
        dates = np.column_stack([netCDF4.num2date(time[:], time.units, time.calendar), ends])
        values = (v[:] if v.dimensions[0] == "time" else v[:].T).tolist()
    return [
        [*map(str, a), *(x if x == x else None for x in b)]
        for a, b in zip(dates, values, strict=True)
    ]


def by_xarray(source, **options):
    values = xr.load_dataset(source, decode_times=False, **options).v.transpose("time", "x")
    return values.values.astype(object)


def follow_advice(pool, paths, append):
    """Imports the files, with the flags that refusals name. Returns whether one was `--lossy`."""
    flags = {"recode": [], "lossy": []}
    while True:
        before = pool.list() and by_xarray("d", engine="saltpan", pool=pool)
        try:
            import_files(pool, paths, "d", along="time", append=append, **flags)
            return bool(flags["lossy"])
        except OSError as error:
            advice = re.search(r"of (\S+\.nc|'d'): .* pass `--(recode|lossy) (\w+)`", str(error))
            if not advice:
                raise
        event(f"refused: {advice[2]} {advice[3]}")
        assert advice[3] not in flags[advice[2]]
        flags[advice[2]].append(advice[3])
        assert str(pool.list() and by_xarray("d", engine="saltpan", pool=pool)) == str(before)


@settings(
    max_examples=int(os.environ.get("SALTPAN_EXAMPLES", "60")),
    derandomize="SALTPAN_EXAMPLES" not in os.environ,
    deadline=None,
    phases=[Phase.generate],
    suppress_health_check=list(HealthCheck),
)
@given(data=st.data())
def test_random_files_read_back_as_netcdf4_and_xarray_read_them(pool, data):
    warnings.simplefilter("ignore")
    draw = data.draw
    for name in pool.list():
        pool.delete(name)
    dims = draw(st.sampled_from([("time", "x"), ("x", "time")]))
    calendar = draw(st.sampled_from(["standard", "noleap", "360_day"]))
    link = draw(st.sampled_from(["bounds", "climatology"]))
    some = draw(st.lists(codings(), min_size=1, max_size=3))
    with tempfile.TemporaryDirectory() as folder:
        paths = [Path(folder, f"{number}.nc") for number in range(draw(st.integers(2, 4)))]
        for number, path in enumerate(paths):
            days = [3 * number + day for day in range(draw(st.integers(1, 2)))]
            write_file(draw, path, days, dims, some[number % len(some)], calendar, link)
        joined = draw(st.integers(1, len(paths)))
        is_lossy = follow_advice(pool, paths[:joined], append=False)
        if joined < len(paths):
            is_lossy |= follow_advice(pool, paths[joined:], append=True)
        export_dataset(pool, "d", out := Path(folder, "out.nc"))
        expected, found = [step for path in paths for step in by_netcdf4(path)], by_netcdf4(out)
        if is_lossy:  # It may round 64-bit integers, and lose values that equal the new fill.
            with netCDF4.Dataset(out) as file:
                fill = vars(file["v"]).get("_FillValue")
            expected = [[None if x == fill else x for x in step] for step in expected]
            expected, found = (
                [
                    [x if x is None or isinstance(x, str) else float(x) for x in step]
                    for step in each
                ]
                for each in (expected, found)
            )
        assert found == expected

        # Where the two readers agree on a file, xarray must see the same in the pool and in Zarr.
        sources = np.concatenate([by_xarray(path) for path in paths])
        wanted = np.array([step[3:] for step in expected], float)
        agreed = np.isclose(sources.astype(float), wanted, 0, 0, equal_nan=True)
        export_dataset(pool, "d", store := Path(folder, "out.zarr"))
        import_dataset(pool, store, "again")
        for source, options in [
            (store, {}),
            *((n, {"engine": "saltpan", "pool": pool}) for n in ("d", "again")),
        ]:
            seen = by_xarray(source, **options).astype(float)
            # xarray unpacks a Zarr store in doubles, even if its packing was given in floats.
            is_packed = source == store and any(
                attrs.keys() & {"scale_factor", "add_offset"} for _, attrs in some
            )
            slack = 1e-6 * is_packed
            np.testing.assert_allclose(seen[agreed], wanted[agreed], slack, 20 * slack)

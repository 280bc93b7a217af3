"""Labels that are no plain coordinates: bounds, cell measures, and restored ones."""

import contextlib

import dask.array
import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan.housekeeping import back_up, restore_backup, restore_snapshot
from saltpan.xarray import _labels, write_dataset, write_datatree


def opened(pool, **how):
    return xr.load_dataset("d", engine="saltpan", pool=pool, **how)


def restore(pool, folder, source):
    if source == "backup":
        back_up(pool, "d", folder / "b")
        restore_backup(pool, folder / "b", overwrite=True)
    elif source == "snapshot":
        pool.create_snapshot("s")
        restore_snapshot(pool, "s")


@pytest.mark.parametrize("source", ["backup", "snapshot", "control"])
def test_a_tile_relabels_no_restored_zeros(pool, tmp_path, source):
    ice = xr.Dataset({"ice": (("time", "x"), np.zeros((2, 4), "i4"))}, {"hour": ("time", [1, 2])})
    write_dataset(ice, "d", pool=pool)
    restore(pool, tmp_path, source)
    region = {"time": slice(0, 2), "x": slice(0, 2)}
    tile = (ice.isel(region) + 5).assign_coords(hour=("time", [8, 9]))
    with pytest.raises(ValueError, match="'hour' differs"):
        write_dataset(tile, "d", pool=pool, region=region)


@pytest.mark.parametrize("source", ["backup", "snapshot", "control"])
def test_a_restored_template_is_filled_in(pool, tmp_path, source):
    steps = xr.Dataset({"temp": (("time", "x"), np.ones((2, 3)))}, {"lat": ("x", [1.0, 2, 3])})
    write_dataset(steps.isel(time=slice(0, 0)).chunk(), "d", pool=pool, template=True)
    restore(pool, tmp_path, source)
    write_dataset(steps, "d", pool=pool, append_dim="time")
    xr.testing.assert_equal(opened(pool), steps)


@pytest.mark.parametrize("lat", [[10.0, -10.0], [-10.0, 10.0]], ids=["reversed", "control"])
def test_a_flat_name_hides_no_inherited_coordinate_with_other_labels(pool, lat):
    temp = xr.Dataset({"temp": ("lat", [1.0, 2.0])}, {"lat": [-10.0, 10.0]})
    write_datatree(xr.DataTree.from_dict({"/": temp[["lat"]], "fc": temp}), "d", pool=pool)
    salt = xr.Dataset({"fc/salt": ("fc/lat", lat)}, {"fc/lat": lat})
    with (
        pytest.raises(ValueError, match="'lat' differs") if lat[0] > 0 else contextlib.nullcontext()
    ):
        write_dataset(salt, "d", mode="a", pool=pool)
    stored = opened(pool)["fc/temp"]
    assert stored[stored.dims[0]].values.tolist() == [-10, 10]


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("how", ["encoding", "dropped", "control"])
@pytest.mark.parametrize("calendar", ["standard", "noleap"])
@pytest.mark.parametrize(("key", "attrs"), [("climatology", {}), ("bounds", {"units": "days"})])
def test_new_bounds_follow_their_time_to_another_epoch(pool, key, attrs, calendar, how):
    coding = {"units": "days since 1901-01-01", "calendar": calendar}
    time, edges = ("time", [380.0], coding | {key: "edges"}), (("time", "nv"), [[365, 396]], attrs)
    month = xr.decode_cf(xr.Dataset({"edges": edges}, {"time": time}))
    if how == "dropped":
        with pytest.raises(ValueError, match="'edges' counts from a date"):
            write_dataset(month.drop_encoding(), "d", pool=pool)
        return
    encoding = {"time": coding | {"units": "days since 1902-01-01"}} if how == "encoding" else None
    write_dataset(month, "d", encoding=encoding, pool=pool)
    assert pool.open("d/edges")[0].tolist() == ([0, 31] if encoding else [365, 396])
    assert pool.open("d/time")[0] == (15 if encoding else 380)


@pytest.mark.parametrize(("key", "text"), [("bounds", "edge"), ("formula_terms", "a: edge")])
def test_a_coordinate_that_has_lost_its_attributes_still_guards_what_they_name(pool, key, text):
    def field(name, edges, attrs):
        variables = {name: ("z", [1.0, 2.0]), "edge": ("z", edges)}
        return xr.Dataset(variables, {"z": ("z", [5, 15], attrs)})

    write_dataset(field("temp", [0, 10], {key: text}), "d", pool=pool)
    with pytest.raises(ValueError, match="'edge' differs"):
        write_dataset(field("salt", [4, 14], {}), "d", mode="a", pool=pool)
    write_dataset(field("salt", [0, 10], {}), "d", mode="a", pool=pool)
    assert pool.open("d/edge")[:].tolist() == [0, 10]


def test_a_result_that_has_lost_its_packing_is_written_back(pool):
    land = xr.Dataset(
        {"lst": ("x", [290.0, np.nan], {"valid_range": np.array([7500, 65535], "u2")})}
    )
    packing = {"lst": {"dtype": "u2", "scale_factor": 0.02, "_FillValue": 0}}
    write_dataset(land, "d", encoding=packing, pool=pool)
    write_dataset(opened(pool).fillna(280.0), "d", mode="r+", pool=pool)
    assert pool.open("d/lst")[:].tolist() == [14500, 14000]


def sea():
    values = dask.array.arange(1.0, 25, chunks=4).reshape(6, 4)
    sea = xr.Dataset(dict.fromkeys(("thetao", "so", "volcello", "uo"), (("time", "x"), values)))
    sea.thetao.attrs["cell_measures"] = sea.so.attrs["cell_measures"] = "volume: volcello"
    return sea


@pytest.mark.parametrize("how", [{"mode": "r+"}, {"region": {"time": slice(6)}}], ids=str)
def test_a_template_is_filled_by_variables_and_their_measure_is_never_gathered(
    pool, monkeypatch, how
):
    def matches(codec, values, raw, real=_labels.Codec.matches):
        sizes.append(values.size)
        return real(codec, values, raw)

    sizes = []
    monkeypatch.setattr(_labels, "_COMPARED_BYTES", 64)
    monkeypatch.setattr(_labels.Codec, "matches", matches)
    write_dataset(sea(), "d", template=True, pool=pool)
    for names in ["uo"], ["thetao", "volcello"], ["so", "volcello"]:
        write_dataset(sea()[names], "d", pool=pool, **how)
    other = sea()[["so"]].assign(volcello=sea().volcello.clip(max=23))
    with pytest.raises(ValueError, match="'volcello' differs"):
        write_dataset(other, "d", pool=pool, **how)
    xr.testing.assert_equal(opened(pool), sea())
    assert max(sizes) == 8


def on_a_mesh(name, number):
    topology = {"cf_role": "mesh_topology", "node_coordinates": "label"}
    values = ("face", [1.0], {"mesh": "mesh", "location": "face"})
    return xr.Dataset({name: values, "mesh": ((), 0, topology), "label": ("node", [number])})


def on_half_levels(name, number):
    edges = (("lev", "nv"), [[0, 1]], {"formula_terms": "b: label"})
    variables = {name: ("lev", [1.0]), "edges": edges, "label": (("lev", "nv"), [[0, number]])}
    return xr.Dataset(variables, {"lev": ("lev", [0.5], {"bounds": "edges"})})


def at_stations(name, number):
    label = (("station", "letter"), np.array([["s", str(number)]], "S1"))
    return xr.Dataset({name: ("station", [1.0])}, {"label": label})


@pytest.mark.parametrize("make", [on_a_mesh, on_half_levels, at_stations])
@pytest.mark.parametrize("name", ["salt", "temp"], ids=["another variable", "control"])
def test_a_label_with_a_dimension_of_its_own_changes_only_with_its_values(pool, make, name):
    write_dataset(make("temp", 1), "d", pool=pool)
    refusal = pytest.raises(ValueError, match="'label' differs")
    with refusal if name == "salt" else contextlib.nullcontext():
        write_dataset(make(name, 2), "d", mode="a", pool=pool)
    write_dataset(stored := make("salt", 1 if name == "salt" else 2), "d", mode="a", pool=pool)
    assert pool.open("d/label")[:].tolist() == stored.label.values.tolist()


@pytest.mark.parametrize("order", [[1, 0], [0, 1]], ids=["reversed", "control"])
@pytest.mark.parametrize("delayed", ["region", "rewrite"])
def test_a_subgroups_new_coordinate_relabels_no_delayed_values(pool, delayed, order):
    lat = [-10.0, 10.0]
    fc = xr.Dataset({"temp": (("time", "lat"), [lat, lat])}, {"lat": lat})
    write_datatree(xr.DataTree.from_dict({"/": fc[["lat"]], "fc": fc}), "d", pool=pool)
    refusal = pytest.raises(saltpan.Refused if delayed == "region" else ValueError)
    with refusal if order[0] else contextlib.nullcontext():
        if delayed == "region":
            row, region = fc.isel(time=[0]).chunk(), {"time": slice(1)}
            later = write_dataset(row, "d/fc", region=region, compute=False, pool=pool)
            write_dataset(fc.isel(lat=order), "d/fc", mode="a", pool=pool)
        else:
            whole = fc.isel(lat=order).chunk()
            later = write_dataset(whole, "d/fc", mode="a", compute=False, pool=pool)
        later.compute()
    temp = opened(pool)["fc/temp"]
    assert (temp == temp[temp.dims[1]]).all()


def ragged(name, ids, counts):
    variables = {
        "id": ("station", ids, {"cf_role": "timeseries_id"}),
        "row_size": ("station", counts, {"sample_dimension": "obs"}),
        name: ("obs", np.repeat(ids, counts)),
    }
    return xr.Dataset(variables)


@pytest.mark.parametrize("order", [1, -1], ids=["control", "reversed"])
def test_a_new_variable_keeps_the_counts(pool, order):
    write_dataset(ragged("temp", [5, 6], [2, 3]), "d", pool=pool)
    with contextlib.suppress(ValueError):
        write_dataset(ragged("salt", [5, 6][::order], [2, 3][::order]), "d", mode="a", pool=pool)
    owners = np.repeat(pool.open("d/id")[:], pool.open("d/row_size")[:])
    assert owners.tolist() == pool.open("d/temp")[:].tolist()


@pytest.mark.parametrize("order", [1, -1], ids=["control", "reversed"])
def test_a_region_keeps_the_ids(pool, order):
    ids = "station", [5, 6], {"cf_role": "timeseries_id"}
    whole = xr.Dataset({"id": ids, "temp": (("time", "station"), [[5, 6], [5, 6]])})
    write_dataset(whole, "d", pool=pool)
    last = whole.isel(time=[1], station=slice(None, None, order))
    with contextlib.suppress(ValueError):
        write_dataset(last, "d", region={"time": slice(1, 2), "station": slice(2)}, pool=pool)
    assert pool.open("d/id")[:].tolist() == pool.open("d/temp")[0].tolist()


def mom():
    days = 36500.0 + 30 * np.arange(3)
    attrs = {"units": "days since 1900-01-01", "calendar": "noleap", "bounds": "time_bnds"}
    bounds = ("time", "nv"), np.stack([days, days + 30], 1), {"units": "days"}
    variables = {"temp": ("time", [1.0, 2, 3]), "time_bnds": bounds}
    return xr.decode_cf(xr.Dataset(variables, {"time": ("time", days + 15, attrs)}))


RESULTS = {
    "control": lambda it: it,
    "rolling": lambda it: it.rolling(time=3, center=True).mean(),
    "square": lambda it: it**2,
}


@pytest.mark.parametrize("result", RESULTS)
def test_bounds_that_are_no_times_are_stored_as_they_are(pool, result):
    write_dataset(given := RESULTS[result](mom()), "d", pool=pool)
    np.testing.assert_equal(pool.open("d/time_bnds")[:], given.time_bnds.values)


@pytest.mark.parametrize("year", [1900, 2000], ids=["control", "recounted"])
def test_missing_bounds_stay_missing(pool, year):
    encoding = {"time": {"units": f"days since {year}-01-01"}}
    write_dataset(mom().shift(time=1), "d", encoding=encoding, pool=pool)
    assert np.isnan(pool.open("d/time_bnds")[0]).all()


BOUNDED = xr.Dataset(
    {"v": ("time", [7.0, 8]), "time_bnds": (("time", "nv"), [[0.0, 1], [1, 2]])},
    {"time": ("time", [0.5, 1.5], {"bounds": "time_bnds"})},
)


@pytest.mark.parametrize("dropped", [[], ["time"]], ids=["control", "no_index"])
def test_regions_fill_in_bounds(pool, dropped):
    write_dataset(xr.zeros_like(BOUNDED.assign(v=BOUNDED.v.chunk())), "d", template=True, pool=pool)
    for step in range(2):
        region = {"time": slice(step, step + 1)}
        write_dataset(BOUNDED.isel(region).drop_vars(dropped), "d", region=region, pool=pool)
    assert pool.open("d/time_bnds")[:].tolist() == [[0, 1], [1, 2]]


WHOLE = xr.Dataset({"v": (("t", "x"), np.ones((4, 4)))}, {"lon": ("x", [10.0, 20, 30, 40])})


@pytest.mark.open_bug("LBL6", raises=ValueError, cases=["zeros"])
@pytest.mark.parametrize(
    "encoding",
    [{}, {"dtype": "i2", "_FillValue": -1}, {"_FillValue": 0}],
    ids=["nan", "mark", "zeros"],
)
@pytest.mark.parametrize("has_run", [False, True], ids=["control", "after_a_run"])
def test_a_restored_template_takes_tiles(pool, has_run, encoding):
    region = {"t": slice(2), "x": slice(2)}
    template = WHOLE.chunk().assign_coords(lon=("x", np.zeros(4)))
    write_dataset(template, "d", template=True, encoding={"v": encoding}, pool=pool)
    pool.create_snapshot("blank", "d")
    if has_run:
        write_dataset(WHOLE.isel(region), "d", region=region, pool=pool)
    restore_snapshot(pool, "blank")
    write_dataset(WHOLE.isel(region), "d", region=region, pool=pool)
    assert pool.open("d/lon")[:2].tolist() == [10, 20]

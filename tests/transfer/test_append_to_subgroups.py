"""An import's append compares the coordinates that a subgroup inherits (PYX1)."""

import pytest
import xarray as xr

from saltpan.xarray import write_dataset, write_datatree


def step(name, day, lat):
    """Each value equals its latitude."""
    time = ("time", [day], {"units": "days since 2000-01-01"})
    return xr.Dataset({name: (("time", "lat"), [lat])}, {"time": time, "lat": lat})


@pytest.mark.parametrize("is_inherited", [False, True], ids=["control", "inherited"])
@pytest.mark.parametrize(("name", "day"), [("salt", 0.0), ("temp", 1.0)], ids=["variable", "step"])
def test_an_import_keeps_a_subgroups_labels(stand_ins, pool, tmp_path, name, day, is_inherited):
    first = step("temp", 0.0, [-10.0, 10.0])
    if is_inherited:
        write_datatree(xr.DataTree.from_dict({"/": first[["lat"]], "fc": first}), "sea", pool=pool)
    else:
        write_dataset(first, "sea/fc", pool=pool)
    step(name, day, [10.0, -10.0]).to_netcdf(file := tmp_path / "more.nc")
    stand_ins.command("import", file, "sea/fc", "--along", "time", "--append", check=False)
    temp = xr.open_dataset("sea", engine="saltpan", pool=pool)["fc/temp"][0]
    assert temp.values.tolist() == temp[temp.dims[0]].values.tolist()


@pytest.mark.parametrize("lat", [[-10.0, 10.0], [10.0, -10.0]], ids=["control", "reversed"])
@pytest.mark.parametrize("group", [None, "fc"])
def test_only_the_same_labels_are_accepted(stand_ins, pool, tmp_path, group, lat):
    first = step("temp", 0.0, [-10.0, 10.0])
    write_datatree(xr.DataTree.from_dict({"/": first[["lat"]], "fc": first}), "sea", pool=pool)
    step("temp", 1.0, lat).to_netcdf(file := tmp_path / "more.nc", group=group)
    words = "import", file, "sea" if group else "sea/fc", "--along", "time", "--append"
    done = stand_ins.command(*words, check=lat[0] < 0)
    assert ("lat' has other values" in done.stderr) == (lat[0] > 0)
    assert pool.open("sea/fc/temp")[:].tolist() == [[-10, 10]] * (1 + (lat[0] < 0))
    assert "sea/fc/lat" not in pool

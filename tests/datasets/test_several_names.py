"""Calls that take several datasets, or several patterns of files."""

import dask
import pytest
import xarray as xr

import saltpan
from saltpan.xarray import write_dataset

WHOLE = xr.Dataset({"v": ("time", [1.0, 2.0])}, {"time": [1, 2]})


@pytest.mark.parametrize("parallel", [True, False], ids=["parallel", "control"])
def test_several_datasets_are_opened_by_tasks(pool, parallel):
    for step, name in enumerate("ab"):
        write_dataset(WHOLE.isel(time=[step]), name, pool=pool)
    with dask.config.set(scheduler="threads"):
        both = xr.open_mfdataset(["a", "b"], engine="saltpan", pool=pool, parallel=parallel)
    xr.testing.assert_identical(both.load(), WHOLE)


@pytest.mark.open_bug("DSF5", raises=saltpan.NotFound)
def test_several_datasets_are_opened_by_other_processes(pool):
    write_dataset(WHOLE, "a", pool=pool)
    with dask.config.set(scheduler="processes", num_workers=1):
        opened = xr.open_mfdataset(["a"], engine="saltpan", pool=pool, parallel=True)
    xr.testing.assert_identical(opened.load(), WHOLE)


@pytest.mark.parametrize("part", ["*", "a"], ids=["patterns", "control"])
def test_an_import_whose_name_is_forgotten_is_refused(stand_ins, tmp_path, monkeypatch, part):
    monkeypatch.chdir(tmp_path)
    for step in range(2):
        WHOLE.isel(time=[step]).to_netcdf(f"run{step}_a.nc")
    sources = [f"run{step}_{part}.nc" for step in range(2)]
    assert stand_ins.command("import", *sources, "--along", "time", check=False).returncode

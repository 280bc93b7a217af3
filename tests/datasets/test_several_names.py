"""Calls that take several datasets, or several patterns of files."""

from functools import partial

import dask
import distributed
import pytest
import xarray as xr

import saltpan
from saltpan.transfer import import_files
from saltpan.xarray import write_dataset
from transfer.archives import save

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


def test_the_whole_pool_is_opened_as_a_tree(pool):
    """ARR6."""
    write_dataset(WHOLE, "a", pool=pool)
    assert "/a" in xr.open_datatree("/", engine="saltpan", pool=pool).groups


@pytest.mark.parametrize("is_repeated", [True, False], ids=["repeated", "control"])
def test_a_task_of_an_import_can_be_run_again(pool, tmp_path, is_repeated):
    """ARR8."""

    def run_and_fail_once(function, *arguments):
        result, mark = function(*arguments), tmp_path / distributed.get_worker().get_current_task()
        if is_repeated and not mark.exists():
            mark.touch()
            raise OSError("the first run fails")
        return result

    files = save(tmp_path, *(WHOLE.isel(time=[step]) for step in range(2)))
    with distributed.Client(processes=False, n_workers=1, dashboard_address=":0") as client:
        executor = client.get_executor(retries=1, pure=False)
        executor.map = lambda run, *lists, map=executor.map: map(
            partial(run_and_fail_once, run), *lists
        )
        import_files(pool, files, "run", along="time", executor=executor)
    assert pool.open("run/v")[:].tolist() == [1, 2]

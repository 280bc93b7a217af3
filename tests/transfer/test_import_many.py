"""`saltpan import FILE... NAME --along DIM [--append]`."""

import os
import subprocess

import distributed
import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

from saltpan.pool import STAGING_PREFIX
from saltpan.transfer import _joining, import_files
from standins import COMMAND, MIB, noise


def days(start, stop):
    time = np.datetime64("2001-01-01", "ns") + np.arange(start, stop + 1) * np.timedelta64(1, "D")
    temp = np.arange(start * 6, stop * 6).reshape(-1, 2, 3) / 4
    temp[:, 0, 0] = np.nan
    dataset = xr.Dataset(
        {
            "temp": (("time", "y", "x"), temp, {"units": "K"}),
            "time_bnds": (("time", "end"), np.column_stack([time[:-1], time[1:]])),
            "depth": ("x", [10.0, 20, 30]),
        },
        {"time": ("time", time[:-1], {"bounds": "time_bnds"}), "x": [1, 2, 3]},
        {"title": "days"},
    )
    dataset.time.encoding["units"] = (
        f"days since {time[0]}" if start % 2 else "hours since 2000-01-01"
    )
    return dataset


def save(folder, *datasets, name="part"):
    paths = [folder / f"{name}-{number:03}.nc" for number in range(len(datasets))]
    for dataset, path in zip(datasets, paths, strict=True):
        dataset.to_netcdf(path)
    return paths


def loaded(pool):
    return xr.load_dataset("ocean", engine="saltpan", pool=pool)


@pytest.mark.parametrize("order", [("time", ...), (..., "time")], ids=["first", "last"])
def test_files_that_differ_in_length_units_and_packing_are_joined(stand_ins, pool, tmp_path, order):
    parts = [days(*span).transpose(*order) for span in [(0, 3), (3, 4), (4, 9), (9, 11)]]
    parts[0].temp.encoding = {"dtype": "i2", "scale_factor": 0.25, "_FillValue": -1}
    parts[1].temp.encoding = {
        "dtype": "i1",
        "scale_factor": 0.25,
        "add_offset": 5.0,
        "_FillValue": 99,
    }
    parts[3].temp.encoding = {"dtype": "f4", "_FillValue": 1e20}
    paths = save(tmp_path, *parts)
    stand_ins.command("import", tmp_path / "part-00[0-2].nc", "ocean", "--along", "time")
    xr.testing.assert_identical(loaded(pool), days(0, 9).transpose(*order))
    (tmp_path / "list").write_text(f"{paths[3]}\n")
    stand_ins.command("import", f"@{tmp_path}/list", "ocean", "--along=time", "--append")
    xr.testing.assert_identical(loaded(pool), days(0, 11).transpose(*order))
    assert pool.list(STAGING_PREFIX) == []


def _celsius(dataset):
    return dataset.assign(temp=dataset.temp.assign_attrs(units="degC"))


@pytest.mark.parametrize("append", [False, True])
@pytest.mark.parametrize(
    ("spoil", "saying"),
    [
        (lambda _: days(1, 3), "repeats time 2001-01-02"),
        (lambda good: good.assign_coords(x=[3, 2, 1]), "'x' has other values"),
        (lambda good: good.isel(y=[0]), "has dimensions"),
        (lambda good: good.drop_vars("temp"), "in only one"),
        (_celsius, "degC"),
        (None, "cannot open"),
    ],
)
def test_a_bad_file_is_named_and_nothing_is_published(pool, tmp_path, spoil, saying, append):
    paths = save(tmp_path, days(0, 2), days(2, 4), (spoil or xr.Dataset.copy)(days(4, 6)))
    if spoil is None:
        paths[2].write_bytes(paths[2].read_bytes()[:-100])
    if append:
        import_files(pool, [paths.pop(0)], "ocean", along="time")
    with pytest.raises((OSError, ValueError), match=f"(?=.*part-002.nc).*{saying}"):
        import_files(pool, paths, "ocean", along="time", append=append)
    if append:
        xr.testing.assert_identical(loaded(pool), days(0, 2))
    assert bool(pool.list()) == append
    assert pool.list(STAGING_PREFIX) == []


def test_an_import_that_was_killed_resumes_and_others_can_help(
    stand_ins, pool, tmp_path, monkeypatch
):
    paths = save(tmp_path, *(days(day, day + 1) for day in range(100)))
    dies_in_its_second_task = """
        from saltpan.transfer import _joining, import_files
        copy = _joining.Join._copy
        _joining.Join._copy = lambda *args: os.kill(os.getpid(), 9) if args[2] else copy(*args)
        import_files(pool, sys.argv[1:], "ocean", along="time")
    """
    assert stand_ins.start(1, dies_in_its_second_task, *paths).wait() == -9
    assert pool.list() == []
    stand_ins.command("import", paths[0], "unrelated")

    copied, copy = [], _joining.Join._copy

    def copy_while_a_helper_does_the_rest(join, claim, start):
        copied.append(start)
        helper = [COMMAND, "import", *paths, "ocean", "--along=time"]
        subprocess.run(helper, env=stand_ins.env | {"SLURM_PROCID": "1"}, check=True)
        copy(join, claim, start)

    monkeypatch.setattr(_joining.Join, "_copy", copy_while_a_helper_does_the_rest)
    import_files(pool, paths, "ocean", along="time")
    assert copied == [32]
    xr.testing.assert_identical(loaded(pool), days(0, 100))
    assert pool.list(STAGING_PREFIX) == []


def test_the_command_and_dask_spread_the_files_over_processes(stand_ins, pool, tmp_path):
    paths = save(tmp_path, *(days(day, day + 1) for day in range(80)))
    stand_ins.command("import", *paths[:40], "ocean", "--along=time")
    cluster = {"n_workers": 2, "threads_per_worker": 1, "dashboard_address": None}
    with distributed.Client(**cluster) as client:
        executor = client.get_executor()
        import_files(pool, paths[40:], "ocean", along="time", append=True, executor=executor)
    xr.testing.assert_identical(loaded(pool), days(0, 80))


def test_several_processes_import_within_a_stand_ins_memory(start_pool, tmp_path):
    stand_ins, field = start_pool(3), noise(0, 64 * 4 * MIB).reshape(64, 4, MIB)
    paths = save(tmp_path, *(xr.Dataset({"v": (("t", "y", "x"), [step])}) for step in field))
    stand_ins.command(
        "exec", "--node", 0, "--", COMMAND, "import", *paths, "d", "--along=t", "--by=order"
    )
    assert stand_ins.total("oom_kills") == 0
    assert np.array_equal(stand_ins.connect(1).open("d/v")[:], field)


def test_a_join_along_an_inner_axis_takes_tiles_that_are_not_whole_rows(pool, tmp_path):
    field = noise(1, 3 * 5 * 3 * MIB).reshape(3, 5, -1)
    parts = [xr.Dataset({"v": (("z", "t", "x"), part)}) for part in np.split(field, [2], axis=1)]
    for part in parts:
        part.v.encoding["chunksizes"] = (3, 1, MIB)
    import_files(pool, save(tmp_path, *parts), "d", along="t", by="order")
    assert np.array_equal(pool.open("d/v")[:], field)


def test_appended_bounds_get_their_own_stored_units_not_those_of_the_times(pool, tmp_path):
    first, second = days(0, 2), days(2, 4)
    first.time_bnds.encoding["units"] = second.time.encoding["units"] = "days since 2000-06-01"
    for number, path in enumerate(save(tmp_path, first, second)):
        import_files(pool, [path], "ocean", along="time", append=bool(number))
    xr.testing.assert_identical(loaded(pool), days(0, 4))


@pytest.mark.parametrize("suffix", ["nc", "zarr"])
def test_an_export_that_is_split_can_be_joined_again(stand_ins, pool, tmp_path, suffix):
    import_files(pool, save(tmp_path, days(0, 21)), "whole", along="time")
    stand_ins.command("export", "whole", tmp_path / f"out.{suffix}", "--split", "time=2")
    xr.testing.assert_identical(xr.load_dataset(tmp_path / f"out-10.{suffix}"), days(20, 21))
    stand_ins.command("import", tmp_path / "out-*", "ocean", "--along", "time")
    xr.testing.assert_identical(loaded(pool), days(0, 21))


def interrupt_before_publishing(pool, paths, monkeypatch):
    def interrupt(*_, **__):
        raise KeyboardInterrupt

    with monkeypatch.context() as patch:
        patch.setattr(_joining.Stage, "publish_new", interrupt)
        with pytest.raises(KeyboardInterrupt):
            import_files(pool, paths, "ocean", along="time")


@pytest.mark.parametrize("kind", ["zarr", "linked", "nc"])
def test_an_import_starts_anew_if_its_sources_were_edited_in_place(
    pool, tmp_path, monkeypatch, kind
):
    paths = [tmp_path / f"{day}.{kind}" for day in range(2)]
    for day, path in enumerate(paths):
        part = xr.Dataset({"v": (("time", "x"), [[day]])}, {"time": [day]})
        part.to_netcdf(path) if kind == "nc" else part.to_zarr(path, consolidated=False)
        if kind == "linked":
            (path / "v").symlink_to((path / "v").rename(tmp_path / f"v{day}"))
    interrupt_before_publishing(pool, paths, monkeypatch)
    was = paths[0].stat()
    if kind == "nc":
        with netCDF4.Dataset(paths[0], "r+") as file:
            file["v"][:] = 5
    else:
        zarr.open_group(paths[0], mode="r+")["v"][:] = 5
    os.utime(paths[0], ns=(was.st_atime_ns, was.st_mtime_ns))  # As `cp -p` may leave it.
    import_files(pool, paths, "ocean", along="time")
    assert pool.open("ocean/v")[:].tolist() == [[5], [1]]


def test_an_import_that_is_run_again_follows_the_new_umask(pool, tmp_path, monkeypatch):
    paths, umask = save(tmp_path, days(0, 1)), os.umask(0o022)
    try:
        interrupt_before_publishing(pool, paths, monkeypatch)
        os.umask(0o077)
        names = import_files(pool, paths, "ocean", along="time")
    finally:
        os.umask(umask)
    assert {pool.open(name).mode for name in names} == {0o600}

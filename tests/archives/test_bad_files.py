"""Work that goes on when some of a dataset's files have grown, changed or gone."""

import os
import sys

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

import saltpan
from archives.sources import DIMS, assert_in_place, field, write_netcdf, write_steps
from saltpan.housekeeping import back_up
from saltpan.transfer import archive, import_files, stage

APPEND = {"along": "time", "append": True, "in_place": True}
pytestmark = pytest.mark.filterwarnings("ignore:.*repeated step", "ignore:Consolidated metadata")


@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
def test_arc2_the_stale_index_of_a_grown_file_is_not_kept(pool, folder, name):
    values, path = field(shape=(9, 37, 53)), folder / name
    run = xr.Dataset({"temp": (DIMS, values)}, {"time": np.arange(9)})
    if name == "a.nc":
        import_files(pool, [write_netcdf(path, values[:6])], "d", in_place=True)
        with netCDF4.Dataset(path, "a") as file:
            file["temp"][6:], file["time"][6:] = values[6:], [6, 7, 8]
    else:
        run.isel(time=slice(6)).to_zarr(path, encoding={"temp": {"chunks": (4, 37, 53)}})
        import_files(pool, [path], "d", in_place=True)
        run.isel(time=slice(6, 9)).to_zarr(path, append_dim="time")
    with pytest.raises(ValueError, match=f"{name}.*`--overlap last`"):
        import_files(pool, [path], "d", overlap="first", **APPEND)
    assert len(pool.open("d/temp")) == 6
    import_files(pool, [path], "d", overlap="last", **APPEND)
    assert_in_place(pool.open("d/temp"), values)


def test_arc2_steps_of_unchanged_files_are_kept_with_a_warning(pool, folder):
    values = field()
    paths = [write_netcdf(folder / "a.nc", values[:4])]
    import_files(pool, paths, "d", in_place=True)
    paths.append(write_netcdf(folder / "b.nc", np.concatenate([-values[3:4], values[4:]]), 3))
    with pytest.warns(UserWarning, match="rest on files.*`--overlap last`"):
        import_files(pool, paths, "d", overlap="first", **APPEND)
    assert_in_place(pool.open("d/temp"), values)


@pytest.mark.parametrize("step", [(5, 7), (300, 400)])
def test_arc5_stage_names_every_bad_file_and_keeps_the_others(stand_ins, pool, folder, step):
    paths = write_steps(folder, values := field(shape=(18, *step)), 3, complevel=1)
    import_files(pool, paths, "d", along="time", in_place=True)
    paths[0].unlink()
    os.utime(paths[2])
    paths[5].unlink()
    half = f"{values.nbytes // 2:,}"
    for keep in (False, True):
        with pytest.raises(saltpan.RangeLost, match=f"{half} bytes of 'd', but {half} ") as raised:
            stage(pool, "d", keep=keep)
        assert [it.name in str(raised.value) for it in paths] == [1, 0, 1, 0, 0, 1]
    array = pool.open("d/temp")
    assert array.external_bytes == values.nbytes // 2
    for good in (1, 3, 4):
        paths[good].unlink()
        steps = slice(3 * good, 3 * good + 3)
        np.testing.assert_array_equal(array[steps], values[steps])
    with pytest.raises(saltpan.RangeLost):
        array[0]


def test_arc5_the_tiles_beside_a_lost_one_are_kept(pool, folder):
    values = field(shape=(2, 4, 9))
    run = xr.Dataset({"temp": (DIMS, values)}, {"x": np.arange(9)})
    for at in (0, 3, 6):
        run.isel(x=slice(at, at + 3)).to_netcdf(folder / f"{at}.nc")
    import_files(pool, sorted(folder.iterdir()), "d", along="x", in_place=True)
    (folder / "0.nc").unlink()
    with pytest.raises(saltpan.RangeLost, match=r"0\.nc"):
        stage(pool, "d", keep=True)
    array = pool.open("d/temp")
    assert array.external_bytes == values.nbytes // 3
    array[:, :, :3] = values[:, :, :3] = 0
    np.testing.assert_array_equal(array[:], values)


def test_the_mount_gives_the_steps_of_files_that_have_not_changed(
    stand_ins, pool, folder, tmp_path
):
    paths = write_steps(folder, values := field(shape=(12, 700, 900)), 3, complevel=1)
    import_files(pool, paths, "d", along="time", in_place=True)
    os.utime(paths[2])
    code = "import sys, xarray; print(xarray.open_dataset(sys.argv[1]).temp[0].values.sum())"
    mount = tmp_path / "mnt"
    said = stand_ins.command(
        "mount", mount, "--", sys.executable, "-c", code, mount / "d.nc", check=False
    )
    assert (said.returncode, said.stdout.strip()) == (0, str(values[0].sum())), said.stderr


@pytest.mark.parametrize("engine", ["netcdf4", "scipy"])
def test_arc3_to_open_the_mounts_file_needs_no_source(stand_ins, pool, folder, tmp_path, engine):
    paths = write_steps(folder, values := field(), 2)
    import_files(pool, paths, "d", along="time", in_place=True)
    (after := pool.create("d/z", 3, "i2")).dims = ["z"]
    after[:] = [7, 8, 9]
    mount = tmp_path / "mnt"

    def printed(expression):
        code = f"import sys, xarray; d = xarray.open_dataset(sys.argv[1], engine={engine!r}); "
        command = (sys.executable, "-c", f"{code}print({expression})", mount / "d.nc")
        return stand_ins.command("mount", mount, "--", *command).stdout.strip()

    (away := folder / "away").mkdir()
    import_files(pool, write_steps(away, field(1, (6, 700, 900)), 6), "e", in_place=True)
    (away / "0000.nc").unlink()
    pool.move("e/temp", "d/gone")
    assert printed("d.z.values, d.time.dt.day.values") == "[7 8 9] [1 2 3 4 5 6]"
    assert printed("d.temp.values.tolist()") == str(values.tolist())


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
@pytest.mark.parametrize("seed", range(6))
def test_tir11_a_bad_chunk_fails_exactly_its_own_elements(pool, folder, tmp_path, seed):
    draw, values = np.random.default_rng(seed), field(seed, (4, 24, 64))
    chunks = [int(draw.choice(it)) for it in ([1, 4], [8, 24], [16, 32])]
    zarr.create_array(folder / "v.zarr", data=values, chunks=chunks)
    import_files(pool, [folder / "v.zarr"], "d", in_place=True)
    numbers = [draw.integers(n // it) for n, it in zip(values.shape, chunks, strict=True)]
    (folder / "v.zarr/c" / "/".join(map(str, numbers))).unlink()
    box = tuple(slice(n * it, (n + 1) * it) for n, it in zip(numbers, chunks, strict=True))
    (is_bad := np.zeros(values.shape, bool))[box] = True
    array = pool.open("d/v")
    for _ in range(40):
        edges = [sorted(draw.choice(n + 1, 2, replace=False)) for n in values.shape]
        index = tuple(slice(a, b, int(draw.choice([1, 1, 2, 33]))) for a, b in edges)
        if is_bad[index].any():
            with pytest.raises(saltpan.RangeLost, match="is gone"):
                array[index]
        else:
            np.testing.assert_array_equal(array[index], values[index])
    array[box] = values[box]
    np.testing.assert_array_equal(array[:], values)
    with array.read() as view:
        np.testing.assert_array_equal(view, values)
    back_up(pool, "d", tmp_path / "backup")
    stage(pool, "d")
    archive(pool, "d", to="files")
    np.testing.assert_array_equal(array[:], values)

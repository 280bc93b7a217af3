"""A join keeps what positions, bounds and valid ranges mean, or is refused."""

from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan.transfer import import_files

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
HOURS = {"units": "hours since 2020-01-01"}


def saved(folder: Path, *datasets: xr.Dataset) -> list[Path]:
    paths = [folder / f"{number}.nc" for number in range(len(datasets))]
    for dataset, path in zip(datasets, paths, strict=True):
        dataset.to_netcdf(path)
    return paths


def drifter(number: int, first_hour: int, rows: int = 4) -> xr.Dataset:
    return xr.Dataset(
        {
            "row_size": ("traj", [rows], {"sample_dimension": "obs"}),
            "sst": ("obs", np.full(4, 10.0 * number)),
        },
        {"traj": [number], "time": ("obs", first_hour + np.arange(4) * 6.0, HOURS)},
    )


@pytest.mark.parametrize(
    ("drifters", "along"),
    [
        ([drifter(1, 0), drifter(2, 3)], ["obs", "traj"]),
        ([drifter(1, 24), drifter(2, 0)], ["obs", "traj"]),
        ([drifter(1, 0, rows=3), drifter(2, 24)], ["obs", "traj"]),
        ([drifter(1, 0), drifter(1, 24)], ["obs"]),
    ],
    ids=["interleaved", "crossed", "padded", "one drifter"],
)
def test_rows_of_a_ragged_array_are_not_shuffled(
    pool: saltpan.Pool, tmp_path: Path, drifters: list[xr.Dataset], along: list[str]
) -> None:
    with pytest.raises(ValueError, match="'row_size' refers to elements of obs"):
        import_files(pool, saved(tmp_path, *drifters), "all", along=along, by={"obs": "time"})


def test_ragged_files_that_follow_each_other_are_joined(pool: saltpan.Pool, tmp_path: Path) -> None:
    files = saved(tmp_path, drifter(2, 24), drifter(1, 0))
    import_files(pool, files, "all", along=["obs", "traj"], by={"obs": "time"})
    assert pool.open("all/row_size")[:].tolist() == [4, 4]
    assert pool.open("all/traj")[:].tolist() == [1, 2]
    assert pool.open("all/sst")[:].tolist() == [10] * 4 + [20] * 4


def test_indexes_of_stations_keep_their_stations(pool: saltpan.Pool, tmp_path: Path) -> None:
    def reports(day: int, stations: list[int], reporting: list[int]) -> xr.Dataset:
        which = ("obs", [*map(stations.index, reporting)], {"instance_dimension": "station"})
        time = ("obs", [24.0 * day, 24.0 * day + 6], HOURS)
        coords = {"station": stations, "time": time}
        return xr.Dataset({"which": which, "level": ("obs", reporting)}, coords)

    how, first = {"along": ["obs", "station"], "by": {"obs": "time"}}, reports(0, [1, 2], [2, 1])
    with pytest.raises(ValueError, match="'which' refers to elements of station"):
        import_files(pool, saved(tmp_path, first, reports(1, [3, 4], [3, 4])), "all", **how)
    import_files(pool, saved(tmp_path, first, reports(1, [1, 2, 3, 4], [3, 4])), "all", **how)
    assert pool.open("all/station")[:][pool.open("all/which")[:]].tolist() == [2, 1, 3, 4]


def _gathered(shift: int) -> xr.Dataset:
    coords = {"y": [shift, shift + 1], "x": [0, 1], "wet": ("wet", [0, 3], {"compress": "y x"})}
    return xr.Dataset({"v": ("wet", [1.0, 2.0])}, coords)


def _mesh(shift: int) -> xr.Dataset:
    names = {"cf_role": "mesh_topology", "node_coordinates": "y", "edge_node_connectivity": "wet"}
    variables = {"mesh": ((), 0, names), "wet": (("edge", "two"), [[0, 1]]), "v": ("y", [1.0, 2.0])}
    return xr.Dataset(variables, {"y": [shift, shift + 1]})


@pytest.mark.parametrize("make", [_gathered, _mesh])
def test_gathered_points_and_meshes_are_joined_only_along_other_dimensions(
    pool: saltpan.Pool, tmp_path: Path, make
) -> None:
    with pytest.raises(ValueError, match="'wet' refers to elements of y"):
        import_files(pool, saved(tmp_path, make(0), make(2)), "all", along="y")
    steps = [make(0).assign(v=make(0).v.expand_dims(time=[step])) for step in (0, 1)]
    import_files(pool, saved(tmp_path, *steps), "all", along="time")
    assert pool.open("all/v")[:].tolist() == [[1, 2]] * 2


@pytest.mark.parametrize("dtype", ["i2", "f4"])
def test_a_range_in_unpacked_units_is_not_unpacked_again(
    pool: saltpan.Pool, tmp_path: Path, dtype: str
) -> None:
    paths = [tmp_path / f"air{day}.nc" for day in (0, 1)]
    for path, offset in zip(paths, (477.65, 512.81), strict=True):
        with netCDF4.Dataset(path, "w") as file:
            file.createDimension("time")
            air = file.createVariable("air", "i2", "time")
            air.scale_factor, air.add_offset = np.float32(0.01), np.float32(offset)
            air[:] = [250, 280]
            air.setncattr("valid_range", np.array([150, 350], dtype))
    with pytest.raises((OSError, ValueError), match="`--attr air:valid_range=`"):
        import_files(pool, paths, "air", along="time", by="order")
    import_files(pool, paths, "air", along="time", by="order", attrs={"air": {"valid_range": None}})
    assert pool.open("air/air")[:] == pytest.approx([250, 280] * 2, abs=0.01)


def test_bounds_that_no_attribute_names_are_not_left_at_their_files_origin(
    pool: saltpan.Pool, tmp_path: Path
) -> None:
    def january(year: int) -> xr.Dataset:
        time = ("time", [15.5], {"units": f"days since {year}-01-01"})
        bounds = (("time", "nv"), [[0.0, 31.0]], {"units": "days"})
        return xr.Dataset({"time_bnds": bounds, "dt": ("time", [31.0], bounds[2])}, {"time": time})

    paths = saved(tmp_path, january(2001), january(2002))
    with pytest.raises(ValueError, match="`--attr time:bounds=time_bnds`"):
        import_files(pool, paths, "run", along="time")
    import_files(pool, paths, "run", along="time", attrs={"time": {"bounds": "time_bnds"}})
    assert pool.open("run/time_bnds")[:].tolist() == [[0, 31], [365, 396]]
    assert pool.open("run/dt")[:].tolist() == [31, 31]

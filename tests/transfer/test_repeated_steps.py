"""An append stores a step twice only if that is asked for."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan.housekeeping import back_up, restore_backup
from saltpan.pool import STAGING_PREFIX
from saltpan.transfer import import_files

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
BY_NAME = pytest.mark.parametrize(
    "how", [{"from_name": {"time": r"out_(\d+)\.nc"}}, {}], ids=["from-name", "control"]
)


def day(folder: Path, number: int, *values: float, has_times: bool = True) -> Path:
    values = values or (number,)
    data = xr.Dataset({"sst": (("time", "x"), np.repeat([values], 4, 0).T.astype("f4"))})
    if has_times:
        times = number + np.arange(len(values))
        data.coords["time"] = ("time", times, {"units": "days since 2030-01-01"})
    data.to_netcdf(path := folder / f"out_{number}.nc")
    return path


def stored(pool: saltpan.Pool, name: str = "run") -> list[float]:
    return pool.open(f"{name}/sst")[..., 0].ravel().tolist()


@BY_NAME
def test_dated_steps_come_once_whatever_orders_the_files(
    pool: saltpan.Pool, tmp_path: Path, how: dict[str, Any]
) -> None:
    files = [day(tmp_path, number) for number in (1, 2, 3, 10)]
    import_files(pool, files[:2], "run", along="time", **how)
    how = how | {"along": "time", "append": True}
    import_files(pool, files[2:3], "run", **how)
    with pytest.raises(ValueError, match="repeats time 2030-01-04"):
        import_files(pool, files[2:3], "run", **how)
    import_files(pool, files, "run", overlap="first", **how)
    assert stored(pool) == [1, 2, 3, 10]
    import_files(pool, [day(tmp_path, 3, 33)], "run", overlap="last", **how)
    assert stored(pool) == [1, 2, 33, 10]


def test_names_say_which_of_two_overlapping_files_is_the_later(
    pool: saltpan.Pool, tmp_path: Path
) -> None:
    files = [day(tmp_path, 10, 3, 4), day(tmp_path, 9, 1, 2)]
    import_files(pool, files, "run", along="time", from_name={"time": r"out_(\d+)"}, overlap="last")
    assert stored(pool) == [1, 3, 4]


@pytest.mark.parametrize("dim", ["time", "member"])
def test_overlap_is_refused_where_no_label_shows_one(
    pool: saltpan.Pool, tmp_path: Path, dim: str
) -> None:
    files = [day(tmp_path, number, has_times=False) for number in (1, 2, 3)]
    import_files(pool, files[:2], "run", along=dim)
    with pytest.raises(ValueError, match="`--overlap` needs to know which steps"):
        import_files(pool, files, "run", along=dim, append=True, overlap="first")
    with pytest.raises(ValueError, match=r"out_1.nc already, from step 0 on"):
        import_files(pool, files, "run", along=dim, append=True)
    import_files(pool, files[2:], "run", along=dim, append=True)
    assert stored(pool) == [1, 2, 3]


@pytest.mark.parametrize("since", ["no records", "touched", "moved", "restored"])
def test_a_repeat_is_known_by_its_values(pool: saltpan.Pool, tmp_path: Path, since: str) -> None:
    """An upgrade deletes the records of appends, as the end of their day does."""
    files, name = [day(tmp_path, n, n, n + 0.5, has_times=False) for n in (1, 2, 3)], "run"
    for number, file in enumerate(files):
        import_files(pool, [file], name, along="time", append=number > 0)
    if since == "no records":
        for record in pool.list(STAGING_PREFIX):
            pool.delete(record)
    elif since == "touched":
        files[1].touch()
    elif since == "moved":
        pool.rename({"run": (name := "moved")})
    else:
        back_up(pool, "run", tmp_path / "saved")
        restore_backup(pool, tmp_path / "saved", to="copy")
        (name,) = {each.rpartition("/")[0] for each in pool.list("copy")}
    with pytest.raises(ValueError, match=r"already, from step 2 on.*`--start 6`"):
        import_files(pool, files[1:2], name, along="time", append=True)
    import_files(pool, files[1:2], name, along="time", append=True, start=6)
    assert stored(pool, name) == [1, 1.5, 2, 2.5, 3, 3.5, 2, 2.5]


@pytest.mark.parametrize("dims", [("time", "x"), ("x", "time")])
def test_only_steps_that_are_stored_are_taken_for_a_repeat(
    pool: saltpan.Pool, tmp_path: Path, dims: tuple[str, str]
) -> None:
    random, model, refusals = np.random.default_rng(0), np.empty((0, 2)), 0
    for number in range(25):
        steps = random.choice([0, np.nan], (random.integers(1, 4), 2))
        given = xr.Dataset({"v": (("time", "x"), steps)}).transpose(*dims)
        given.to_netcdf(path := tmp_path / f"{number}.nc")
        windows = (model[at : at + len(steps)] for at in range(len(model)))
        if any(np.array_equal(each, steps[: len(each)], equal_nan=True) for each in windows):
            with pytest.raises(ValueError, match="already"):
                import_files(pool, [path], "run", along="time", append=True)
            refusals += 1
        else:
            import_files(pool, [path], "run", along="time", append=number > 0)
            model = np.concatenate([model, steps])
    assert 5 < refusals < 22
    found = np.moveaxis(pool.open("run/v")[:], dims.index("time"), 0)
    assert np.array_equal(found, model, equal_nan=True)

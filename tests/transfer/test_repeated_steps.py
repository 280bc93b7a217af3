"""An append stores a step twice only if that is asked for."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan.housekeeping import back_up, restore_backup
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
    how = {"along": dim, "by": "order"}
    import_files(pool, files[:2], "run", **how)
    with pytest.raises(ValueError, match="`--overlap` needs to know which steps"):
        import_files(pool, files, "run", append=True, overlap="first", **how)
    with pytest.raises(ValueError, match="`--start 2`"):
        import_files(pool, files, "run", append=True, **how)
    import_files(pool, files[2:], "run", append=True, start=2, **how)
    assert stored(pool) == [1, 2, 3]


@pytest.mark.parametrize("since", ["touched", "moved", "restored"])
def test_an_append_by_order_is_made_only_where_it_says_it_starts(
    pool: saltpan.Pool, tmp_path: Path, since: str
) -> None:
    files, name = [day(tmp_path, n, n, n + 0.5, has_times=False) for n in (1, 2, 3)], "run"
    import_files(pool, files[:1], name, along="time", by="order")
    how: dict[str, Any] = {"along": "time", "by": "order", "append": True}
    for start, file in zip((2, 4), files[1:], strict=True):
        import_files(pool, [file], name, start=start, **how)
    if since == "touched":
        files[1].touch()
    elif since == "moved":
        pool.rename({"run": (name := "moved")})
    else:
        back_up(pool, "run", tmp_path / "saved")
        restore_backup(pool, tmp_path / "saved", to="copy")
        (name,) = {each.rpartition("/")[0] for each in pool.list("copy")}
    for start, refusal in {None: "`--start 6`", 2: "cannot start at step 2"}.items():
        with pytest.raises(ValueError, match=refusal):
            import_files(pool, files[1:2], name, start=start, **how)
    import_files(pool, files[1:2], name, start=6, **how)
    assert stored(pool, name) == [1, 1.5, 2, 2.5, 3, 3.5, 2, 2.5]

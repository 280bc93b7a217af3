"""`saltpan diff`."""

from collections.abc import Callable
from pathlib import Path

import netCDF4
import numpy as np
import pytest

import saltpan
from saltpan.housekeeping import diff
from saltpan.transfer import import_dataset
from standins import StandIns


def make(pool: saltpan.Pool, name: str, attrs: dict[str, object] | None = None) -> None:
    pool.create_group(name).attrs = attrs or {"title": "run", "scale": np.nan}
    temp = pool.create(f"{name}/temp", (3, 1024, 1024), "f4", fill_value=np.nan)
    temp[0] = 0
    pool.create(f"{name}/sub/count", (), "i8")[...] = 7
    pool.create(f"{name}/none", (0, 2), [("cell", "i8"), ("label", "S3")])


def test_equal_groups_exit_with_0_although_they_hold_nan(
    stand_ins: StandIns, pool: saltpan.Pool
) -> None:
    make(pool, "a")
    make(pool, "runs/b", {"scale": np.nan, "title": "run"})
    assert "no difference" in stand_ins.command("diff", "a/", "runs/b").stdout
    pool.open("runs/b/temp")[2, 1023, 5] = 1
    done = stand_ins.command("diff", "a/temp", "runs/b/temp", check=False)
    assert done.returncode == 1
    assert done.stdout == (
        "'a/temp' and 'runs/b/temp' differ in values, first at [2, 1023, 5]: nan and 1.0\n"
    )


def replace_count(pool: saltpan.Pool, shape: tuple[int, ...], dtype: str) -> None:
    pool.delete("b/sub/count")
    pool.create("b/sub/count", shape, dtype)[...] = 7


CHANGES: dict[str, Callable[[saltpan.Pool], object]] = {
    "first at [0, 3, 4]: 0.0 and -0.0": lambda p: p.open("b/temp").__setitem__((0, 3, 4), -0.0),
    "first at []: 7 and 8": lambda p: p.open("b/sub/count").__setitem__(..., 8),
    "attribute 'title': 'run' and none": lambda p: p.open_group("b").attrs.pop("title"),
    "attribute 'units': none and 'K'": lambda p: p.open("b/temp").attrs.update(units="K"),
    "dims: None and ('t', 'y', 'x')": lambda p: setattr(p.open("b/temp"), "dims", [*"tyx"]),
    "dtype: int64 and int32": lambda p: replace_count(p, (), "i4"),
    "shape: () and (1,)": lambda p: replace_count(p, (1,), "i8"),
    "only 'a' has 'none'": lambda p: p.delete("b/none"),
    "only 'b' has 'sub/more'": lambda p: p.create_group("b/sub/more"),
    "only one is an array": lambda p: (p.delete("b/none"), p.create_group("b/none")),
}


@pytest.mark.parametrize("words", CHANGES)
def test_each_difference_is_named(pool: saltpan.Pool, words: str) -> None:
    make(pool, "a")
    make(pool, "b")
    CHANGES[words](pool)
    [line] = diff(pool, "a", "b")
    assert line.endswith(words)


def test_names_that_are_missing_are_not_equal(stand_ins: StandIns) -> None:
    done = stand_ins.command("diff", "missing", "missing", check=False)
    assert done.returncode == 2, "SHA8: a difference is 1"
    assert "'missing'" in done.stderr


def test_what_gives_values_their_meaning_is_compared(pool: saltpan.Pool, tmp_path: Path) -> None:
    """DAT23. The chunks and the compression of a file give them none."""
    kinds = {"a": {"land": 0, "sea": 1}, "b": {"sea": 1, "land": 0}, "c": {"land": 1, "sea": 0}}
    for name, labels in kinds.items():
        with netCDF4.Dataset(path := tmp_path / f"{name}.nc", "w") as file:
            file.createDimension("x", 2)
            kind = file.createEnumType("u1", name, labels)
            file.createVariable("mask", kind, ("x",))[:] = np.array([0, 1], "u1")
            file.createVariable("depth", "f4", ("x",), zlib=name == "b")[:] = 5
        import_dataset(pool, path, name)
    assert not [*diff(pool, "a", "b")]
    [line] = diff(pool, "a", "c")
    assert line.endswith("'enum': {'land': 0, 'sea': 1} and {'land': 1, 'sea': 0}")
    for name, fill in {"f": 0, "g": -999}.items():
        pool.create(name, 2, "f4", fill_value=fill)[:] = [1, -999]
    assert [*diff(pool, "f", "g")] == ["'f' and 'g' differ in fill_value: 0.0 and -999.0"]


def test_every_field_of_an_array_is_compared_or_is_no_content(pool: saltpan.Pool) -> None:
    """A new field fails this until `diff` has been considered."""
    compared = {"shape", "dtype", "item_bytes", "attrs", "fill", "dims", "storage"}
    others = {"id", "name", "owner", "group", "mode", "scratch"}
    others |= {"written_bytes", "external_bytes", "shared_bytes", "modified_s", "position"}
    others |= {"archived_bytes", "placed_at"}
    info = pool.create("a", 1, "f4")._describe()
    assert {each for each in dir(info) if not each.startswith("_")} == compared | others


@pytest.mark.parametrize("change", ["own time", "unlimited", "further", "control"])
def test_shr9_the_dimensions_of_groups_are_compared(
    pool: saltpan.Pool, tmp_path: Path, change: str
) -> None:
    for name, how in {"a": None, "b": change}.items():
        with netCDF4.Dataset(tmp_path / name, "w") as root:
            root.createDimension("time", None if how == "unlimited" else 3)
            root.createVariable("time", "i4", "time")[:] = [10, 20, 30]
            forecast = root.createGroup("forecast")
            if how in ("own time", "further"):
                forecast.createDimension("time" if how == "own time" else "member", 3)
            forecast.createVariable("temp", "f8", "time")[:] = [1, 2, 3]
        import_dataset(pool, tmp_path / name, name)
    inner = "'a/forecast' and 'b/forecast' differ in the dimension"
    assert [*diff(pool, "a", "b")] == {
        "own time": [f"{inner} 'time': none and 3"],
        "unlimited": ["'a' and 'b' differ in the dimension 'time': 3 and 3 (unlimited)"],
        "further": [f"{inner} 'member': none and 3"],
        "control": [],
    }[change]

"""Imports that still lose a step, store one twice, or give it a wrong description."""

import contextlib

import numpy as np
import pytest
import xarray as xr

from saltpan.transfer import import_files
from transfer.archives import save


def steps(values, time, units, **texts):
    columns = {"v": values, **texts}
    return xr.Dataset(
        {name: ("time", each) for name, each in columns.items()},
        {"time": ("time", time, {"units": units})},
    )


def joined(pool, files, **how):
    """The stored values, or `None` if the import is refused."""
    with contextlib.suppress(ValueError):
        import_files(pool, files, "run", along="time", **how)
    return pool.open("run/v")[:].tolist() if "run/v" in pool else None


def check(stored, expected, *, is_control):
    """A refusal would do as a cure."""
    assert stored == expected or (stored is None and not is_control)


@pytest.mark.open_bug("END1")
@pytest.mark.parametrize("dtype", ["f4", "f8"], ids=["rounded", "control"])
def test_steps_whose_dates_in_text_differ_are_not_merged(pool, tmp_path, dtype):
    def frame(n):
        minutes = np.array([18_934_560 + n], dtype)
        part = steps([n], minutes, "minutes since 1979-01-01", Times=[f"2015-01-01_00:0{n}:00"])
        return part.rename_vars(time="XTIME")

    stored = joined(pool, save(tmp_path, *map(frame, range(6))), overlap="last")
    check(stored, [*range(6)], is_control=dtype == "f8")


@pytest.mark.open_bug("END2")
@pytest.mark.parametrize(
    "units",
    ["s since start", "days since 0", "days since 2000-01-01"],
    ids=["short_unit", "from_zero", "control"],
)
def test_the_date_of_writing_doubles_no_step(pool, tmp_path, units):
    parts = (
        steps([day] * 3, time, units, written=[f"2026-03-0{day} 10:0{n}:00" for n in time])
        for day, time in {1: [0, 1, 2], 2: [2, 3, 4]}.items()
    )
    stored = joined(pool, save(tmp_path, *parts), overlap="last")
    check(stored, [1, 1, 2, 2, 2], is_control="2000" in units)


@pytest.mark.open_bug("END3")
@pytest.mark.filterwarnings("ignore:.*kept once")
@pytest.mark.parametrize("since", ["start", "2000-01-01"], ids=["event", "control"])
def test_an_initial_state_in_two_named_files_is_stored_once(pool, tmp_path, since):
    parts = (steps(it, it, f"seconds since {since}") for it in ([0], [0, 1, 2], [3, 4, 5]))
    stored = joined(pool, save(tmp_path, *parts), from_name={"time": r"part-(\d+)"})
    check(stored, [*range(6)], is_control=since != "start")


@pytest.mark.open_bug("END4")
@pytest.mark.filterwarnings("ignore:.*jumps")
@pytest.mark.parametrize("letters", [10, 16], ids=["days", "control"])
def test_two_steps_of_one_day_are_not_merged_if_their_counts_differ(pool, tmp_path, letters):
    hours = [0, 24, 48, 72, 84]
    dates = [f"2000-01-0{1 + it // 24} {it % 24:02}:00"[:letters] for it in hours]
    parts = (
        steps([it], [it], "hours since start", date=[date])
        for it, date in zip(hours, dates, strict=True)
    )
    check(joined(pool, save(tmp_path, *parts), overlap="last"), hours, is_control=letters == 16)


@pytest.mark.open_bug("END5")
@pytest.mark.parametrize("key", ["edges", "bounds"], ids=["edges", "control"])
def test_the_edges_of_times_are_converted_with_them(pool, tmp_path, key):
    parts = [steps([day] * 2, [0.5, 1.5], f"days since 2000-01-0{day}") for day in (1, 3)]
    for part in parts:
        part["time_edges"] = ("time", "nv"), [[0.0, 1], [1, 2]]
        part.time.attrs[key] = "time_edges"
    edges = joined(pool, save(tmp_path, *parts)) and pool.open("run/time_edges")[:].tolist()
    check(edges, [[0, 1], [1, 2], [2, 3], [3, 4]], is_control=key == "bounds")


@pytest.mark.open_bug("END6")
@pytest.mark.parametrize("text", ["1.10", "v1.10"], ids=["digits", "control"])
def test_an_attribute_that_is_text_stays_text(stand_ins, pool, tmp_path, text):
    (file,) = save(tmp_path, xr.Dataset({"v": ("x", [1], {"version": "1.9"})}))
    stand_ins.command("import", file, "run", "--attr", f"v:version={text}")
    assert pool.open("run/v").attrs["version"] == text

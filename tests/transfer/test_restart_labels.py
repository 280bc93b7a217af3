"""A step that a restart repeats is stored once, however its files label it (XR30 to XR32)."""

import numpy as np
import pytest
import xarray as xr

from saltpan.transfer import import_files
from transfer.archives import save

pytestmark = pytest.mark.filterwarnings("ignore:`--overlap")
BY_ORDER = {"by": "order"}
BY_NAME = {"from_name": {"time": r"part-(\d+)"}}


def run(hours, time, units, value=0):
    return xr.Dataset(
        {"v": ("time", np.add(hours, value))}, {"time": ("time", time, {"units": units})}
    )


def other_epochs(hours, value):
    day = hours[0] // 24
    return run(hours, np.float32(hours / 24 - day), f"days since 2000-01-0{day + 1}", value)


def last_bit(hours, value):
    days = 730_000.01 + hours / 24
    return run(hours, np.nextafter(days, 0) if value else days, "days since 0001-01-01", value)


def other_types(hours, value):
    return run(hours, (hours / 10).astype("f4" if value else "f8"), "seconds", value)


def plain_seconds(hours, value):
    return run(hours, hours * 3600.0, "seconds", value)


def with_a_counter(hours, value):
    counted = run(hours, np.arange(len(hours)), "1", value)
    return counted.assign(date=("time", hours, {"units": "hours since 2000-01-01"}))


@pytest.mark.parametrize(
    ("make", "how"),
    [
        (other_epochs, {}),
        (last_bit, {}),
        (other_types, {}),
        (plain_seconds, BY_NAME),
        (with_a_counter, {"by": "date"}),
    ],
)
def test_the_steps_that_a_restart_repeats_are_found(pool, tmp_path, make, how):
    files = save(tmp_path, make(np.arange(48), 0), make(np.arange(24, 72), 100))
    with pytest.raises(ValueError, match="repeats"):
        import_files(pool, files, "run", along="time", **how)
    import_files(pool, files, "run", along="time", overlap="last", **how)
    assert pool.open("run/v")[:].tolist() == [*range(24), *range(124, 172)]
    import_files(pool, files[:1], "grown", along="time", **how)
    how = how | {"append": True, "overlap": "first", "recode": ["time"]}
    import_files(pool, files[1:], "grown", along="time", **how)
    assert pool.open("grown/v")[:].tolist() == [*range(48), *range(148, 172)]


@pytest.mark.filterwarnings("ignore:time jumps")
@pytest.mark.parametrize("steps", [1, 3])
@pytest.mark.parametrize("first", [2.0**20, 2.0**23], ids=["fractions", "whole"])
def test_steps_that_are_one_bit_apart_stay_apart(pool, tmp_path, steps, first):
    numbers = np.arange(6).reshape(-1, steps)
    times = np.float32(first + numbers * np.spacing(np.float32(first)))
    parts = [run(*each, "hours since 1900-01-01") for each in zip(numbers, times, strict=True)]
    import_files(pool, save(tmp_path, *parts), "run", along="time", overlap="last")
    assert pool.open("run/v")[:].tolist() == [*range(6)]


def test_seconds_that_start_again_in_each_file_leave_the_order_to_the_names(pool, tmp_path):
    files = save(tmp_path, run([0, 1], [0, 60], "seconds"), run([2, 3], [0, 60], "seconds"))
    with pytest.raises(ValueError, match=r"repeats time 0.*--by order"):
        import_files(pool, files[::-1], "run", along="time", **BY_NAME)
    import_files(pool, files[::-1], "run", along="time", **BY_NAME, **BY_ORDER)
    assert pool.open("run/v")[:].tolist() == [0, 1, 2, 3]


@pytest.mark.parametrize(("make", "hours"), [(last_bit, [1]), (other_types, [1, 2, 3])])
def test_files_of_one_step_are_matched_with_their_repeats(pool, tmp_path, make, hours):
    files = save(tmp_path, *(make(np.array([it]), value) for value in (0, 100) for it in hours))
    import_files(pool, files, "run", along="time", overlap="last")
    assert (pool.open("run/v")[:] - 100).tolist() == hours


@pytest.mark.filterwarnings("ignore:time jumps")
@pytest.mark.parametrize("units", ["days since 1900-01-01", "days"])
@pytest.mark.parametrize(
    "days",
    [
        [[43998, 43999], *([44000 + n / 96] for n in range(1, 9))],
        [[60000.25], [60000.2617], [60001.3], [60002.4], [60003.3]],
    ],
)
def test_close_steps_of_one_coding_stay_apart(pool, tmp_path, days, units):
    """DSF2."""
    files = save(tmp_path, *(run(np.float64(it), np.float32(it), units) for it in days))
    import_files(pool, files, "run", along="time", overlap="first")
    assert pool.open("run/v")[:].tolist() == np.concatenate(days).tolist()


@pytest.mark.parametrize("hours", [([12, 18], [0, 6, 12, 18]), ([0, 6, 12, 18], [6, 12, 18])])
def test_a_day_that_starts_late_is_still_another_day(pool, tmp_path, hours):
    """DSF3."""
    files = save(tmp_path, *(run(it, it, "hours") for it in hours))
    with pytest.raises(ValueError, match="--by order"):
        import_files(pool, files, "run", along="time", **BY_NAME)
    import_files(pool, files, "run", along="time", **BY_NAME, **BY_ORDER)
    assert pool.open("run/v")[:].tolist() == [*hours[0], *hours[1]]


def test_numbers_that_may_be_a_restart_or_another_day_are_refused(pool, tmp_path):
    """DSF3."""
    files = save(tmp_path, *(run(it, it, "hours") for it in ([0, 6, 12], [6, 12, 18])))
    with pytest.raises(ValueError, match=r"repeats time 6.*--overlap last.*--by order"):
        import_files(pool, files, "run", along="time", **BY_NAME)


@pytest.mark.parametrize(
    "spans",
    [
        [(0, 8), (4, 6)],
        [(0, 8), (4, 6), (6, 10)],
        [(0, 4), (4, 6), (4, 8)],
        [(0, 4), (4, 8), (2, 10)],
    ],
    ids=["ends early", "goes on", "same checkpoint", "earlier checkpoint"],
)
def test_a_restart_that_does_not_count_on_is_not_stored_twice(pool, tmp_path, spans):
    """XR31."""
    files = save(tmp_path, *(plain_seconds(np.arange(*span), 0) for span in spans))
    with pytest.raises(ValueError, match="--overlap last"):
        import_files(pool, files, "run", along="time", **BY_NAME)
    import_files(pool, files, "run", along="time", overlap="last", **BY_NAME)
    assert pool.open("run/v")[:].tolist() == [*range(max(stop for _, stop in spans))]
    import_files(pool, files, "all", along="time", allow_repeats=True, **BY_NAME)
    assert pool.open("all/v")[:].tolist() == [it for span in spans for it in range(*span)]


def test_a_short_day_follows_other_days_by_its_name(pool, tmp_path):
    days = [0, 6, 12, 18], [0, 6, 12, 18], [6, 12]
    files = save(tmp_path, *(run(np.add(it, 24 * n), it, "hours") for n, it in enumerate(days)))
    how = {"along": "time"} | BY_NAME | BY_ORDER
    import_files(pool, files, "run", **how)
    import_files(pool, files[:2], "grown", **how)
    import_files(pool, files[2:], "grown", append=True, start=8, **how)
    for name in ("run/v", "grown/v"):
        assert pool.open(name)[:].tolist() == [*range(0, 48, 6), 54, 60]


@pytest.mark.parametrize("whole", [r"(\d+-\d+)", r"((\d+)-(\d+))", r"(?:(\d+-\d+)|(none))"])
def test_files_are_not_ordered_by_one_of_several_groups(pool, tmp_path, whole):
    """USE3."""
    files = [tmp_path / f"ice_{month}.nc" for month in ("2001-01", "2000-12")]
    for value, path in zip((2, 1), files, strict=True):
        xr.Dataset({"v": ("time", [value])}).to_netcdf(path)
    with pytest.raises(ValueError, match="several groups"):
        import_files(pool, files, "run", along="time", from_name={"time": r"ice_(\d+)-(\d+)"})
    import_files(pool, files, "run", along="time", from_name={"time": f"ice_{whole}"})
    assert pool.open("run/v")[:].tolist() == [1, 2]


def cold_start(days, units):
    """Like WRF's: dates as text, and minutes from the run's own start."""
    dates = np.array([f"2000-01-{day:02}_00:00:00" for day in days], "S")
    minutes = "time", (np.array(days) - days[0]) * 1440.0, {"units": units}
    return xr.Dataset({"v": ("time", days), "Times": ("time", dates), "XTIME": minutes})


@pytest.mark.parametrize("overlap", [None, "last"])
@pytest.mark.parametrize("coordinate", [False, True], ids=["variable", "coordinate"])
def test_a_count_from_an_event_does_not_outweigh_dates(pool, tmp_path, overlap, coordinate):
    """USE5."""
    runs = [[1, 2, 3], [4, 5, 6], [6 if overlap else 7, 8, 9, 10]]
    parts = (cold_start(days, "minutes since simulation start") for days in runs)
    files = save(tmp_path, *(it.rename(XTIME="time") if coordinate else it for it in parts))
    with pytest.raises(ValueError, match="--by Times"):
        import_files(pool, files, "run", along="time", overlap=overlap)
    how = {"along": "time", "by": "Times", "lossy": "time" if coordinate else "XTIME"}
    import_files(pool, files, "run", overlap=overlap, **how)
    import_files(pool, files[:1], "grown", **how)
    import_files(pool, files, "grown", append=True, overlap="first", **how)
    for name in ("run/v", "grown/v"):
        assert pool.open(name)[:].tolist() == sorted({day for days in runs for day in days})


@pytest.mark.parametrize("since", ["midnight", "00:00:00 UTC", "0000 UTC"])
def test_hours_since_midnight_count_within_each_file(pool, tmp_path, since):
    """USE5."""
    files = save(tmp_path, *(run([n, n + 1], [0, 12], f"hours since {since}") for n in (0, 2)))
    with pytest.raises(ValueError, match="pass `--by order` to go by the names"):
        import_files(pool, files, "run", along="time", overlap="last", **BY_NAME)
    import_files(pool, files, "run", along="time", **BY_NAME, **BY_ORDER)
    assert pool.open("run/v")[:].tolist() == [0, 1, 2, 3]


@pytest.mark.parametrize("units", ["months since 1960-01-01", "years since 1-1-1", "s since J2000"])
def test_a_date_that_no_calendar_takes_is_still_a_date(pool, tmp_path, units):
    files = save(tmp_path, *(run([0, 1], [0, 1], units, value) for value in (0, 2)))
    import_files(pool, files, "run", along="time", overlap="last", **BY_NAME)
    assert pool.open("run/v")[:].tolist() == [2, 3]


def test_a_counter_of_longer_strides_hides_no_repeat(pool, tmp_path):
    """USE6."""
    parts = (with_a_counter(np.array(hours), 0) for hours in ([1, 2, 3], [3, 4]))
    files = save(tmp_path, *(it.assign_coords(time=it.time * 24) for it in parts))
    with pytest.raises(ValueError, match="--by date"):
        import_files(pool, files, "run", along="time", overlap="last")
    with pytest.raises(ValueError, match="repeats"):
        import_files(pool, files, "run", along="time", by="date")
    import_files(pool, files, "run", along="time", by="date", overlap="last")
    assert pool.open("run/v")[:].tolist() == [1, 2, 3, 4]


@pytest.mark.parametrize(
    ("texts", "format"),
    [
        (["9", "10"], None),
        (["2000-12-31_06", "2000-12-31T12:00", "2001-01"], None),
        (["0.25", "0.5", "1"], "none"),
        (["-20", "-10", "0"], "none"),
        (["0p25", "0p5"], "none"),
        (["2001010100+03", "2001010100+06"], "%Y%m%d00+%H"),
        (["31Dec2000", "01Jan2001"], "%d%b%Y"),
        (["Jan", "Feb"], "%b"),
        (["Nov2000", "Jan2001"], "%b%Y"),
        (["11-2000", "01-2001"], "%m-%Y"),
        (["01-02-2001", "01-13-2001", "02-01-2001"], "%m-%d-%Y"),
        (["2000-12-31_6", "2000-12-31_12", "2001-01-01_0"], "%Y-%m-%d_%H"),
    ],
)
def test_names_are_not_put_out_of_their_order(pool, tmp_path, texts, format):
    """USE7, ARR3."""
    files = [tmp_path / f"at_{text}.nc" for text in texts]
    for number, path in enumerate(files):
        xr.Dataset({"v": ("n", [number])}).to_netcdf(path)
    how = {"along": "n", "from_name": {"n": r"/at_([^/]*)[.]nc"}}
    if format:
        with pytest.raises(ValueError, match="--name-format n="):
            import_files(pool, files, "run", **how)
        how["name_format"] = {"n": format}
    if format == "none":
        import_files(pool, files, "run", along="n", by="order")
    else:
        import_files(pool, files[::-1], "run", **how)
    assert pool.open("run/v")[:].tolist() == [*range(len(texts))]


@pytest.mark.parametrize("as_text", [True, False], ids=["text", "numbers"])
def test_the_date_of_writing_does_not_outweigh_a_count(pool, tmp_path, as_text):
    """ARR1."""

    def written(steps, value):
        dates = np.datetime64(f"2026-03-0{value}T10:00") + np.array(steps)
        part = run([0] * 3, steps, "seconds since start of simulation", value)
        return part.assign(written=("time", dates.astype(str) if as_text else dates))

    files = save(tmp_path, written([0, 1, 2], 1), written([2, 3, 4], 2), written([0, 1, 2], 3))
    how = {"along": "time", "overlap": "last"}
    import_files(pool, files[:1], "first", **how)
    with pytest.raises(ValueError, match="--drop written"):
        import_files(pool, files[2:], "first", append=True, **how)
    with pytest.raises(ValueError, match="--drop written"):
        import_files(pool, files[:2], "run", **how)
    import_files(pool, files[:2], "run", drop=["written"], **how)
    assert pool.open("run/v")[:].tolist() == [1, 1, 2, 2, 2]
    import_files(pool, files[2:], "run", drop=["written"], append=True, **how)
    assert pool.open("run/v")[:].tolist() == [3, 3, 3, 2, 2]


@pytest.mark.parametrize("since", ["midnight", "launch"])
@pytest.mark.parametrize("by", ["date", "name"])
def test_a_count_alone_overwrites_no_other_day(pool, tmp_path, since, by):
    """ARR9, ARR10."""
    days = {1: [0, 6, 12, 18], 2: [6, 12, 18]}
    parts = [run([day] * len(it), it, f"hours since {since}") for day, it in days.items()]
    if by == "date":
        parts = [it.assign(date=("time", [f"2000-01-0{n}" for n in it.v.values])) for it in parts]
    files, how = save(tmp_path, *parts), {"along": "time"} | (BY_NAME if by == "name" else {})
    # Beside names, a count from a launch is just like a restart that ends where its run did.
    overlap = None if (since, by) == ("launch", "name") else "last"
    with pytest.raises(ValueError, match="--by order"):
        import_files(pool, files, "run", overlap=overlap, **how)
    how |= BY_ORDER
    import_files(pool, files, "run", **how)
    assert pool.open("run/v")[:].tolist() == [1] * 4 + [2] * 3


def test_cold_starts_of_one_step_a_file_share_their_dates(pool, tmp_path):
    """ARR2."""
    runs = (cold_start(days, "minutes since simulation start") for days in ([1, 2, 3], [3, 4, 5]))
    files = save(tmp_path, *(each.isel(time=[step]) for each in runs for step in range(3)))
    how = {"along": "time", "by": "Times"}
    with pytest.raises(ValueError, match="repeats"):
        import_files(pool, files, "run", **how)
    import_files(pool, files, "run", overlap="last", lossy="XTIME", **how)
    assert pool.open("run/v")[:].tolist() == [1, 2, 3, 4, 5]


def test_named_appends_go_by_a_count_from_an_event_unless_it_starts_again(pool, tmp_path):
    """ARR4."""
    parts = (run(it, it, "seconds since start") for it in np.arange(9).reshape(3, 3))
    files, how = save(tmp_path, *parts), {"along": "time"} | BY_NAME
    import_files(pool, files[:2], "run", **how)
    import_files(pool, files, "run", append=True, overlap="first", **how)
    assert pool.open("run/v")[:].tolist() == [*range(9)]
    (tmp_path / "days").mkdir()
    days = save(
        tmp_path / "days", *(run([n, n + 1], [0, 12], "h since midnight") for n in (0, 2, 4))
    )
    import_files(pool, days[:1], "days", **how)
    for start, day in zip((2, 4), days[1:], strict=True):
        with pytest.raises(ValueError, match=f"--by order --start {start}"):
            import_files(pool, [day], "days", append=True, overlap="first", **how)
        import_files(pool, [day], "days", append=True, start=start, **how, **BY_ORDER)
    assert pool.open("days/v")[:].tolist() == [*range(6)]


@pytest.mark.parametrize("units", ["seconds", "seconds since start"])
@pytest.mark.parametrize("again", [[2, 3], [0, 1]], ids=["to its end", "from its start"])
def test_a_restart_within_its_run_is_not_stored_twice(pool, tmp_path, units, again):
    """ARR4."""
    parts = (run(it, it, units, value) for it, value in (([0, 1, 2, 3], 0), (again, 9)))
    files, how = save(tmp_path, *parts), {"along": "time"} | BY_NAME
    import_files(pool, files[:1], "run", **how)
    with pytest.raises(ValueError, match="--overlap last"):
        import_files(pool, files[1:], "run", append=True, **how)
    import_files(pool, files[1:], "run", append=True, overlap="last", **how)
    assert pool.open("run/v")[:].tolist() == [it + 9 * (it in again) for it in range(4)]

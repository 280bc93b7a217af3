"""A dimension has one key, and no step is dropped unasked."""

import re
import shlex
import warnings

import numpy as np
import pytest
import xarray as xr

from saltpan.transfer import import_files
from saltpan.transfer._flags import parse_attr
from transfer.archives import ocean, save, stored, tiles

pytestmark = pytest.mark.filterwarnings("ignore:`--overlap", "ignore:.*jumps")
BY_NAME = {"from_name": {"time": r"part-(\d+)"}}
DAYS = "days since 2000-01-01"


def steps(values, time, units, **texts):
    columns = {"v": values, **texts}
    return xr.Dataset(
        {name: ("time", each) for name, each in columns.items()},
        {"time": ("time", time, {"units": units})},
    )


def joined(pool, files, **how):
    import_files(pool, files, "run", **{"along": "time"} | how)
    return pool.open("run/v")[:].tolist()


def refuse(pool, files, saying, **how):
    before = pool.list()
    with pytest.raises(ValueError, match=saying):
        joined(pool, files, **how)
    assert pool.list() == before


def minute(n, dtype="f4"):
    minutes, text = np.array([18_934_560 + n], dtype), f"2015-01-01_00:0{n}:00"
    return steps([n], minutes, "minutes since 1979-01-01", Times=[text])


def test_steps_whose_dates_in_text_differ_are_not_merged(pool, tmp_path):
    """END1."""
    files = save(tmp_path, *map(minute, range(6)))
    refuse(pool, files, "'Times' differs.*`--by Times`", overlap="last")
    assert joined(pool, files, by="Times", overlap="last") == [*range(6)]


@pytest.mark.parametrize("overlap", [None, "last"])
def test_a_key_that_is_too_coarse_merges_nothing(pool, tmp_path, overlap):
    """END1."""
    files = save(tmp_path, *(minute(n).drop_vars("Times") for n in range(6)))
    refuse(pool, files, "too coarse.*`--by order`", overlap=overlap)
    assert joined(pool, files, by="order") == [*range(6)]


def test_a_constant_reference_time_merges_nothing(pool, tmp_path):
    """END1."""
    parts = (steps([n], [0.0], DAYS, Times=[f"2015-01-0{n}"]) for n in (1, 2))
    refuse(pool, save(tmp_path, *parts), "`--by Times`", overlap="last")


def test_means_of_other_periods_with_one_stamp_are_not_merged(pool, tmp_path):
    parts = [steps([start], [365.0], DAYS) for start in (0, 334)]
    for part in parts:
        part["ends"], part.time.attrs["bounds"] = (("time", "nv"), [[*part.v.values, 365]]), "ends"
    refuse(pool, save(tmp_path, *parts), "'ends' differs.*pass `--by order`", overlap="last")


@pytest.mark.parametrize("units", ["s since start", "years since start", "days since 0", DAYS])
@pytest.mark.parametrize("remedy", ["drop", "lossy"])
def test_the_date_of_writing_doubles_no_step(pool, tmp_path, units, remedy):
    """END2."""
    parts = (
        steps([day] * 3, time, units, written=[f"2026-03-0{day} 10:0{n}:00" for n in time])
        for day, time in {1: [0, 1, 2], 2: [2, 3, 4]}.items()
    )
    files, how = save(tmp_path, *parts), {"overlap": "last"} | BY_NAME
    refuse(pool, files, f"`--{remedy} written`", **how)
    assert joined(pool, files, **how, **{remedy: "written"}) == [1, 1, 2, 2, 2]


@pytest.mark.parametrize("names", ["v", "vw"], ids=["one variable", "a file for each"])
def test_an_initial_state_in_two_named_files_is_stored_once(pool, tmp_path, names):
    """END3."""
    parts = [steps(it, it, "seconds since start") for it in ([0], [0, 1, 2], [1, 2], [3, 4, 5])]
    files = [
        path
        for name in names
        for path in save(tmp_path, *(it.rename(v=name) for it in parts), name=f"{name}-part")
    ]
    refuse(pool, files, "`--overlap last`", **BY_NAME)
    assert joined(pool, files[::-1], overlap="last", **BY_NAME) == [*range(6)]


def test_two_steps_of_one_day_are_not_merged_if_their_counts_differ(pool, tmp_path):
    """END4."""
    hours = [0, 24, 48, 72, 84]
    parts = (
        steps([it], [it], "hours since start", date=[f"2000-01-0{1 + it // 24}"]) for it in hours
    )
    files = save(tmp_path, *parts)
    refuse(pool, files, "'time' differs", by="date", overlap="last")
    assert joined(pool, files, overlap="last") == hours


@pytest.mark.parametrize("dims", [("time", "nv"), ("nv", "time")])
@pytest.mark.parametrize("named_by", ["edges", "nothing"])
def test_the_edges_of_times_are_converted_with_them(pool, tmp_path, dims, named_by):
    """END5."""
    parts = [steps([day] * 2, [0.5, 1.5], f"days since 2000-01-0{day}") for day in (1, 3)]
    for part in parts:
        part["limits"] = xr.Variable(("time", "nv"), [[0.0, 1], [1, 2]]).transpose(*dims)
        part.time.attrs[named_by] = "limits"
    files = save(tmp_path, *parts)
    refuse(pool, files, "`--attr time:bounds=limits`")
    joined(pool, files, attrs={"time": {"bounds": "limits"}})
    assert stored(pool).limits.transpose("time", "nv")[:, 0].values.tolist() == [0, 1, 2, 3]


def test_edges_along_a_dimension_of_their_own_do_not_stand_for_later_files(pool, tmp_path):
    """END5, as Ferret writes them."""
    parts = [steps([day] * 2, [0.5, 1.5], f"days since 2000-01-0{day}") for day in (1, 3)]
    for part in parts:
        part["TIMEedges"], part.time.attrs["edges"] = [0.0, 1, 2], "TIMEedges"
    refuse(pool, save(tmp_path, *parts), "'TIMEedges' holds its bounds")


def test_an_attribute_that_looks_like_a_number_needs_a_type(stand_ins, pool, tmp_path):
    """END6."""
    (file,) = save(tmp_path, xr.Dataset({"v": ("x", [1], {"version": "1.9"})}))
    for flag in ("v:version=1.10", ":id=007", "v:n:int=1.5"):
        refusal = stand_ins.command("import", file, "run", "--attr", flag, check=False).stderr
        assert ":text=" in refusal
    wanted = {
        **{"version:text=1.10": "1.10", "note=v1.10": "v1.10", "text=a:b=c": "a:b=c"},
        **{"count:int=007": 7, "span:float=1,2": [1.0, 2.0], "empty:text=": ""},
        **{"scale_factor=0.5": 0.5, "units=1": "1", "long_name=2000": "2000"},
    }
    flags = [f"--attr=v:{flag}" for flag in wanted]
    stand_ins.command("import", file, "run", *flags, "--attr=:id:text=007")
    names = (re.split("[:=]", flag)[0] for flag in wanted)
    assert dict(pool.open("run/v").attrs) == dict(zip(names, wanted.values(), strict=True))
    assert pool.open_group("run").attrs["id"] == "007"


@pytest.mark.parametrize("layout", ["series", "tiles", "members"])
def test_equal_steps_of_a_constant_field_are_not_dropped(pool, tmp_path, layout):
    day, along = ocean(3)[["ssh"]].drop_vars("lat"), ["member"] * (layout == "members") + ["time"]
    days = [day, day.assign_coords(time=day.time.copy(data=day.time + 2))]
    parts = {
        "series": days,
        "tiles": [it for each in days for it in tiles(each, "fms")],
        "members": [each.assign_coords(member=n) for n in (1, 2) for each in days],
    }[layout]
    for each in parts:
        each.ssh[:] = 1
    refuse(pool, save(tmp_path, *parts), "repeats time 2000-01-03", along=along)


def test_the_steps_that_are_dropped_are_counted(pool, tmp_path):
    files = save(tmp_path, *(steps([n] * 2, [0, 12], DAYS) for n in range(3)))
    with pytest.warns(UserWarning, match="`--overlap last` drops 4 repeated steps"):
        assert joined(pool, files, overlap="last") == [2, 2]


def test_a_variable_that_files_of_other_variables_share_is_no_repeat(pool, tmp_path):
    """CMIP's fields on model levels each come with the surface pressure."""
    parts = (steps([1, 2], [0, 1], DAYS, **{name: [3, 4]}) for name in ("ta", "ua"))
    assert joined(pool, save(tmp_path, *parts)) == [1, 2]


@pytest.mark.parametrize(
    ("times", "units", "expected"),
    [
        ([[10], [2], [9]], DAYS, [2, 9, 10]),
        ([[3], [2]], DAYS, [2, 3]),
        ([[2, 1], [4, 3]], DAYS, [4, 3, 2, 1]),
        ([[1000], [850], [500]], "hPa", [1000, 850, 500]),
        ([[100], [5], [20]], "m", [5, 20, 100]),
        ([[2, 3], [0, 1]], "1", None),
        ([[12, 18], [0, 6]], "hours since midnight", None),
        ([[10], [9]], "seconds", None),
        ([[0, 12], [6, 18]], DAYS, None),
        ([[2, 3], [0, 1, 2]], DAYS, None),
        ([[0, 2, 1]], DAYS, None),
        ([[0, np.nan], [2, 3]], DAYS, None),
    ],
)
def test_a_key_is_strictly_monotonic_and_a_count_sorts_no_series(
    pool, tmp_path, times, units, expected
):
    files = save(tmp_path, *(steps(it, it, units) for it in times))
    if expected:
        assert joined(pool, files) == expected
    else:
        refuse(pool, files, "`--by order`", overlap="last")
        np.testing.assert_array_equal(joined(pool, files, by="order"), np.concatenate(times))


def test_an_append_goes_only_after_the_end(pool, tmp_path):
    late, early = save(tmp_path, *(steps(it, it, DAYS) for it in ([2, 3], [0, 1])))
    joined(pool, [late])
    refuse(pool, [early], "belongs before the end.*`--by order --start 2`", append=True)


def test_a_dataset_whose_key_repeats_is_not_appended_to_by_it(pool, tmp_path):
    files = save(tmp_path, *(steps([n, n], [0, 12], "hours") for n in range(3)))
    joined(pool, files[:2], by="order")
    refuse(pool, files[2:], "has steps with equal 'time'", append=True, overlap="first")


def test_names_do_not_stand_in_for_a_variable_that_could_be_the_key(pool, tmp_path):
    files = save(tmp_path, *(minute(n).drop_vars("time") for n in (1, 1)))
    refuse(pool, files, "`--by Times`", **BY_NAME)


def test_text_may_have_the_dates_of_any_calendar(pool, tmp_path):
    dates = ["0000-12-30_00:00:00", "0001-02-30_00:00:00", "0001-03-01_00:00:00"]
    parts = (
        xr.Dataset({"v": ("time", [n]), "xtime": ("time", [it])}) for n, it in enumerate(dates)
    )
    assert joined(pool, save(tmp_path, *parts)[::-1], by="xtime") == [0, 1, 2]


def test_a_scalar_of_another_name_may_be_the_key(pool, tmp_path):
    parts = (xr.Dataset({"v": n}, {"valid": ((), n, {"units": DAYS})}) for n in (2, 1))
    assert joined(pool, save(tmp_path, *parts), by="valid") == [1, 2]
    assert stored(pool).valid.dims == ("time",)


def test_the_numbers_of_members_sort_them(pool, tmp_path):
    for number in (1, 10, 2):
        xr.Dataset({"v": number}).to_netcdf(tmp_path / f"m{number}.nc")
    how = {"along": "member", "from_name": {"member": r"m(\d+)\.nc"}}
    assert joined(pool, sorted(tmp_path.glob("*.nc")), **how) == [1, 2, 10]


def test_the_command_takes_the_flags_that_its_refusals_name(stand_ins, pool, tmp_path):
    def follow(*command):
        refusal = stand_ins.command("import", *command, check=False).stderr
        stand_ins.command("import", *command, *shlex.split(re.findall("`(--.*?)`", refusal)[0]))

    files = save(tmp_path, *(minute(n).drop_vars("time") for n in (2, 1)))
    follow(*files, "wrf", "--along=time")
    members = (xr.Dataset({"v": ("time", [n])}, {"time": [0]}) for n in (1, 2))
    follow(*save(tmp_path, *members, name="m"), "all", "--along=member", "--along=time")
    for value, month in enumerate(["Nov2000", "Jan2001"], 1):
        xr.Dataset({"v": value}).to_netcdf(tmp_path / f"at_{month}.nc")
    flags = "--along=time", r"--from-name=time=at_(\w+)\.nc", "--name-format=time=%b%Y"
    stand_ins.command("import", tmp_path / "at_*.nc", "months", *flags)
    for name in ("wrf", "all", "months"):
        assert pool.open(f"{name}/v")[:].ravel().tolist() == [1, 2]
    months = xr.load_dataset("months", engine="saltpan", pool=pool).time
    assert months.dt.strftime("%Y-%m").values.tolist() == ["2000-11", "2001-01"]


@pytest.mark.parametrize(
    ("how", "saying"),
    [
        ({"by": "tim"}, "has no 'tim'.*`--by time`"),
        ({"by": "time:%Y"}, "takes no format"),
        ({"by": "Times:%Y"}, "no date like '%Y'"),
        ({"by": {"x": "order"}}, "add `--along x`"),
        ({"by": "Times", "along": ["time", "x"]}, "`--by time=Times`"),
        ({"name_format": {"time": "%Y"}}, "--from-name time="),
    ],
)
def test_a_key_that_cannot_be_meant_is_refused(pool, tmp_path, how, saying):
    refuse(pool, save(tmp_path, minute(0), minute(2)), saying, **how)


@pytest.mark.parametrize("kind", ["integer", "spelled", "global", "compact", "of the key"])
def test_other_days_are_not_merged_however_the_files_date_them(pool, tmp_path, kind):
    """DAT27."""
    parts = [steps([day, day + 0.5], [0, 12], "hours") for day in (1, 2, 3)]
    for day, part in enumerate(parts, 1):
        if kind == "integer":
            part["date"] = "time", [20000100 + day] * 2
        elif kind == "spelled":
            part["date"] = "time", [20000100.0 + day] * 2, {"units": "day as %Y%m%d.%f"}
        else:
            date = 20000100 + day if kind == "compact" else f"2000-01-0{day}_00:00:00"
            (part.time if kind == "of the key" else part).attrs["date"] = date
    files = save(tmp_path, *parts)
    refuse(pool, files, "date['`].*`--by order`", overlap="last")
    joined(pool, files[:1])
    refuse(pool, files[1:2], "date['`].*`--by order --start 2`", append=True, overlap="last")
    with warnings.catch_warnings(action="ignore"):
        kept = joined(pool, files[1:], append=True, by="order", start=2)
    assert kept == [1, 1.5, 2, 2.5, 3, 3.5]


@pytest.mark.filterwarnings("ignore:the files differ")
@pytest.mark.parametrize("units", ["days", DAYS])
def test_an_ordinary_restart_is_merged(pool, tmp_path, units):
    """DAT27. WRF gives each restart a `START_DATE` of its own."""
    parts = []
    for run, time in {1: np.array([0, 1, 2]), 2: np.array([2, 3])}.items():
        part = steps([float(run)] * len(time), time, units, date=20000101 + time)
        part["rain"] = "time", time + run, {"units": "mm"}
        names = "history", "creation_date", "date_modified", "FileCreated", "START_DATE"
        parts.append(part.assign_attrs(dict.fromkeys(names, f"2026-03-0{run} 10:00")))
    files, how = save(tmp_path, *parts), {"overlap": "last"}
    if units != DAYS:
        refuse(pool, files, "`--attr :START_DATE=`", **how)
        how["attrs"] = {"": {"START_DATE": None}}
    assert joined(pool, files, **how) == [1, 1, 2, 2]


def test_equal_floats_are_not_merged_if_their_last_bit_is_long(pool, tmp_path):
    files = save(tmp_path, *(minute(n).drop_vars("Times") for n in (0, 1)))
    refuse(pool, files, "too coarse.*`--by order`", overlap="last")
    assert joined(pool, files, overlap="last", lossy="time") == [1]


def test_one_more_variable_hides_no_repeat(pool, tmp_path):
    """DAT28."""
    more = steps([1.0] * 3, [0, 1, 2], "hours", w=[5.0, 6, 7])
    files = save(tmp_path, steps([1.0] * 2, [0, 1], "hours"), more)
    refuse(pool, files, "repeats time 0")
    refuse(pool, files[::-1], "repeats time 0")
    joined(pool, files[:1])
    refuse(pool, files[1:], "repeats time 0", append=True)
    with pytest.warns(UserWarning, match="drops 2 repeated steps"):
        assert joined(pool, files[1:], append=True, overlap="first") == [1, 1, 1]
    assert pool.open("run/w")[:].tolist() == [5, 6, 7]


@pytest.mark.parametrize("own", [{}, {"u": [0.0, 0]}], ids=["more variables", "others"])
def test_steps_that_a_file_of_other_variables_replaces_are_counted(pool, tmp_path, own):
    """DAT28."""
    parts = steps([1.0, 1], [0, 1], "hours", **own), steps([3.0, 4], [0, 1], "hours", w=[5.0, 6])
    old, new = save(tmp_path, *parts)
    joined(pool, [old])
    with pytest.warns(UserWarning, match="drops 2 repeated steps"):
        assert joined(pool, [new], append=True, overlap="last") == [3, 4]


def test_a_term_of_a_coordinate_may_have_a_file_of_its_own_too(pool, tmp_path):
    """As CMIP's surface pressure has."""
    ps = steps([1.0, 2], [0, 1], DAYS)
    ta = ps.assign(ta=(("time", "lev"), [[3.0], [4]]), lev=("lev", [1], {"formula_terms": "ps: v"}))
    assert joined(pool, save(tmp_path, ps, ta)) == [1, 2]


@pytest.mark.parametrize("xs", [(0, 3, 8), (0, 2, 5, 8)], ids=["same tiles", "other tiles"])
@pytest.mark.parametrize("again", [[2.5, 3.5, 4.5], [2.5], [2, 2.5, 5], [2, 4, 6]])
def test_the_tiles_of_two_runs_are_not_shuffled_together(pool, tmp_path, xs, again):
    """DAT29. They end as whole files do."""

    def run(number, times):
        field = ("time", "y", "x"), np.full((len(times), 6, 8), float(number))
        return xr.Dataset({"v": field}, {"time": ("time", times, {"units": DAYS})}).assign_coords(
            y=range(6), x=range(8)
        )

    parts = *tiles(run(1, [0.0, 1, 2, 3, 4]), "fms"), *tiles(run(2, again), "fms", xs=xs)
    files = save(tmp_path, *parts)
    if 2.5 in again:
        refuse(pool, files, "out of order")
        refuse(pool, files, "out of order", overlap="last")
    else:
        assert [it[0][0] for it in joined(pool, files, overlap="last")] == [1, 1, 2, 1, 2, 2]


@pytest.mark.parametrize(
    ("flag", "saying"),
    [
        *((f"scale_factor={it}", "holds numbers") for it in ("0.01f", "1.d-2")),
        *((f"scale_factor{it}=0,01", "is 1 number") for it in ("", ":float")),
        ("valid_range=0 500", "like 0,500"),
        ("valid_range=500", "is 2 numbers"),
    ],
)
def test_an_attribute_that_cf_makes_a_number_is_nothing_else(flag, saying):
    """DAT30."""
    with pytest.raises(ValueError, match=saying):
        parse_attr(f"v:{flag}")


def test_a_fill_value_has_the_type_of_its_variable(pool, tmp_path):
    """DAT30."""
    files = save(tmp_path, steps([1.0], [0], DAYS))
    refuse(pool, files, "cannot be '-9.f'.*like 0.01", attrs={"v": {"_FillValue": "-9.f"}})
    assert parse_attr("v:valid_range=0,500")[2] == [0, 500]
    assert parse_attr("v:scale_factor=")[2] is None


@pytest.mark.parametrize(
    ("days", "jumps"),
    [
        (["2001-01-01", "2001-01-02", "2001-01-04"], True),
        (["2001-01-29", "2001-01-30", "2001-02-01"], True),
        (["2000-12-31", "2001-01-01"], False),
        (["2000-02-28", "2000-02-29", "2000-03-01"], False),
        (["2000-02-28", "2000-03-01"], False),
        (["0000-02-29", "0000-02-30", "0000-03-01"], False),
    ],
)
def test_a_missing_file_is_noticed_by_dates_in_text(pool, tmp_path, days, jumps):
    """DAT31."""
    texts = ([f"{day}_{hour:02}:00:00" for hour in (0, 12)] for day in days)
    parts = (xr.Dataset({"v": ("time", [1.0, 2]), "Times": ("time", it)}) for it in texts)
    with warnings.catch_warnings(record=True, action="always") as given:
        joined(pool, save(tmp_path, *parts), by="Times")
    assert any("is a file missing" in str(each.message) for each in given) == jumps


def test_the_labels_that_names_give_have_one_type(pool, tmp_path):
    """DAT32."""
    files = {k: tmp_path / f"k_{k}.nc" for k in ("0.25", "0.5", "2", "3")}
    for k, path in files.items():
        xr.Dataset({"v": float(k)}).to_netcdf(path)
    how = {"along": "k", "from_name": {"k": "/k_([^/]*)[.]nc"}}
    joined(pool, [*files.values()][:3], **how)
    assert joined(pool, [files["3"]], append=True, **how) == [0.25, 0.5, 2, 3]
    assert pool.open("run/k")[:].tolist() == [*files]
    pool.delete("run", recursive=True)
    joined(pool, [files["2"]], **how)
    refuse(pool, [files["0.5"]], "import all the files anew", append=True, **how)


@pytest.mark.parametrize("overlap", ["first", "last"])
def test_k123_overlap_drops_no_whole_file_by_a_key_that_may_start_again(pool, tmp_path, overlap):
    files = save(tmp_path, *(steps([2 * n, 2 * n + 1], [0.0, 12.0], "hours") for n in range(3)))
    refuse(pool, files, "would drop all of.*`--by order`.*leave its file out", overlap=overlap)
    assert joined(pool, [files[0], files[0]], overlap=overlap) == [0, 1]


def named(folder, *names):
    for place, name in enumerate(names):
        xr.Dataset({"v": ("time", [place])}).to_netcdf(folder / f"part-{name}.nc")
    return sorted(folder.glob("part-*.nc"))


@pytest.mark.parametrize(
    ("names", "format"),
    [
        (["112000", "122000", "012001"], "%m%Y"),
        (["31122000", "01012001"], "%d%m%Y"),
        (["12312000", "01012001"], "%m%d%Y"),
        (["311275", "010176"], "%d%m%y"),
        (["201011", "201012", "201101"], None),
        (["010101", "010112", "010201"], None),
        (["20101231", "20110101"], None),
        (["00000720", "00001440", "00012000"], None),
    ],
)
def test_k123_digits_that_may_be_dates_in_another_order_need_a_format(
    pool, tmp_path, names, format
):
    files, how = named(tmp_path, *names), BY_NAME
    if format:
        refuse(pool, files, f"may be dates.*`--name-format time={format}`", **how)
        how = how | {"name_format": {"time": format}}
    assert joined(pool, files, **how) == [*range(len(names))]


@pytest.mark.open_bug("K123", raises=pytest.fail.Exception)
@pytest.mark.parametrize("case", ["two runs", "appended"])
def test_k123_files_that_are_not_of_one_series_are_refused(pool, tmp_path, case):
    if case == "two runs":
        files = save(tmp_path, *(steps([100 * (n % 2) + n], [n], DAYS) for n in range(4)))
        refuse(pool, files, "run")
    else:
        files = save(tmp_path, *(steps([n], [12.0], "hours") for n in range(2)))
        joined(pool, files[:1])
        refuse(pool, files[1:], "--by order", append=True, overlap="last")

"""Files for each variable, ensembles, restarts, and grids and ranges that differ a little."""

import shlex
import warnings
from functools import partial

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan.pool import STAGING_PREFIX
from saltpan.transfer import _joining, export_dataset, import_dataset, import_files
from transfer.archives import DAYS, ocean, save, stored

pytestmark = pytest.mark.filterwarnings("error::UserWarning", "ignore:`--overlap")


def steps(start, stop, *names):
    part = ocean(8).isel(time=slice(start, stop))
    return (part[[*names, "time_bnds"]] if names else part).copy(deep=True)


def load(pool, folder, *parts, **options):
    paths = save(folder, *parts, name=f"from{len([*folder.iterdir()])}")
    return import_files(pool, paths, "run", **{"along": "time"} | options)


def meanwhile(monkeypatch, change):
    """Between an import's checks and its copying."""
    create = _joining.Join._create

    def change_and_create(*args):
        monkeypatch.undo()
        change()
        return create(*args)

    monkeypatch.setattr(_joining.Join, "_create", change_and_create)


# A file for each variable.


def test_variables_may_be_cut_into_different_periods(pool, tmp_path):
    parts = [
        steps(5, 8, "temp"),
        steps(0, 8, "ssh", "heat"),
        ocean(8)[["depth"]],
        steps(0, 5, "temp"),
    ]
    load(pool, tmp_path, *parts)
    xr.testing.assert_identical(stored(pool), ocean(8))


@pytest.mark.parametrize("flags", [[], ["--along=time"]])
def test_a_variable_is_added_later(stand_ins, pool, tmp_path, flags):
    first, *others = save(
        tmp_path, steps(0, 8, "temp"), steps(0, 8, "ssh", "heat"), ocean(8)[["depth"]]
    )
    import_dataset(pool, first, "run")
    pool.chmod("run/temp", 0o600)
    with pytest.raises(saltpan.AlreadyExists, match="--append"):
        import_files(pool, others, "run", along="time")
    stand_ins.command("import", *others, "run", "--append", *flags)
    xr.testing.assert_identical(stored(pool), ocean(8))
    assert pool.open("run/ssh").mode == 0o600
    assert pool.list(STAGING_PREFIX) == []


def test_a_file_without_time_is_added_later(pool, tmp_path):
    load(pool, tmp_path, ocean(8).drop_vars("depth"))
    assert load(pool, tmp_path, ocean(8)[["depth"]], append=True) == ["run/depth"]
    xr.testing.assert_identical(stored(pool), ocean(8))


@pytest.mark.parametrize("append", [False, True])
@pytest.mark.parametrize("lacking", ["early", "late"])
def test_a_variable_that_lacks_some_steps_needs_a_flag(pool, tmp_path, append, lacking):
    parts, gap = [steps(0, 3), steps(3, 8)], slice(0, 3) if lacking == "early" else slice(3, 8)
    parts[lacking == "late"] = parts[lacking == "late"].drop_vars("ssh")
    if append:
        load(pool, tmp_path, parts.pop(0))
    with pytest.raises(
        ValueError, match=rf"'ssh' .* at time 2000-01-0{gap.start + 1}.*--allow-gaps"
    ):
        load(pool, tmp_path, *parts, append=append)
    load(pool, tmp_path, *parts, append=append, allow_gaps=True)
    (expected := ocean(8)).ssh[gap] = np.nan
    xr.testing.assert_identical(stored(pool), expected)
    load(pool, tmp_path, steps(gap.start, gap.stop, "ssh"), append=True, overlap="last")
    xr.testing.assert_identical(stored(pool), ocean(8))


def test_variables_without_times_are_joined_only_if_their_lengths_agree(pool, tmp_path):
    def bare(*args):
        return steps(*args).drop_vars(["time", "time_bnds"])

    join = partial(load, pool, tmp_path, by="order")
    with pytest.raises(ValueError, match=r"have 4 steps along 'time'.* have 3"):
        join(bare(0, 2, "temp"), bare(2, 4, "temp"), bare(0, 3, "ssh"))
    join(bare(0, 2, "temp"), bare(0, 3, "ssh"), bare(2, 4, "temp"), bare(3, 4, "ssh"))
    with pytest.raises(ValueError, match="has 4 steps along 'time', the files have 3"):
        join(bare(0, 3, "heat"), append=True, allow_gaps=True)
    join(bare(0, 4, "heat"), append=True)
    xr.testing.assert_identical(stored(pool), bare(0, 4, "temp", "ssh", "heat"))


def test_bounds_from_another_file_than_their_time_keep_their_dates(pool, tmp_path):
    bare, later = steps(0, 8, "temp").drop_vars("time_bnds"), steps(0, 8, "ssh")
    attrs = later.time.attrs | {"units": "days since 1999-12-01"}
    later = later.assign_coords(time=("time", later.time.values + 31, attrs))
    later.time_bnds.values += 31
    load(pool, tmp_path, bare, later)
    xr.testing.assert_equal(stored(pool).time_bnds, ocean(8).time_bnds)


def test_two_grids_with_one_name_are_kept_apart(stand_ins, pool, tmp_path):
    """NEMO's `nav_lat`, and CMIP's `latitude`, differ between tracers and velocities."""
    tracers, velocities = steps(0, 8, "temp"), steps(0, 8, "ssh")
    velocities.lat.values += 0.5
    paths = save(tmp_path, tracers, velocities)
    with pytest.raises(ValueError, match=r"'lat' has other values.*`--append` and `--rename`"):
        import_files(pool, paths, "run", along="time", overlap="last")
    import_dataset(pool, paths[0], "run")
    command = ["import", paths[1], "run", "--append"]
    refusal = stand_ins.command(*command, check=False).stderr
    stand_ins.command(*command, *shlex.split(refusal.split("`")[1]))
    np.testing.assert_array_equal(stored(pool).lat_2, velocities.lat)
    assert [pool.open(f"run/{it}").attrs["coordinates"] for it in ("temp", "ssh")] == [
        "lat",
        "lat_2",
    ]


def test_a_static_file_with_a_dummy_time_is_added_without_it(pool, tmp_path):
    static = ocean(8)[["depth"]].assign_coords(time=("time", [0.0], DAYS))
    with pytest.raises(ValueError, match="add it with `--append --drop time`"):
        load(pool, tmp_path, ocean(8).drop_vars("depth"), static)
    load(pool, tmp_path, ocean(8).drop_vars("depth"))
    load(pool, tmp_path, static, append=True, drop="time")
    xr.testing.assert_identical(stored(pool), ocean(8))


def test_a_variable_with_other_steps_is_added_along_a_time_of_its_own(pool, tmp_path):
    load(pool, tmp_path, steps(0, 2, "ssh"))
    options = {"rename": {"time": "day", "time_bnds": "day_bnds"}, "along": "day", "append": True}
    load(pool, tmp_path, steps(0, 3, "heat"), steps(3, 5, "heat"), **options)
    load(pool, tmp_path, steps(5, 8, "heat"), **options)
    run = stored(pool)
    assert (run.sizes["time"], run.heat.dims, run.day.bounds) == (2, ("day",), "day_bnds")
    np.testing.assert_array_equal(run.heat, ocean(8).heat)


def test_a_month_that_is_missing_gets_a_warning(pool, tmp_path):
    with pytest.warns(UserWarning, match=r"time jumps between .*0001.nc and .*0002.nc"):
        load(pool, tmp_path, *(steps(day, day + 1) for day in (0, 1, 3, 4)))


def test_one_dimension_cannot_have_two_lengths(pool, tmp_path):
    parts = xr.Dataset({"a": ("level", [1, 2])}), xr.Dataset({"b": ("level", [1, 2, 3])})
    with pytest.raises(ValueError, match=r"'level' has length 3, not 2.*--rename level=level_2"):
        load(pool, tmp_path, *parts, along=())


@pytest.mark.parametrize("change", ["append", "relabel", "same name"])
def test_a_variable_is_not_added_to_a_dataset_that_has_changed(pool, tmp_path, monkeypatch, change):
    load(pool, tmp_path, steps(0, 4, "temp"))

    def append():
        with pool.open("run/time").append(1) as rows:
            rows[:] = 4.5

    changes = {
        "append": append,
        "relabel": lambda: pool.open("run/time").__setitem__(0, -1),
        "same name": lambda: pool.create("run/heat", 1),
    }
    meanwhile(monkeypatch, changes[change])
    with pytest.raises((saltpan.Refused, saltpan.AlreadyExists)):
        load(pool, tmp_path, steps(0, 4, "ssh", "heat"), append=True)
    assert "run/ssh" not in pool


# A new dimension.


def test_a_scalar_time_becomes_a_dimension_with_its_bounds(pool, tmp_path):
    whole = ocean(8).set_coords("depth")
    whole.coords["valid"] = "time", whole.time.values + 2, DAYS
    load(pool, tmp_path, whole.isel(time=0))
    load(pool, tmp_path, *(whole.isel(time=day) for day in range(1, 8)), append=True)
    xr.testing.assert_identical(stored(pool), whole)
    with pytest.raises(ValueError, match="repeats time 2000-01-08"):
        load(pool, tmp_path, whole.isel(time=7), append=True)
    for name in ("out.nc", "out.zarr"):
        export_dataset(pool, "run", tmp_path / name)
        xr.testing.assert_identical(xr.load_dataset(tmp_path / name, decode_times=False), whole)


def test_two_scalars_become_two_dimensions(pool, tmp_path):
    whole = ocean()[["temp"]]
    parts = [whole.isel(time=day, z=level) for level in (1, 0) for day in (2, 0, 3, 1)]
    load(pool, tmp_path, *parts, along=["time", "z"])
    xr.testing.assert_identical(stored(pool), whole)


def members(count):
    return [ocean(seed=n)[["ssh", "time_bnds"]].drop_vars("lat") for n in range(count)]


@pytest.mark.parametrize("labelled_by", ["variable", "attribute", "name"])
def test_members_of_an_ensemble_are_told_apart(pool, tmp_path, labelled_by):
    paths, labels = [], ["r1", "r2", "r10"]
    for label, member in zip(labels, members(3), strict=True):
        if labelled_by == "variable":
            member = member.assign_coords(member=label.ljust(3, "_"))
        member.attrs |= {"member": label} if labelled_by == "attribute" else {}
        paths += save(tmp_path, member.isel(time=[2, 3]), member.isel(time=[0, 1]), name=label)
    from_name = {"member": r"/(r\d+)-"} if labelled_by == "name" else {}
    import_files(pool, paths[:4], "run", along=["member", "time"], from_name=from_name)
    with pytest.raises(ValueError, match="give `--along member` first"):
        import_files(
            pool, paths[4:], "run", along=["time", "member"], from_name=from_name, append=True
        )
    import_files(pool, paths[4:], "run", along=["member", "time"], from_name=from_name, append=True)
    run = stored(pool)
    assert [each.rstrip("_") for each in run.member.values] == labels
    assert (run.ssh.dims[:2], run.time_bnds.dims) == (("member", "time"), ("time", "nv"))
    np.testing.assert_array_equal(run.ssh, [each.ssh for each in members(3)])


def test_members_with_no_labels_come_in_the_order_given(pool, tmp_path):
    given = [each.assign_coords(seed=n, height=2.0) for n, each in enumerate(members(3))]
    with pytest.raises(ValueError, match="an attribute 'member'; pass `--by order`"):
        load(pool, tmp_path, *given[:2], along="member")
    load(pool, tmp_path, *given[:2], along="member", by="order")
    load(pool, tmp_path, given[2], along="member", by="order", append=True, start=2)
    expected = xr.concat(given, "member", ["ssh"], ["seed"], compat="equals")
    xr.testing.assert_identical(stored(pool), expected)


def test_members_that_each_lack_a_file_are_not_mixed(pool, tmp_path):
    how = {"along": ["member", "time"], "by": {"member": "order"}}
    for number, half in [(0, 0), (1, 0), (1, 1), (2, 1)]:
        part = members(3)[number].isel(time=[2 * half, 2 * half + 1])
        part.to_netcdf(tmp_path / f"run{number}_{2000 + half}.nc")
    with pytest.raises(ValueError, match=r"run1_2000.nc and .*run1_2001.nc .*--from-name"):
        import_files(pool, sorted(tmp_path.iterdir()), "run", **how)


def test_a_variable_that_lacks_the_dimension_can_be_given_it(pool, tmp_path):
    """Satellite products have one time in each file, and fields without it."""
    whole = steps(0, 3, "ssh")
    days = [whole.isel(time=[n]).assign(ssh=whole.ssh[n].drop_vars("time")) for n in range(3)]
    with pytest.raises(
        ValueError, match=r"'ssh' has other values \(.*, not .*\); pass `--stack ssh`"
    ):
        load(pool, tmp_path, *days[:2])
    load(pool, tmp_path, *days[:2], stack="ssh")
    with pytest.raises(ValueError, match="pass `--stack ssh`"):
        load(pool, tmp_path, days[2], append=True)
    load(pool, tmp_path, days[2], append=True, stack="ssh")
    xr.testing.assert_identical(stored(pool), whole)


# Restarts.


@pytest.mark.parametrize("append", [False, True])
def test_steps_that_a_restart_repeats_exactly_are_dropped_only_if_that_is_asked_for(
    pool, tmp_path, append
):
    parts = [steps(0, 4), steps(2, 6), steps(5, 8)]
    if append:
        load(pool, tmp_path, parts.pop(0))
    with pytest.raises(ValueError, match=r"repeats time 2000-01-03.*--overlap first"):
        load(pool, tmp_path, *parts, append=append)
    with pytest.warns(UserWarning, match="drops 3 repeated steps, such as time 2000-01-03"):
        load(pool, tmp_path, *parts, append=append, overlap="first")
    xr.testing.assert_identical(stored(pool), ocean(8))


@pytest.mark.parametrize("append", [False, True])
@pytest.mark.parametrize("overlap", ["first", "last"])
def test_steps_that_a_restart_changed_need_a_choice(pool, tmp_path, append, overlap):
    parts = [steps(0, 5), steps(3, 8)]
    spoilt = parts[overlap == "first"].ssh.loc[4.5]
    spoilt[5, 7] = np.nextafter(spoilt[5, 7].item(), 9e9, dtype="f4")
    if append:
        load(pool, tmp_path, parts.pop(0))
    with pytest.raises(ValueError, match=r"repeats time 2000-01-04.*--overlap last"):
        load(pool, tmp_path, *parts, append=append)
    load(pool, tmp_path, *parts, append=append, overlap=overlap)
    xr.testing.assert_identical(stored(pool), ocean(8))


def test_a_model_that_was_restarted_into_the_same_file(pool, tmp_path):
    file = ocean(8).isel(time=[0, 1, 2, 3, 4, 2, 3, 4, 5, 6, 7]).copy(deep=True)
    file.ssh[2:5] = 0
    with pytest.raises(ValueError, match="repeats time 2000-01-03"):
        load(pool, tmp_path, file)
    load(pool, tmp_path, file, overlap="last")
    xr.testing.assert_identical(stored(pool), ocean(8))


def test_a_whole_folder_can_be_appended_again_as_it_grows(pool, tmp_path):
    paths = save(tmp_path, *(steps(day, day + 2) for day in range(0, 8, 2)))
    import_files(pool, paths[:2], "run", along="time")
    for _ in range(2):
        import_files(pool, paths, "run", along="time", append=True, overlap="first")
        xr.testing.assert_identical(stored(pool), ocean(8))


def test_steps_along_an_inner_axis_are_replaced_as_the_refusal_says(pool, tmp_path):
    early, late = (each.transpose(..., "time") for each in (steps(0, 5), steps(3, 8)))
    early.ssh[..., 4] = 0
    load(pool, tmp_path, early)
    with pytest.raises(ValueError, match="pass `--overlap first`, and afterwards"):
        load(pool, tmp_path, late, append=True, overlap="last")
    for overlap in ("first", "last"):
        load(pool, tmp_path, late, append=True, overlap=overlap)
    xr.testing.assert_identical(stored(pool), ocean(8).transpose(..., "time"))


# Grids and ranges.

LAT = np.array([-88.3, -0.1, 0, 44.15])


def on_grid(day, lat, **encoding):
    part = xr.Dataset(
        {"v": (("time", "lat"), np.full((1, len(lat)), day))}, {"time": [day], "lat": lat}
    )
    part.lat.encoding = encoding
    return part


@pytest.mark.parametrize("append", [False, True])
@pytest.mark.parametrize(
    "later",
    [
        on_grid(1, LAT.astype("f4")),
        on_grid(1, np.nextafter(LAT, 99)),
        on_grid(1, LAT + 1e-14),
        on_grid(1, LAT, _FillValue=-999.0),
    ],
    ids=["type", "last bit", "near zero", "fill"],
)
def test_a_grid_may_differ_by_round_off(pool, tmp_path, later, append):
    warnings.filterwarnings("ignore", ".*round-off")
    parts = [on_grid(0, LAT), later]
    if append:
        load(pool, tmp_path, parts.pop(0))
    load(pool, tmp_path, *parts, append=append)
    assert (stored(pool).lat.values.tolist(), stored(pool).v.shape) == (LAT.tolist(), (2, 4))


def test_the_most_precise_grid_is_kept(pool, tmp_path):
    with pytest.warns(UserWarning, match="lat differ by round-off"):
        load(pool, tmp_path, on_grid(0, LAT.astype("f4")), on_grid(1, LAT))
    assert stored(pool).lat.values.tolist() == LAT.tolist()


@pytest.mark.parametrize(
    ("one", "other"),
    [
        (LAT, LAT + 1e-9),
        (LAT, LAT[::-1]),
        (LAT, np.where(LAT == 0, np.nan, LAT)),
        (np.arange(4, dtype="f4") / 2 + 5e6, np.arange(1, 5, dtype="f4") / 2 + 5e6),
        (np.array([20010102], "f4"), np.array([20010104], "f4")),
        (np.array([2**62]), np.array([2**62 + 1])),
    ],
    ids=["moved", "reversed", "masked", "a cell of the last bit", "dates", "integers"],
)
def test_another_grid_is_not_taken_for_round_off(pool, tmp_path, one, other):
    with pytest.raises(ValueError, match="'lat' has other values"):
        load(pool, tmp_path, on_grid(0, one), on_grid(1, other), overlap="first")


def ranged(day, values, low, high, dtype, as_range):
    limits = np.array([low, high], dtype)
    attrs = (
        {"valid_range": limits} if as_range else {"valid_min": limits[0], "valid_max": limits[1]}
    )
    return xr.Dataset({"p": (("time", "x"), np.array([values], dtype), attrs)}, {"time": [day]})


@pytest.mark.parametrize("form", [("f4", False), ("i2", True)])
def test_an_append_widens_a_valid_range_without_a_rewrite(pool, tmp_path, form):
    load(pool, tmp_path, ranged(0, [0, 1], 0, 1, *form))
    array = pool.open("run/p")
    load(
        pool,
        tmp_path,
        ranged(1, [-1, 0], -1, 0, *form),
        ranged(2, [1, 2], 1, 2, *form),
        append=True,
    )
    assert array[:].tolist() == [[0, 1], [-1, 0], [1, 2]]
    limits = [value for key, value in array.attrs.items() if key.startswith("valid")]
    assert (np.ravel(limits).tolist(), np.ravel(limits).dtype) == ([-1, 2], form[0])


@pytest.mark.parametrize("when", ["before", "meanwhile"])
def test_a_wider_range_makes_no_stored_value_valid(pool, tmp_path, monkeypatch, when):
    def store_an_invalid_value():
        pool.open("run/p")[0, 0] = 2

    load(pool, tmp_path, ranged(0, [0, 1], 0, 1, "f4", False))
    store_an_invalid_value() if when == "before" else meanwhile(monkeypatch, store_an_invalid_value)
    with pytest.raises(OSError if when == "before" else saltpan.Refused):
        load(pool, tmp_path, ranged(1, [0, 3], 0, 3, "f4", False), append=True)
    assert (pool.open("run/p").attrs["valid_max"], len(pool.open("run/p"))) == (1, 1)


def test_packing_that_is_written_as_text_is_not_guessed_at(pool, tmp_path):
    parts = [xr.Dataset({"u": ("time", [8], {"scale_factor": it})}) for it in ("0.5", "0.25")]
    with pytest.raises(ValueError, match=r"scale_factor '0.25', not '0.5'.*make it a number"):
        load(pool, tmp_path, *parts, by="order")

"""What commands do to the user's files, and whether what they read from files is right."""

import grp
import json
import os
import pwd
import shutil
import stat
import subprocess
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

from saltpan import housekeeping, transfer
from saltpan.transfer import (
    _copying,
    _joining,
    export_dataset,
    import_dataset,
    import_files,
)
from saltpan.transfer.export import _replacing
from saltpan.xarray import write_dataset
from standins import COMMAND
from support import NOBODY, as_user


def opened(pool, name="d", **options):
    return xr.open_dataset(name, engine="saltpan", pool=pool, **options)


@pytest.fixture(params=["renameat2", "as on NFS"])
def any_file_system(request, monkeypatch):
    if request.param == "as on NFS":
        monkeypatch.setattr(_replacing, "_rename_with", lambda *_: False)


# Exports.


@pytest.mark.parametrize("stray", ["thesis.tex", "v/notes.txt", "runs/2031", "v/plots/1"])
def test_an_export_keeps_a_store_that_has_other_files_in_it(pool, tmp_path, stray):
    pool.create("d/v", 2)[:] = 1
    export_dataset(pool, "d", path := tmp_path / "d.zarr")
    (path / stray).parent.mkdir(exist_ok=True)
    (path / stray).write_text("years of work")
    with pytest.raises(FileExistsError, match=stray):
        export_dataset(pool, "d", path, overwrite=True)
    assert (path / stray).exists()


def test_a_split_export_keeps_other_exports_that_are_numbered_like_it(pool, tmp_path):
    pool.create("d/v", 2, dims=["time"])
    export_dataset(pool, "d", tmp_path / "run-00.nc")
    with pytest.raises(FileExistsError, match="delete it yourself"):
        export_dataset(pool, "d", tmp_path / "run.nc", split=("time", 1), overwrite=True)


@pytest.mark.parametrize("name", ["out.nc", "out.zarr"])
def test_what_takes_the_name_at_the_last_moment_stays(
    pool, tmp_path, monkeypatch, any_file_system, name
):
    pool.create("d/v", 2)
    move_in = _replacing._move_in

    def too_late(*args):
        (tmp_path / name).write_text("another job's result")
        move_in(*args)

    monkeypatch.setattr(_replacing, "_move_in", too_late)
    with pytest.raises(FileExistsError):
        export_dataset(pool, "d", tmp_path / name)
    assert [each.read_text() for each in tmp_path.iterdir()] == ["another job's result"]


@pytest.mark.parametrize("split", [None, ("time", 1)], ids=["whole", "split"])
@pytest.mark.parametrize("suffix", ["nc", "zarr"])
def test_the_old_export_is_deleted_only_when_the_new_one_is_synced(
    pool, tmp_path, monkeypatch, any_file_system, suffix, split
):
    pool.create("d/v", 2, dims=["time"])[:] = 1
    export_dataset(pool, "d", tmp_path / f"out.{suffix}", split=split)
    synced, named = set(), []

    def fsync(descriptor):
        synced.add(inode := os.fstat(descriptor).st_ino)
        if inode == tmp_path.stat().st_ino:
            named.append({each.stat().st_ino for each in tmp_path.rglob("*")})

    old = {each.stat().st_ino for each in tmp_path.rglob("*")}
    monkeypatch.setattr(os, "fsync", fsync)
    export_dataset(pool, "d", tmp_path / f"out.{suffix}", split=split, overwrite=True)
    new = {each.stat().st_ino for each in tmp_path.rglob("*")}
    assert new <= synced
    assert new <= named[0]
    assert old <= named[0] or (suffix, split) == ("nc", None)  # One rename replaces a file.


KILLED_AFTER_A_RENAME = """
    from pathlib import Path
    from saltpan.transfer.export import _replacing, export_dataset

    def killing(rename):
        def call(*args):
            result = rename(*args)
            if result and ".zarr" in Path(args[-1]).name and not next(left):
                os.kill(os.getpid(), 9)
            return result
        return call

    left = iter(range(int(sys.argv[2]), -1, -1))
    Path.replace = killing(Path.replace)
    _replacing._rename_with = killing(_replacing._rename_with)
    split = ("time", 1) if sys.argv[3] == "split" else None
    export_dataset(pool, "d", sys.argv[1], split=split, overwrite=True)
"""


def test_a_store_keeps_its_name_although_its_export_is_killed(stand_ins, pool, tmp_path):
    pool.create("d/v", 2, dims=["time"])[:] = 1
    export_dataset(pool, "d", path := tmp_path / "out.zarr")
    assert stand_ins.start(0, KILLED_AFTER_A_RENAME, path, 0, "whole").wait() == -9
    assert zarr.open(path, mode="r")["v"][:].tolist() == [1, 1]


@pytest.mark.parametrize("renames", [0, 2])
def test_a_series_whose_export_is_killed_is_plainly_incomplete(stand_ins, pool, tmp_path, renames):
    pool.create("d/v", 2, dims=["time"])[:] = 1
    export_dataset(pool, "d", path := tmp_path / "out.zarr", split=("time", 1))
    pool.open("d/v")[:] = 2
    assert stand_ins.start(0, KILLED_AFTER_A_RENAME, path, renames, "split").wait() == -9
    visible = [*tmp_path.glob("out-*.zarr"), *tmp_path.glob("out.zarr.replaced-*/*")]
    assert sum(zarr.open(each, mode="r")["v"][0] == 1 for each in visible) == 2
    assert not (tmp_path / "out-0.zarr").exists()


def test_an_ordinary_user_replaces_an_export_in_a_drop_box(pool, public_dir, second_user):
    pool.create("d/v", 2, mode=0o644)[:] = 1
    export_dataset(pool, "d", public_dir / "imports-all-it-needs.nc")
    public_dir.chmod(0o733)
    with as_user():
        export_dataset(pool, "d", path := public_dir / "d.nc")
        path.chmod(0o600)
        export_dataset(pool, "d", path, overwrite=True)
    assert (path.stat().st_uid, stat.S_IMODE(path.stat().st_mode)) == (NOBODY, 0o600)


# Names.


def test_an_empty_name_restores_nothing(stand_ins, pool):
    (array := pool.create("d/v", 1))[0] = 1
    pool.create_snapshot("s")
    array[0] = 2
    assert stand_ins.command("restore", "--snapshot=s", "", check=False).returncode == 2
    with pytest.raises(ValueError, match="no name"):
        housekeeping.restore_snapshot(pool, "s", "d", to="/")
    with pytest.raises(ValueError, match="all of them"):
        housekeeping.truncate(pool, "/", 0, along="time")
    assert pool.open("d/v")[0] == 2


def test_a_restore_under_another_name_keeps_the_variables_names(pool):
    pool.create("d/a", 1)
    pool.create_snapshot("s")
    assert housekeeping.restore_snapshot(pool, "s", "/d", to="e") == ["e/a"]


# The folder of a pool of stand-ins.


def up(dir, *flags):
    try:
        return subprocess.run(
            [COMMAND, "--pool", dir, "up", *flags], capture_output=True, text=True
        )
    finally:
        subprocess.run([COMMAND, "--pool", dir, "down"], capture_output=True)


@pytest.mark.parametrize("text", ["", "The founding of the institute"])
def test_up_deletes_nothing_beside_a_file_that_is_called_founding(public_dir, text):
    (dir := public_dir / "mine").mkdir(0o755)
    for name, content in {"founding": text, "key": "mine"}.items():
        (dir / name).write_text(content)
    assert "in the way" in up(dir, "--nodes=1").stderr
    assert [(dir / name).read_text() for name in ("founding", "key")] == [text, "mine"]


def test_up_founds_a_pool_again_only_if_that_was_left_unfinished(public_dir):
    dir = public_dir / "pool"
    assert up(dir, "--nodes=1").returncode == 0
    key = (dir / "key").read_text()
    (dir / "founding").touch()
    assert (up(dir, "--nodes=1").returncode, (dir / "key").read_text()) == (0, key)
    (dir / "founding").write_text("saltpan is making a pool here, which has no data yet\n")
    assert up(dir, "--nodes=1").returncode == 0
    assert (dir / "key").read_text() != key


@pytest.mark.parametrize("how", ["whole pool", "open to all", "parent", "link", "log"])
def test_up_refuses_a_folder_that_another_user_can_have_prepared(public_dir, second_user, how):
    dir, flags = public_dir / "theirs" / "pool", ["--nodes=1"]
    dir.mkdir(0o755, parents=True)
    if how == "whole pool":
        up(dir, flags.pop())
        os.chown(dir, second_user, -1)
    elif how == "open to all":
        dir.chmod(0o1777)
    elif how == "parent":
        os.chown(dir.parent, second_user, -1)
    else:
        link = public_dir / "link" if how == "link" else dir / "log"
        link.symlink_to(dir.parent)
        os.lchown(link, second_user, -1)
        dir = link if how == "link" else dir
    assert "choose a directory of your own" in up(dir, *flags).stderr


def test_up_does_not_take_a_group_for_private_by_its_number(public_dir, second_user):
    if grp.getgrgid(second_user).gr_name == pwd.getpwuid(second_user).pw_name:
        pytest.skip("this user's number is that of a private group")
    (dir := public_dir / "pool").mkdir()
    os.chown(dir, second_user, second_user)
    dir.chmod(0o775)
    command = [shutil.copy(COMMAND, public_dir), "--pool", dir]
    options = {"user": second_user, "cwd": "/", "capture_output": True, "text": True}
    done = subprocess.run([*command, "up", "--nodes=1"], **options)
    subprocess.run([*command, "down"], **options)
    assert "other users can write" in done.stderr


def test_down_stops_nothing_that_another_users_folder_leads_to(start_pool, public_dir, second_user):
    ours, dir = start_pool(1), public_dir / "theirs"
    shutil.copytree(ours.dir / "conf", dir / "conf")
    (dir / "key").touch()
    (dir / "run").symlink_to(ours.dir / "run")
    os.chown(dir, second_user, -1)
    down = subprocess.run([COMMAND, "--pool", dir, "down"], capture_output=True, text=True)
    assert "belongs to user" in down.stderr
    assert ours.connect(0).list() == []


@pytest.mark.parametrize("link", [os.symlink, os.link])
def test_exec_writes_through_no_link_that_a_pools_folder_names(
    stand_ins, public_dir, second_user, link
):
    """It writes to a file in the node's cgroup, and the folder's owner says where that is."""
    (thesis := public_dir / "thesis").write_text("years of work")
    (dir := public_dir / "theirs").mkdir()
    config = shutil.copytree(stand_ins.dir / "conf", dir / "conf") / "node-0.toml"
    lines = [line for line in config.read_text().splitlines() if not line.startswith("cgroup")]
    config.write_text("\n".join([f'cgroup = "{dir}"', *lines]))
    link(thesis, dir / "cgroup.procs")
    os.chown(dir, second_user, -1)
    subprocess.run([COMMAND, "--pool", dir, "exec", "--node=0", "--", "true"])
    assert thesis.read_text() == "years of work"


# Imports.


@pytest.mark.parametrize("format", ["CLASSIC", "64BIT_OFFSET", "64BIT_DATA"])
@pytest.mark.parametrize("kinds", [["i1"], ["i2", "i1", "f8"], []], ids=str)
def test_a_classic_file_needs_every_byte_of_its_values_and_no_more(pool, tmp_path, format, kinds):
    with netCDF4.Dataset(path := tmp_path / "in.nc", "w", format=f"NETCDF3_{format}") as file:
        file.title = "Température"
        file.createDimension("time", None)
        file.createDimension("x", 3)
        file.createVariable("x", "i1", "x")[:] = 0x55
        for kind in kinds:
            variable = file.createVariable(kind, kind, ("time", "x"), fill_value=0)
            variable[:5] = np.frombuffer(b"\x55" * 8, kind)[0]
        file.history = "a" * 1001
    end = path.read_bytes().rindex(b"\x55") + 1
    os.truncate(path, end)
    import_dataset(pool, path, "whole")
    os.truncate(path, end - 1)
    with pytest.raises(OSError, match="truncated"):
        import_dataset(pool, path, "short")


@pytest.mark.parametrize(
    ("format", "file", "consolidated"),
    [(2, ".zarray", False), (3, "zarr.json", False), (2, ".zattrs", True)],
)
def test_a_zarr_variable_that_has_lost_its_metadata_is_named(
    pool, tmp_path, format, file, consolidated
):
    dataset, path = xr.Dataset({"u": ("x", [1, 2]), "v": ("x", [3, 4])}), tmp_path / "in.zarr"
    dataset.to_zarr(path, zarr_format=format, consolidated=consolidated)
    (path / "v" / file).unlink()
    with pytest.raises(OSError, match="--drop v"):
        import_dataset(pool, path, "d")
    assert import_dataset(pool, path, "d", drop="v") == ["d/u"]


@pytest.mark.parametrize("moment", ["before its copy", "after its copy"])
def test_files_that_change_during_their_join_are_not_published(pool, tmp_path, monkeypatch, moment):
    def save(day, value):
        xr.Dataset({"v": ("time", [value])}, {"time": [day]}).to_netcdf(tmp_path / f"{day}.nc")
        return tmp_path / f"{day}.nc"

    def copy_beside_a_rerun(*args):
        if moment == "before its copy":
            save(0, 2)
        copy(*args)
        if moment == "after its copy":
            save(0, 2)

    paths, copy = [save(day, 1) for day in range(2)], _joining.Join._copy
    monkeypatch.setattr(_joining.Join, "_copy", copy_beside_a_rerun)
    with pytest.raises(OSError, match=r"0\.nc' changed"):
        import_files(pool, paths, "d", along="time")
    assert pool.list() == []


@pytest.mark.parametrize("append", [False, True], ids=["new", "append"])
def test_a_helper_that_met_no_leader_succeeds_only_if_its_files_are_in(
    pool, tmp_path, monkeypatch, append
):
    """It may start after a short import has ended. Or each task was given another member."""
    for name, value in {"first": 0.0, "ours": 1.0, "theirs": 2.0}.items():
        values = {"v": (("x", "time"), [[value], [np.nan]]), "name": ("time", ["a"])}
        xr.Dataset(values, {"time": [min(value, 1)]}).to_netcdf(tmp_path / f"{name}.nc")
    if append:
        import_dataset(pool, tmp_path / "first.nc", "d")
    monkeypatch.setattr(_joining, "_LEADER_WAIT_S", 0)
    options = {"along": "time", "append": append}
    import_files(pool, [tmp_path / "ours.nc"], "d", **options)
    assert import_files(pool, [tmp_path / "ours.nc"], "d", helper=True, **options) == []
    with pytest.raises(RuntimeError, match="--no-helper"):
        import_files(pool, [tmp_path / "theirs.nc"], "d", helper=True, **options)


def test_a_helper_whose_files_only_end_like_the_dataset_fails(pool, tmp_path, monkeypatch):
    """Members of an ensemble may have their last step in common, such as one that is all masked."""
    for name, (day, value) in {"ours": (0, 1.0), "theirs": (0, 2.0), "last": (1, np.nan)}.items():
        xr.Dataset({"v": ("time", [value])}, {"time": [day]}).to_netcdf(tmp_path / f"{name}.nc")
    ours, theirs = ([tmp_path / f"{name}.nc", tmp_path / "last.nc"] for name in ("ours", "theirs"))
    monkeypatch.setattr(_joining, "_LEADER_WAIT_S", 0)
    import_files(pool, ours, "d", along="time")
    assert import_files(pool, ours, "d", along="time", helper=True) == []
    with pytest.raises(RuntimeError, match="--no-helper"):
        import_files(pool, theirs, "d", along="time", helper=True)


def test_a_store_whose_parent_is_away_for_a_while_is_read_whole(pool, tmp_path, monkeypatch):
    """Nothing in the store shows that afterwards."""
    xr.Dataset({"v": ("x", [1, 2])}).to_zarr(path := tmp_path / "run" / "in.zarr")
    copy = transfer.copy_variables

    def copy_while_away(*args, **options):
        away = path.parent.rename(tmp_path / "away")
        copy(*args, **options)
        away.rename(path.parent)

    monkeypatch.setattr(transfer, "copy_variables", copy_while_away)
    import_dataset(pool, path, "d")
    assert pool.open("d/v")[:].tolist() == [1, 2]


@pytest.mark.parametrize("link", ["v/c/0", "v/c", "v"])
def test_a_broken_link_in_a_store_is_no_unwritten_chunk(pool, tmp_path, link):
    dataset, path = xr.Dataset({"u": ("x", [1, 2]), "v": ("x", [3, 4])}), tmp_path / "in.zarr"
    dataset.to_zarr(path, consolidated=False)
    (path / link).rename(tmp_path / "archived")
    (path / link).symlink_to(tmp_path / "not mounted")
    with pytest.raises(OSError, match="--drop v"):
        import_dataset(pool, path, "d")
    assert import_dataset(pool, path, "d", drop="v") == ["d/u"]


def test_a_backup_that_release_0_1_wrote_is_restored(pool, tmp_path):
    archive = Path(__file__).parents[1] / "formats" / "backup-0.1.tar.xz"
    subprocess.run(["tar", "xf", archive, "--no-same-owner"], cwd=tmp_path, check=True)
    housekeeping.restore_backup(pool, tmp_path / "backup")
    ocean, sparse = opened(pool, "ocean"), pool.open("raw/sparse")
    np.testing.assert_array_equal(ocean.temp, [[20.5, 15], [np.nan, 14.25]])
    assert (ocean.title, ocean.temp.units, ocean.time.dt.day[1]) == ("Océan", "°C", 2)
    assert (ocean["name"].values.tolist(), ocean.h) == (["top", "deep"], 2)
    forecast = opened(pool, "ocean", group="forecast")
    assert (forecast.run, forecast.salt.values.tolist()) == (2, [35, 36])
    assert (sparse.dtype, sparse.mode, sparse.fill_value) == (">f4", 0o600, 7)
    assert np.argwhere(sparse[:] != 7).tolist() == [[1, 5]]
    assert pool.open("raw/records")[:].tolist() == [(1, 2.5)]
    assert pool.open("raw/empty").shape == (0, 2)
    write_dataset(xr.Dataset({"new": ("depth", [1, 2])}), "ocean", mode="a", pool=pool)
    assert opened(pool, "ocean").title == "Océan"


def test_a_backup_from_before_manifests_had_checksums_is_restored(pool, tmp_path):
    pool.create("d/v", 2)[:] = 7
    housekeeping.back_up(pool, "d", tmp_path / "backup")
    path = Path(tmp_path, "backup", "manifest.json")
    [entry] = json.loads(path.read_text())["arrays"]
    old = {
        key: entry[key] for key in entry.keys() - {"id", "position", "scratch", "dims", "storage"}
    }
    path.write_text(json.dumps({"format": 1, "arrays": [old]}))
    housekeeping.restore_backup(pool, path.parent, "d", to="e")
    assert pool.open("e/v")[:].tolist() == [7, 7]


# What reads back.


@pytest.mark.parametrize("is_joined", [False, True])
@pytest.mark.parametrize(
    "encoding",
    [{}, {"dtype": "i2", "add_offset": 273.0, "missing_value": -1}],
    ids=["float", "packed"],
)
def test_a_template_of_an_imported_variable_reads_as_missing(pool, tmp_path, encoding, is_joined):
    dataset, path = xr.Dataset({"v": ("time", [280.0])}), tmp_path / "in.nc"
    dataset.to_netcdf(path, encoding={"v": encoding | {"_FillValue": None}})
    if is_joined:
        import_files(pool, [path], "d", along="time", by="order")
    else:
        import_dataset(pool, path, "d")
    write_dataset(dataset.chunk(), "d", append_dim="time", template=True, pool=pool)
    np.testing.assert_array_equal(opened(pool).v, [280, np.nan])


def test_dask_tells_the_variables_of_two_groups_apart(pool):
    for value, group in enumerate("gh"):
        pool.create(f"d/{group}/v", 2, dims=["x"])[:] = value
    groups = xr.open_groups("d", engine="saltpan", pool=pool, chunks={})
    assert (groups["/h"].v - groups["/g"].v).values.tolist() == [1, 1]


@pytest.mark.parametrize(
    "positions",
    [[-5], [-5, 1], xr.DataArray([4], dims="p"), xr.DataArray([-5], dims="p")],
    ids=range(4),
)
@pytest.mark.parametrize("attrs", [{}, {"scale_factor": 1.0}], ids=["raw", "decoded"])
def test_positions_outside_either_end_raise(pool, positions, attrs):
    pool.create("d/v", (1, 4), dims=["y", "x"], attrs=attrs)[:] = range(4)
    with pytest.raises(IndexError):
        print(opened(pool).v.isel(x=positions).values)
    with pytest.raises(IndexError):
        print(opened(pool).v[:, 1:3].isel(x=[2]).values)
    for inside, expected in [([-4, -1], [0, 3]), (-1, 3), (slice(None, None, -3), [3, 0])]:
        assert opened(pool).v.isel(y=-1, x=inside).values.tolist() == expected
    points = {"y": xr.DataArray([-1, 0], dims="p"), "x": xr.DataArray([-2, 1], dims="p")}
    assert opened(pool).v.isel(points).values.tolist() == [2, 1]


def test_a_slice_backwards_from_before_the_start_is_empty(pool):
    pool.create("d/v", 3, dims=["x"])
    assert opened(pool).v[-4::-1].values.size == opened(pool).v[1:][-4::-1].values.size == 0


@pytest.mark.parametrize("labels", [[0], [10, 0, -10], [0, -10], [180, 270, 0, 90]], ids=str)
def test_a_lone_zero_among_labels_is_one_of_them(pool, labels):
    stored = xr.Dataset({"v": ("x", np.ones(len(labels)))}, {"x": labels})
    write_dataset(stored, "d", pool=pool)
    at = slice(labels.index(0), labels.index(0) + 1)
    with pytest.raises(ValueError, match="'x'"):
        write_dataset(stored.isel(x=at).assign_coords(x=[5]), "d", region={"x": at}, pool=pool)


def test_regions_fill_in_a_coordinate_of_zeros(pool):
    whole = xr.Dataset({"v": ("x", np.ones(3))}, {"x": [10, 20, 30]})
    write_dataset(whole.assign_coords(x=[0, 0, 0]), "d", pool=pool)
    for at in (slice(n, n + 1) for n in range(3)):
        write_dataset(whole.isel(x=at), "d", region={"x": at}, pool=pool)
    assert opened(pool).identical(whole)


@pytest.mark.parametrize("labels", [[10.0, 20.0], [0, 20], ["a", "b"]], ids=str)
def test_a_region_of_one_variable_does_not_relabel_the_others(pool, labels):
    stored = xr.Dataset({"u": ("x", [1, 2]), "v": ("x", [3, 4])}, {"lon": ("x", labels)})
    write_dataset(stored, "d", pool=pool)
    options = {"region": {"x": slice(0, 1)}, "pool": pool}
    with pytest.raises(ValueError, match="'lon'"):
        write_dataset(stored[["u"]].isel(x=[1]), "d", **options)
    write_dataset(stored[["u"]].isel(x=[0]), "d", **options)
    assert opened(pool).identical(stored)
    write_dataset(stored.isel(x=[1]), "d", **options)  # With all that it labels, it may change.
    assert opened(pool).identical(stored.isel(x=[1, 1]))


@pytest.mark.parametrize("labels", [[10.0, 20.0, 30.0], [10, 20, 30], [10, 0, 30]], ids=str)
def test_regions_of_single_variables_fill_in_a_templates_coordinate(pool, labels):
    whole = xr.Dataset({"u": ("x", np.ones(3)), "v": ("x", np.ones(3))}, {"lon": ("x", labels)})
    write_dataset(whole.chunk(), "d", template=True, pool=pool)
    for name, *span in [("u", 0, 1), ("v", 0, 2), ("u", 1, 3), ("v", 2, 3)]:
        region = {"x": slice(*span)}
        write_dataset(whole[[name]].isel(region), "d", region=region, pool=pool)
    assert opened(pool).identical(whole)


def test_undecoded_times_are_appended_with_their_bounds(pool):
    time = ("time", [1], {"units": "days since 2020-01-01", "bounds": "bounds"})
    raw = xr.Dataset({"bounds": (("time", "end"), [[0, 2]])}, {"time": time})
    write_dataset(raw, "d", pool=pool)
    write_dataset(raw, "d", append_dim="time", allow_repeats=True, pool=pool)
    assert pool.open("d/bounds")[:].tolist() == [[0, 2]] * 2


def test_records_may_have_their_fields_in_any_order(pool, tmp_path):
    values = np.array([(1, 2.5, 3)], [("x", "i2"), ("y", "f8"), ("z", "i4")])[["y", "x"]]
    pool.create("d/v", 1, values.dtype)[:] = values
    housekeeping.back_up(pool, "d", tmp_path / "backup")
    housekeeping.restore_backup(pool, tmp_path / "backup", "d", to="e")
    for suffix in ("nc", "zarr"):
        export_dataset(pool, "d", tmp_path / f"out.{suffix}")
        import_dataset(pool, tmp_path / f"out.{suffix}", suffix)
    assert pool.open("e/v").dtype == values.dtype
    assert [pool.open(name)[:].tolist() for name in pool.list()] == [[(2.5, 1)]] * 4


def test_a_masked_element_is_stored_as_numpy_stores_it(pool):
    with pytest.warns(UserWarning, match="masked"):
        pool.create("a", 1)[0] = np.ma.masked
    assert np.isnan(pool.open("a")[0])


def test_a_copy_call_does_not_wrap_a_scalar_round(pool):
    with pytest.raises(OverflowError), pool.create("a", 1, "i4").write().copying() as transaction:
        transaction.write_from(np.int64(3_000_000_000))


@pytest.mark.parametrize("suffix", ["nc", "zarr"])
def test_an_export_writes_back_as_it_goes(pool, tmp_path, monkeypatch, suffix):
    """Dirty pages count against the node's cap, and the kernel may kill before it writes them."""
    pool.create("d/v", 32 << 20, "u1")[:] = np.random.default_rng(0).integers(256, size=32 << 20)
    synced, dirty_bytes, copy_tile = {}, [], _copying._copy_tile

    def fdatasync(descriptor):
        synced[os.fstat(descriptor).st_ino] = os.fstat(descriptor).st_size

    def copying(*args):
        copied = copy_tile(*args)
        files = [each.stat() for each in tmp_path.rglob("*") if each.is_file()]
        dirty_bytes.append(sum(each.st_size - synced.get(each.st_ino, 0) for each in files))
        return copied

    monkeypatch.setattr(os, "fdatasync", fdatasync)
    monkeypatch.setattr(_copying, "_copy_tile", copying)
    export_dataset(pool, "d", tmp_path / f"out.{suffix}", jobs=1)
    assert len(dirty_bytes) > 1
    assert max(dirty_bytes) < 1 << 20

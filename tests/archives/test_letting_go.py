"""Nothing replaces a file, deletes a store or says that files can go, on weak evidence."""

import contextlib
import os
import re
import shutil
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import saltpan
from archives.sources import field, run_of, write
from saltpan._staging import Stage
from saltpan.transfer import archive, export_dataset, import_dataset, import_files, stage
from saltpan.transfer.in_place import staging
from saltpan.transfer.in_place.release import releasing
from standins import StandIns, wait_until

APPEND = {"along": "time", "append": True, "in_place": True, "overlap": "last"}
pytestmark = pytest.mark.filterwarnings("ignore:.*repeated step", "ignore:Consolidated metadata")
as_root = pytest.mark.skipif(os.geteuid() != 0, reason="mounts take root")


def _copy(source, target, how):
    if source.is_dir():
        return shutil.copytree(source, target, copy_function=how)
    how(source, target)
    return target


@pytest.mark.parametrize("is_inside", [True, False])
@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
def test_an_export_knows_a_file_by_another_hard_link(pool, folder, public_dir, name, is_inside):
    """TIR8 and SIB6."""
    path, other = write(run := run_of(6), folder / name), folder if is_inside else public_dir
    linked = _copy(path, other / f"linked-{name}", os.link)
    (other / "copies").mkdir()
    copied = _copy(path, other / "copies" / name, shutil.copy2)
    import_files(pool, [path], "d", in_place=True)
    with pytest.raises(FileExistsError, match="is read in place"):
        export_dataset(pool, "d", linked, variables=["temp"], overwrite=True)
    export_dataset(pool, "d", copied, variables=["temp"], overwrite=True)
    stage(pool, "d")
    np.testing.assert_array_equal(pool.open("d/depth")[:], run.depth)


@as_root
@pytest.mark.parametrize("name", ["a.nc", "a.zarr", "store"])
def test_k106_an_export_knows_a_file_through_a_mount_that_no_table_explains(
    stand_ins, pool, folder, tmp_path, name
):
    path = write(run := run_of(6), folder / name.replace("store", "a.nc"))
    import_files(pool, [path], "d", in_place=True)
    if name == "store":
        path = Path(archive(pool, "d", to="files").url)
    script = 'mount --bind "$1" "$2" && umount -l /proc && exec python -m saltpan.cli export d "$3"'
    seen = tmp_path / path.relative_to(folder.parent)
    command = ["unshare", "-m", "sh", "-c", f"{script} --variables temp --overwrite", "sh"]
    done = subprocess.run(
        [*command, folder.parent, tmp_path, seen], env=stand_ins.env, capture_output=True, text=True
    )
    assert "is read in place" in done.stderr
    np.testing.assert_array_equal(pool.open("d/depth")[:], run.depth)


def _release(pool, way, name, **options):
    if way == "keep":
        return stage(pool, name, keep=True, **options)
    return archive(pool, name, to="files", **options)


@pytest.mark.parametrize("way", ["keep", "archive"])
@pytest.mark.parametrize("other", ["snapshot", "clone", "clone's snapshot", "source", "import"])
def test_k110_files_are_not_declared_free_while_others_need_them(pool, folder, way, other):
    path, own, named = write(run := run_of(6), folder / "a.nc"), "d", "array 'd2/"
    import_files(pool, [path], "d", in_place=True)
    if other == "import":
        import_files(pool, [path], "d2", in_place=True)
    elif other != "snapshot":
        pool.clone("d", "d2")
    if "snapshot" in other:
        named = "snapshot 'paper'"
        pool.create_snapshot("paper", "d" if other == "snapshot" else "d2")
    if other == "clone's snapshot":
        pool.delete("d2", recursive=True)
    elif other == "source":
        own, named = "d2", "array 'd/"
    for _ in range(2):
        with pytest.raises(ValueError, match=f"also needed by .*{named}.*--leave-others"):
            _release(pool, way, own)
    if "snapshot" in other:
        pool.delete_snapshot("paper")
    else:
        pool.delete({"d": "d2", "d2": "d"}[own], recursive=True)
    _release(pool, way, own)
    path.unlink()
    stage(pool, own)
    np.testing.assert_array_equal(pool.open(f"{own}/temp")[:], run.temp)


def test_k110_what_needs_no_file_or_was_left_on_purpose_is_not_in_the_way(stand_ins, pool, folder):
    import_files(pool, [write(run_of(6), folder / "a.nc")], "d", in_place=True)
    import_files(pool, [write(run_of(6), folder / "b.nc")], "unrelated", in_place=True)
    pool.create_snapshot("of-another", "unrelated")
    pool.clone("d", "twin")
    stand_ins.command("stage", "twin", "--keep", "--leave-others")
    pool.create_snapshot("after", "twin")
    with pool.snapshot("d"):
        archive(pool, "d", to="files")
    pool.create_snapshot("on-the-store", "d")
    stage(pool, "d", keep=True)
    assert pool.open("d/temp").external_bytes == 0


def test_k110_an_import_that_was_given_up_is_not_in_the_way(pool, folder, monkeypatch):
    import_files(pool, [path := write(run_of(6), folder / "a.nc")], "d", in_place=True)

    def interrupt(*_):
        raise KeyboardInterrupt

    monkeypatch.setattr(Stage, "publish_new", interrupt)
    with pytest.raises(KeyboardInterrupt):
        import_files(pool, [path], "again", in_place=True)
    stage(pool, "d", keep=True)
    assert pool.open("d/temp").external_bytes == 0


@pytest.mark.parametrize("change", ["indexed again", "added", "snapshot"])
def test_tir14_keep_fails_if_files_are_taken_up_meanwhile(pool, folder, monkeypatch, change):
    import_files(
        pool, [path := write(run_of(6), folder / "a.nc")], "d", along="time", in_place=True
    )
    more, keep = write(run_of(9, 6), folder / "b.nc"), staging._keep

    def keep_beside_a_change(array, slab):
        if change == "snapshot" and not pool.list_snapshots():
            pool.create_snapshot("late", "d")
        kept = keep(array, slab)
        if change != "snapshot" and array.name == "d/temp":
            import_files(pool, [more if change == "added" else path], "d", **APPEND)
        return kept

    monkeypatch.setattr(staging, "_keep", keep_beside_a_change)
    with pytest.raises(saltpan.Unavailable, match=r"'d/temp' still rest on|snapshot 'late'"):
        stage(pool, "d", keep=True, jobs=1)


@as_root
def test_tir6_a_file_system_that_is_away_is_not_called_lost(pool, folder, public_dir):
    (point := folder / "ocean").mkdir()
    (public_dir / "run").mkdir()
    with contextlib.ExitStack() as mounted:
        subprocess.run(["mount", "--bind", public_dir, point], check=True)
        mounted.callback(subprocess.run, ["umount", point], check=True)
        for name in ("away", "gone"):
            import_files(pool, [write(run_of(3), point / f"run/{name}.nc")], name, in_place=True)
        (point / "run/gone.nc").unlink()
        with pytest.raises(saltpan.RangeLost, match="is gone"):
            pool.open("gone/temp")[:]
    with pytest.raises(saltpan.Unavailable, match="is it mounted"):
        pool.open("away/temp")[:]


@pytest.mark.parametrize("case", ["later steps", "control: the same steps", "control: its file"])
def test_tir6_a_static_variable_is_replaced_only_with_its_bad_file(pool, folder, case):
    paths = [write(run_of(3), folder / "a.nc")]
    if "its file" in case:
        write(run_of(3)[["temp"]], paths[0])
        paths.append(folder / "grid.nc")
        run_of(3)[["depth"]].to_netcdf(paths[-1])
    import_files(pool, paths, "d", along="time", in_place=True)
    paths[-1].unlink()
    run = run_of(6, 3) if case == "later steps" else run_of(3)
    run = run.assign(depth=-run.depth)
    if "its file" in case:
        run[["depth"]].to_netcdf(new := paths[-1])
    else:
        new = write(run, folder / "b.nc")
    if "control" in case:
        with pytest.warns(UserWarning, match="taking 'depth' from these files"):
            import_files(pool, [new], "d", **APPEND)
        np.testing.assert_array_equal(pool.open("d/depth")[:], run.depth)
    else:
        with pytest.raises(Exception, match=r"a\.nc.* is gone"):
            import_files(pool, [new], "d", **APPEND)
        assert len(pool.open("d/temp")) == 3


def test_k103_stand_ins_do_not_take_an_empty_folder_for_an_archive(start_pool, public_dir):
    (cold := public_dir / "cold #1").mkdir()
    (stand_ins := start_pool(1)).command("down")
    said = stand_ins.command("up", "--archive", f"cold=file://{cold}").stdout
    stand_ins.up()
    (pool := stand_ins.connect()).create("a", 1000, "f4")[:] = 1
    with pytest.raises(saltpan.Unavailable, match="is it mounted"):
        archive(pool, "a", to="cold")
    assert not [*cold.iterdir()]
    subprocess.run(re.findall("`(mkdir .*?)`", said)[0], shell=True, check=True)
    assert archive(pool, "a", to="cold").archived_bytes == 4000


def _verdict(stand_ins, store):
    wait_until(lambda: not store.exists() or stand_ins.total("unmapped_stores"), "a verdict", 120)


@pytest.mark.open_bug("K102", cases=["never ran"])
@pytest.mark.parametrize("actor", ["copy", "original", "original, and the copy never ran"])
def test_k102_neither_a_pool_nor_its_copy_deletes_the_others_store(start_pool, public_dir, actor):
    original, values = start_pool(3, "--archive", f"cold=file://{public_dir}"), field(shape=(99,))
    original.connect().create("a", values.shape, values.dtype)[:] = values
    store = Path(archive(original.connect(), "a", to="cold").url)
    original.command("down")
    copy = StandIns(shutil.copytree(original.dir, original.dir.with_name("copy")))
    try:
        if actor == "original":
            copy.up()
            wait_until((store.parent / "shared").exists, "the copy to mark the store")
            copy.command("down")
        first, second = (copy, original) if actor == "copy" else (original, copy)
        first.up()
        first.connect().delete("a")
        _verdict(first, store)
        first.command("down")
        assert store.exists()
        second.up()
        np.testing.assert_array_equal(second.connect().open("a")[:], values)
    finally:
        copy.command("down")


def test_k102_a_pool_that_was_only_renamed_still_deletes_its_stores(start_pool, public_dir):
    original = start_pool(1, "--archive", f"cold=file://{public_dir}")
    original.connect().create("a", 99, "f4")[:] = 1
    store = Path(archive(original.connect(), "a", to="cold").url)
    original.command("down")
    moved = StandIns(original.dir.rename(original.dir.with_name("moved")))
    try:
        moved.up()
        moved.connect().delete("a")
        _verdict(moved, store)
        assert not store.exists()
    finally:
        moved.command("down")
        moved.dir.rename(original.dir)


@pytest.mark.parametrize("way", ["files", "dataset"])
@pytest.mark.parametrize("name", ["ocean #2", "ocean; true", "-ocean's"])
def test_grd1_a_suggested_command_acts_on_the_name_that_it_was_given(
    stand_ins, pool, folder, name, way
):
    xr.Dataset({"temp": ("time", [1.0])}, {"time": [0]}).to_netcdf(path := folder / "a.nc")
    for each in ("ocean", name):
        import_files(pool, [path], each)
    with pytest.raises(saltpan.AlreadyExists) as raised:
        import_files(pool, [path], name) if way == "files" else import_dataset(pool, path, name)
    command = re.findall("`(saltpan rm .*?)`", str(raised.value))[0]
    subprocess.run(command, shell=True, env=stand_ins.env, check=True)
    assert ("ocean/temp" in pool, f"{name}/temp" in pool) == (True, False)


@pytest.mark.open_bug("FLT5", cases=["import"], shows="often")
@pytest.mark.parametrize("way", ["keep", "archive"])
@pytest.mark.parametrize("other", ["snapshot", "clone", "import"])
def test_flt5_the_repeat_of_a_release_that_others_overtook_is_refused(pool, folder, way, other):
    import_files(pool, [path := write(run := run_of(6), folder / "a.nc")], "d", in_place=True)
    with pytest.raises(saltpan.Unavailable, match="took them up meanwhile"):  # noqa: PT012, SIM117
        with releasing(pool, "d", leave_others=False):
            if other == "snapshot":
                pool.create_snapshot("nightly", "d")
            elif other == "clone":
                pool.clone("d", "d2")
            else:
                import_files(pool, [path], "d2", in_place=True)
            _release(pool, way, "d", leave_others=True)
    time.sleep(2)  # For the collection of what `d` has let go.
    refusal = ""
    try:
        _release(pool, way, "d")
    except ValueError as error:
        refusal = str(error)
    assert "also needed by" in refusal
    if other == "snapshot":
        pool.delete_snapshot("nightly")
    else:
        pool.delete("d2", recursive=True)
    _release(pool, way, "d")
    path.unlink()
    np.testing.assert_array_equal(pool.open("d/temp")[:], run.temp)

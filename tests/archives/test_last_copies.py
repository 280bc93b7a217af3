"""A file or a store may be the only copy. No command may lose it, or pass it when it is bad."""

import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

import saltpan
from archives.sources import DIMS, assert_in_place, field, run_of, write
from saltpan.transfer import archive, export_dataset, import_files, stage
from saltpan.transfer.archiving import _metadata
from saltpan.transfer.export import _sources
from saltpan.transfer.in_place import staging
from standins import running, wait_until
from support import as_user

APPEND = {"along": "time", "append": True, "in_place": True, "overlap": "last"}
pytestmark = pytest.mark.filterwarnings("ignore:.*repeated step", "ignore:Consolidated metadata")


@pytest.fixture
def cold():
    with tempfile.TemporaryDirectory(prefix="saltpan-test-", dir="/var/tmp") as root:
        (path := Path(root, "cold")).mkdir()
        yield path


def _archive_on_few_voters(stand_ins, name):
    """Gives the store, and the holders of its table. The directory must outlast them."""
    for _ in range(20):
        stand_ins.wait_for_health()
        voters = {it["id"] for it in stand_ins.status()["nodes"] if it["voter"]}
        sender, before = min({*range(8)} - voters), stand_ins.counters("shards_received_bytes")
        url = archive(stand_ins.connect(sender), name, to="cold").url
        received = np.subtract(stand_ins.counters("shards_received_bytes"), before)
        if len(voters & (holders := {sender, *np.flatnonzero(received).tolist()})) <= 2:
            break
    return Path(url), holders


def _assert_kept(stand_ins, store, values):
    """Nothing maps the store, so the pool either deletes it or says that it keeps it."""
    wait_until(lambda: not store.exists() or stand_ins.total("unmapped_stores"), "a verdict", 120)
    np.testing.assert_array_equal(zarr.open_group(store, mode="r")["a"][:], values)
    assert "may be the only copy" in stand_ins.command("status", check=False).stdout


def test_ark1_tables_that_are_lost_are_healed_from_their_stores(cold):
    values = np.arange(10_000, dtype="i4")
    with running(8, "--archive", f"cold=file://{cold}") as stand_ins:
        stand_ins.connect().create("a", values.shape, "i4")[:] = values
        store, holders = _archive_on_few_voters(stand_ins, "a")
        stand_ins.kill(*holders, wipe=True)
        stand_ins.up()
        wait_until(lambda: stand_ins.total("tables_healed"), "the table to be healed", 120)
        stand_ins.wait_for_health()
        assert_in_place(stand_ins.connect().open("a"), values)
        stand_ins.connect().delete("a")
        wait_until(lambda: not store.parent.exists(), "the healed array's store to go", 120)


def test_ark9_a_store_outlasts_an_array_that_is_deleted_while_its_table_is_lost(cold):
    values = np.arange(10_000, dtype="i4")
    with running(8, "--archive", f"cold=file://{cold}") as stand_ins:
        stand_ins.connect().create("a", values.shape, "i4")[:] = values
        store, holders = _archive_on_few_voters(stand_ins, "a")
        (store.parent / "tables").rename(store.parent / "out of reach")
        stand_ins.kill(*holders, wipe=True)
        stand_ins.up()
        with pytest.raises(saltpan.RangeLost):
            stand_ins.connect().open("a")[:]
        stand_ins.connect().delete("a")
        _assert_kept(stand_ins, store, values)


def test_ark10_a_store_outlasts_a_rebuild_from_a_log_that_lacks_it(cold, tmp_path):
    values = np.arange(10_000, dtype="i4")
    with running(3, "--archive", f"cold=file://{cold}", "--set", "rebuild_hold_s=1") as stand_ins:
        for name in "ab":
            stand_ins.connect().create(name, values.shape, "i4")[:] = values
        known = Path(archive(stand_ins.connect(), "b", to="cold").url)
        # A rebuild doubts the end of a log, so the first archiving must lie well before that.
        stand_ins.command("down")
        stand_ins.up()
        stand_ins.connect().create("c", 1, "i4")[:] = 1
        stand_ins.command("down")
        logs = [stand_ins.dir / f"node-{node}" / "directory" for node in range(3)]
        shutil.copytree(logs[0], tmp_path / "old")
        stand_ins.up()
        store = Path(archive(stand_ins.connect(), "a", to="cold").url)
        stand_ins.command("down")
        for log in logs:
            shutil.rmtree(log)
        shutil.copytree(tmp_path / "old", logs[0])
        stand_ins.command("rebuild-directory", "--yes")
        stand_ins.up()
        stand_ins.command("doubts", "accept", "--everyone")
        stand_ins.command("doubts", "keep", "--all", check=False)
        _assert_kept(stand_ins, store, values)
        stand_ins.connect().delete("b")
        wait_until(lambda: not known.parent.exists(), "the store that the log has to go", 120)
        assert store.exists()


def test_avt6_a_store_that_a_rebuild_lacks_is_noted_while_the_hold_lasts(cold, tmp_path):
    values = np.arange(10_000, dtype="i4")
    with running(3, "--archive", f"cold=file://{cold}") as stand_ins:
        stand_ins.connect().create("a", values.shape, "i4")[:] = values
        stand_ins.command("down")
        logs = [stand_ins.dir / f"node-{node}" / "directory" for node in range(3)]
        shutil.copytree(logs[0], tmp_path / "old")
        stand_ins.up()
        store = Path(archive(stand_ins.connect(), "a", to="cold").url)
        stand_ins.command("down")
        for log in logs:
            shutil.rmtree(log)
        shutil.copytree(tmp_path / "old", logs[0])
        stand_ins.command("rebuild-directory", "--yes")
        stand_ins.up()
        stand_ins.command("doubts", "accept", "--everyone")
        _assert_kept(stand_ins, store, values)


def test_ark13_a_renumbered_pool_deletes_no_store_that_its_original_may_need(cold):
    values = np.arange(10_000, dtype="i4")
    with running(3, "--archive", f"cold=file://{cold}") as stand_ins:
        stand_ins.connect().create("a", values.shape, "i4")[:] = values
        store = Path(archive(stand_ins.connect(), "a", to="cold").url)
        host, port = stand_ins.status()["nodes"][2]["address"].split(":")
        stand_ins.command("down")
        with socket.create_server((host, int(port))):
            stand_ins.up()
        stand_ins.connect().delete("a")
        _assert_kept(stand_ins, store, values)


@pytest.mark.parametrize("is_cached", [False, True])
@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
def test_ark2_a_grown_file_with_a_static_variable_is_indexed_again(pool, folder, name, is_cached):
    path, run = write(run_of(6), folder / name), run_of(9)
    import_files(pool, [path], "d", along="time", in_place=True)
    if is_cached:
        pool.open("d/depth")[:]
    if name == "a.nc":
        with netCDF4.Dataset(path, "a") as file:
            file["temp"][6:], file["time"][6:] = run.temp.values[6:], [6, 7, 8]
    else:
        run_of(9, 6).to_zarr(path, append_dim="time")
    with pytest.warns(UserWarning, match="taking 'depth' from these files"):
        import_files(pool, [path], "d", **APPEND)
    stage(pool, "d")
    assert_in_place(pool.open("d/temp"), run.temp.values)
    assert_in_place(pool.open("d/depth"), run.depth.values)


def test_ark2_a_series_goes_on_once_its_touched_file_is_indexed_again(pool, folder):
    paths = [write(run_of(at + 3, at), folder / f"{at}.nc") for at in (0, 3, 6)]
    import_files(pool, paths[:2], "d", along="time", in_place=True)
    os.utime(paths[0])
    with pytest.warns(UserWarning, match="taking 'depth' from these files"):
        import_files(pool, paths[:1], "d", **APPEND)
    import_files(pool, paths[2:], "d", **APPEND | {"overlap": None})
    stage(pool, "d")
    assert_in_place(pool.open("d/temp"), run_of(9).temp.values)


def test_ark2_a_static_variable_that_is_sound_is_still_compared(pool, folder):
    import_files(pool, [write(run_of(3), folder / "a.nc")], "d", along="time", in_place=True)
    other = write(run_of(6, 3).assign(depth=lambda it: -it.depth), folder / "b.nc")
    with pytest.raises(ValueError, match=r"depth.*other values"):
        import_files(pool, [other], "d", **APPEND)


def test_ark2_writes_to_a_static_variable_are_not_replaced(pool, folder):
    path = write(run_of(3), folder / "a.nc")
    import_files(pool, [path], "d", along="time", in_place=True)
    pool.open("d/depth")[0] = -1
    os.utime(path)
    with pytest.raises(Exception, match=r"a\.nc.* has changed"):
        import_files(pool, [path], "d", **APPEND)
    assert (pool.open("d/depth")[0] == -1).all()
    pool.delete("d/depth")
    import_files(pool, [path], "d", **APPEND)
    assert_in_place(pool.open("d/depth"), run_of(3).depth.values)


@pytest.mark.parametrize("harm", ["gone", "touched", "store gone", "chunk damaged"])
def test_ark3_stage_names_a_bad_file_while_keep_can_still_save_it(pool, folder, harm):
    path = write(run := run_of(6), folder / "a.nc")
    import_files(pool, [path], "d", in_place=True)
    if " " in harm:
        path = Path(archive(pool, "d", to="files").url)
    stage(pool, "d")
    if harm == "chunk damaged":
        stored = (chunk := path / "temp/c/0/0/0").read_bytes()
        chunk.chmod(0o600)
        chunk.write_bytes(stored[:99] + bytes([stored[99] ^ 1]) + stored[100:])
    else:
        {"gone": os.unlink, "touched": os.utime, "store gone": shutil.rmtree}[harm](path)
    with pytest.raises(saltpan.RangeLost, match=path.name):
        stage(pool, "d")
    stage(pool, "d", keep=True)
    assert pool.open("d/temp").external_bytes == 0
    np.testing.assert_array_equal(pool.open("d/temp")[:], run.temp)


@pytest.mark.parametrize("file", ["a.nc", "a.zarr"])
def test_ark4_an_export_does_not_replace_what_its_dataset_rests_on(pool, folder, tmp_path, file):
    path = write(run := run_of(6), folder / file)
    import_files(pool, [path], "d", in_place=True)
    pool.open("d/temp")[:] = run.temp.values[:] = 5
    (link := tmp_path / "link").symlink_to(folder)
    for name, target, variables in [
        ("d", path, None),
        ("d", link / file, ["temp"]),
        ("d/temp", path, None),
    ]:
        with pytest.raises(FileExistsError, match=r"'d/depth' is read in place.*--keep"):
            export_dataset(pool, name, target, variables=variables, overwrite=True)
    for _ in range(2):
        export_dataset(pool, "d", folder / f"{file}.{file}", overwrite=True)
    stage(pool, "d")
    stage(pool, "d", keep=True)
    export_dataset(pool, "d", path, overwrite=True)
    with xr.open_dataset(path) as exported:
        xr.testing.assert_equal(exported, run)


@pytest.mark.parametrize("keeper", ["dataset", "clone", "snapshot", "store"])
def test_ark12_an_export_replaces_nothing_that_the_pool_rests_on(pool, folder, monkeypatch, keeper):
    path = write(run := run_of(6), folder / "a.zarr")
    import_files(pool, [path], "other")
    import_files(pool, [path], "d", in_place=True)
    kept, message = pool.open("d/temp"), "'d/.*' is read in place"
    if keeper == "clone":
        pool.clone("d", "copy")
        pool.delete("d", recursive=True)
        kept, message = pool.open("copy/temp"), "'copy/.*' is read in place"
    elif keeper == "snapshot":
        kept, message = pool.create_snapshot("s", "d")["d/temp"], "a snapshot or a reader keeps"
        stage(pool, "d", keep=True, leave_others=True)
        monkeypatch.setattr(_sources, "_COLLECTED_WITHIN_S", 0.5, raising=False)
    elif keeper == "store":
        path = Path(archive(pool, "d", to="files").url)
    with pytest.raises(FileExistsError, match=message):
        export_dataset(pool, "other", path, variables=["depth"], overwrite=True)
    np.testing.assert_array_equal(kept[:], run.temp)


def test_ark12_an_export_guards_an_array_that_its_user_may_not_read(
    stand_ins, pool, folder, second_user
):
    folder.chmod(0o777)
    import_files(pool, [path := write(run_of(6), folder / "a.nc")], "d", in_place=True)
    stand_ins.command("chmod", "-R", "600", "d")
    with as_user(second_user):
        (own := stand_ins.connect()).create("own", 4, "f4")[:] = 1
        with pytest.raises(FileExistsError, match="is read in place"):
            export_dataset(own, "own", path, format="classic", overwrite=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts take root")
@pytest.mark.parametrize("file", ["a.nc", "a.zarr"])
def test_avt2_an_export_guards_a_file_that_it_sees_through_a_bind_mount(
    stand_ins, pool, folder, tmp_path, file
):
    import_files(pool, [write(run := run_of(6), folder / file)], "d", in_place=True)
    script = 'mount --bind "$1" "$2" && saltpan export d "$2/$3" --variables temp --overwrite'
    (seen := tmp_path / "in a container").mkdir()
    command = ["unshare", "-m", "sh", "-c", script, "sh", folder, seen, file]
    done = subprocess.run(command, env=stand_ins.env, capture_output=True, text=True, check=False)
    assert done.returncode
    assert "is read in place" in done.stderr
    np.testing.assert_array_equal(pool.open("d/depth")[:], run.depth)


def test_avt3_an_export_replaces_the_file_of_a_dataset_that_was_just_deleted(pool, folder):
    import_files(pool, [path := write(run_of(6), folder / "a.nc")], "new")
    for _ in range(3):
        import_files(pool, [path], "d", in_place=True)
        pool.delete("d", recursive=True)
        export_dataset(pool, "new", path, overwrite=True)


def test_avt9_a_refusal_advises_staging_no_more_than_the_arrays_group(pool, folder):
    import_files(pool, [path := write(run_of(6), folder / "a.nc")], "project/run", in_place=True)
    with pytest.raises(FileExistsError, match="`saltpan stage project/run --keep`"):
        export_dataset(pool, "project/run", path, overwrite=True)


@pytest.mark.open_bug("AVT5", raises=saltpan.Unavailable)
def test_a_lost_index_does_not_stop_the_overwriting_of_an_unrelated_file(cold):
    with running(8, "--archive", f"cold=file://{cold}") as stand_ins:
        stand_ins.wait_for_health()
        voters = {it["id"] for it in stand_ins.status()["nodes"] if it["voter"]}
        others, path = sorted({*range(8)} - voters), write(run_of(3), cold / "a.nc")
        # Each index is on three nodes, so five dead ones have all of some.
        for number in range(24):
            import_files(stand_ins.connect(others[number % 3]), [path], f"d{number}", in_place=True)
        stand_ins.kill(*others, *sorted(voters)[:2], wipe=True)
        stand_ins.up()
        wait_until(lambda: "data lost" in stand_ins.command("status", check=False).stdout, "a loss")
        (pool := stand_ins.connect(max(voters))).create("own", 4, "f4")[:] = 1
        for _ in range(2):
            export_dataset(pool, "own", cold / "own.nc", overwrite=True)


def test_avt7_stage_keep_does_not_take_a_box_for_each_hole(pool, monkeypatch):
    array, values = pool.create("a", (2, 32, 64), "f4", fill_value=0), np.zeros((2, 32, 64), "f4")
    for box in np.s_[0, :, ::2], np.s_[1, 1::3, 2:50:5], np.s_[1, 1::3, 60:]:
        array[box] = values[box] = 1 + abs(field(shape=values[box].shape))
    archive(pool, "a", to="files")
    boxes, write_back = [], staging._write_back
    monkeypatch.setattr(
        staging, "_write_back", lambda it, some: boxes.extend(some) or write_back(it, some)
    )
    written = 4 * np.count_nonzero(values)
    assert stage(pool, "a", keep=True).staged_bytes == written
    assert (len(boxes), array.written_bytes, array.external_bytes) == (3, written, 0)
    np.testing.assert_array_equal(array[:], values)


@pytest.mark.open_bug("AVT7", raises=AssertionError)
def test_alternating_holes_are_archived_about_as_fast_as_a_full_array(pool):
    def time_to_archive(name, step):
        pool.create(name, (128, 256), "f4")[:, ::step] = field(shape=(128, 256 // step))
        started = time.monotonic()
        archive(pool, name, to="files")
        return time.monotonic() - started

    assert time_to_archive("sparse", 2) < 2 * min(time_to_archive(name, 1) for name in "abc")


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="it takes FUSE")
@pytest.mark.open_bug("AVT8", raises=AssertionError)
def test_an_archive_that_hangs_does_not_delay_an_export_outside_it(stand_ins, pool, cold, tmp_path):
    """The archive is a mount of another pool, whose processes are stopped."""
    pool.create("a", 4, "f4")[:] = 1
    command = ["saltpan", "mount", cold, "--", "cat"]
    with subprocess.Popen(
        command, env=stand_ins.env, stdin=subprocess.PIPE, start_new_session=True
    ) as mount:
        wait_until(cold.is_mount, "the mount")
        with running(3, "--archive", f"cold=file://{cold}/sub") as other:
            (own := other.connect()).create("a", 4, "f4")[:] = 1
            export_dataset(own, "a", tmp_path / "a.nc")
            os.killpg(mount.pid, signal.SIGSTOP)
            try:
                started = time.monotonic()
                _sources.check_unused(own, [tmp_path / "a.nc"])
                # A node gives up on an archive after 20 s.
                assert time.monotonic() - started < 20
            finally:
                os.killpg(mount.pid, signal.SIGCONT)


def test_ark11_a_node_that_has_only_seen_the_mount_point_archives_nothing(cold):
    with running(3, "--archive", f"cold=file://{cold}") as stand_ins:
        stand_ins.connect().create("a", 1000, "f4")[:] = 1
        stand_ins.kill(2, wipe=True)
        cold.rename(cold.with_name("mounted"))
        cold.mkdir()
        stand_ins.up("--archive", f"cold=file://{cold}")
        with pytest.raises(saltpan.Unavailable, match="is it mounted") as raised:
            archive(pool := stand_ins.connect(2), "a", to="cold")
        assert ([*cold.iterdir()], pool.open("a").external_bytes) == ([], 0)
        subprocess.run(re.findall("`(mkdir .*?)`", str(raised.value))[0].split(), check=True)
        assert archive(pool, "a", to="cold").archived_bytes == 4000


def test_ark5_nothing_is_archived_under_an_empty_mount_point(cold):
    with running(3, "--archive", f"cold=file://{cold}") as stand_ins:
        for name in "ab":
            stand_ins.connect().create(name, 1000, "f4")[:] = 1
        archive(stand_ins.connect(), "a", to="cold")
        mounted = cold.rename(cold.with_name("mounted"))
        cold.mkdir()
        stand_ins.stop(2)
        stand_ins.up()
        for node in range(3):
            with pytest.raises(saltpan.Unavailable, match="is it mounted"):
                archive(stand_ins.connect(node), "b", to="cold")
        pool = stand_ins.connect()
        assert ([*cold.iterdir()], pool.open("b").external_bytes) == ([], 0)
        # An archive that is moved with its stores is still the archive.
        shutil.copytree(mounted, cold, dirs_exist_ok=True)
        assert archive(pool, "b", to="cold").archived_bytes == 4000
        assert (pool.open("a")[:] == pool.open("b")[:]).all()


@pytest.mark.parametrize("value", [7, np.nan])
@pytest.mark.parametrize("is_archived", [False, True], ids=["ark6", "ark7"])
def test_a_success_means_that_no_old_file_is_needed(pool, folder, monkeypatch, is_archived, value):
    run = xr.Dataset({"temp": (DIMS, values := field(shape=(8, 400, 500)))})
    import_files(pool, [old := write(run, folder / "a.nc")], "d", in_place=True)
    if is_archived:
        old = Path(archive(pool, "d", to="files").url)
    describe, tile = _metadata.describe, np.s_[:, 10:200, 30:90]

    def write_a_tile(*args):
        """The second archiving takes it and all around it to a store of its own."""
        patch.undo()
        pool.open("d/temp")[tile] = values[tile] = value
        archive(pool, "d", to="files")
        return describe(*args)

    with monkeypatch.context() as patch:
        patch.setattr(_metadata, "describe", write_a_tile)
        with pytest.raises(saltpan.Unavailable, match="'d/temp' still rest on other files"):
            archive(pool, "d", to="files")
    assert archive(pool, "d", to="files")[1:] == (values.nbytes, 0)
    shutil.rmtree(old, ignore_errors=True) if is_archived else old.unlink()
    stage(pool, "d")
    np.testing.assert_array_equal(pool.open("d/temp")[:], values)


def test_ark8_a_user_cannot_block_archiving_by_taking_the_private_name(cold, second_user):
    cold.parent.chmod(0o755), cold.chmod(0o1777)
    with running(3, "--archive", f"cold=file://{cold}") as stand_ins:
        (pool := stand_ins.connect()).create("a", 1000, "f4")[:] = 1
        with as_user(second_user), pytest.raises(FileExistsError):
            (cold / f".saltpan-{pool.id}").mkdir()
        assert archive(pool, "a", to="cold").archived_bytes == 4000


def test_ark8_a_private_folder_that_a_user_made_first_is_refused(cold, second_user):
    cold.parent.chmod(0o755), cold.chmod(0o1777)
    with running(3) as stand_ins:
        (pool := stand_ins.connect()).create("a", 1000, "f4")[:] = 1
        taken = cold / f".saltpan-{pool.id}"
        with as_user(second_user):
            taken.mkdir(0o700)
        stand_ins.command("down")
        stand_ins.up("--archive", f"cold=file://{cold}")
        with pytest.raises(saltpan.Unavailable, match=f"{taken.name}.* must belong to"):
            archive(pool := stand_ins.connect(), "a", to="cold")
        assert ([*cold.rglob("*")], pool.open("a").external_bytes) == ([taken], 0)


def test_a_chunk_that_the_caller_may_not_read_is_not_called_damaged(stand_ins, folder, second_user):
    import_files(stand_ins.connect(), [path := write(run_of(3), folder / "a.zarr")], "own")
    (path / "temp/c").chmod(0o700)
    with as_user(second_user), pytest.raises(Exception, match="Permission denied") as raised:
        import_files(stand_ins.connect(), [path], "d")
    assert "damaged" not in str(raised.value)


def test_a_store_is_counted_where_the_archives_path_is_a_link(cold):
    (link := cold.with_name("link")).symlink_to(cold)
    with running(3, "--archive", f"cold=file://{link}") as stand_ins:
        (pool := stand_ins.connect()).create("a", 1000, "f4")[:] = 1
        assert archive(pool, "a", to="cold").archived_bytes == 4000

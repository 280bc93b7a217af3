"""Arrays that rest on files, through writes, snapshots, backups, quotas, staging and faults."""

import netCDF4
import numpy as np
import pytest

import saltpan
from archives.sources import assert_in_place, field, write_steps
from saltpan import housekeeping
from saltpan.transfer import export_dataset, import_files, stage
from standins import wait_until
from support import as_user

MIB = 1 << 20


def imported(pool, folder, steps=16):
    """Each step is a chunk of 1 MiB."""
    values = field(shape=(steps, 512, 512))
    paths = write_steps(folder, values, 4, complevel=1, chunksizes=(1, 512, 512))
    import_files(pool, paths, "d", along="time", in_place=True)
    return pool.open("d/temp"), values, paths


def test_writes_lie_over_the_files_and_a_snapshot_keeps_them(pool, folder):
    array, values, paths = imported(pool, folder)
    files, now = [path.read_bytes() for path in paths], values.copy()
    pool.create_snapshot("before", "d")
    for index in np.s_[3], np.s_[5:9, 100:300, 7], np.s_[::5, ::100], np.s_[15, 511, 511]:
        with array.update(index if now[index].ndim else np.s_[15, 511, 511:]) as view:
            view *= -2
        now[index] *= -2
        np.testing.assert_array_equal(array[:], now)
    assert 0 < array.external_bytes <= array.nbytes - (now != values).sum() * 4
    assert [path.read_bytes() for path in paths] == files
    pool.delete("d", recursive=True)
    housekeeping.restore_snapshot(pool, "before")
    assert_in_place(pool.open("d/temp"), values)


def test_a_rollback_keeps_sound_values_if_the_snapshots_files_are_gone(pool, folder):
    """OTL1."""
    array, values, paths = imported(pool, folder, 8)
    pool.create_snapshot("before", "d")
    array[:] = values + 1
    paths[1].unlink()
    with pytest.raises(saltpan.RangeLost, match="nothing was changed"):
        housekeeping.restore_snapshot(pool, "before")
    np.testing.assert_array_equal(pool.open("d/temp")[:], values + 1)


def test_a_clone_rests_on_the_same_files_whatever_becomes_of_its_source(pool, folder):
    _, values, _ = imported(pool, folder, 4)
    pool.clone("d", "copy")
    assert not [*housekeeping.diff(pool, "d", "copy")]
    stage(pool, "d", keep=True, leave_others=True)
    pool.delete("d", recursive=True)
    assert_in_place(pool.open("copy/temp"), values)


def test_a_backup_and_an_export_need_no_files_afterwards(pool, folder, tmp_path):
    _, values, paths = imported(pool, folder, 8)
    housekeeping.back_up(pool, "d", tmp_path / "backup")
    export_dataset(pool, "d", tmp_path / "d.nc")
    for path in paths:
        path.unlink()
    housekeeping.restore_backup(pool, tmp_path / "backup", "d", to="back")
    assert pool.open("back/temp").external_bytes == 0
    np.testing.assert_array_equal(pool.open("back/temp")[:], values)
    with netCDF4.Dataset(tmp_path / "d.nc") as file:
        np.testing.assert_array_equal(file["temp"][:], values)


def test_a_backup_or_an_export_of_a_changed_file_fails(pool, folder, tmp_path):
    imported(pool, folder, 8)[2][1].touch()
    with pytest.raises(saltpan.RangeLost, match=r"0004\.nc"):
        housekeeping.back_up(pool, "d", tmp_path / "backup")
    with pytest.raises(saltpan.SourceChanged):
        export_dataset(pool, "d", tmp_path / "d.nc")
    assert list(tmp_path.iterdir()) == []


def test_a_quota_counts_only_what_is_written_over_the_files(stand_ins, folder, second_user):
    values = field(shape=(16, 512, 512))
    paths = write_steps(folder, values, 4, complevel=1)
    stand_ins.command("quota", second_user, "4MiB")
    try:
        code = """
            import_files(pool, sys.argv[1:], "d", along="time", in_place=True)
            (array := pool.open("d/temp"))[:2] = 1
            pool.create_snapshot("s", "d")
            array[2:, :, 0] = 2
            overwrite = lambda: array.__setitem__(slice(4, 8), 1)
            for more in (overwrite, lambda: stage(pool, "d", keep=True, leave_others=True)):
                try:
                    more()
                except saltpan.NoSpace:
                    print("refused")
        """
        imports = "from saltpan.transfer import import_files, stage\n"
        imports += "import saltpan.transfer.in_place._netcdf\n"
        program = stand_ins.start(0, code, *paths, uid=second_user, imports=imports)
        assert program.finish().split() == ["refused"] * 2
    finally:
        stand_ins.command("quota", second_user, "none")


def test_a_chunk_is_decoded_once_for_the_whole_pool(stand_ins, pool, folder):
    _, values, _ = imported(pool, folder)
    before = stand_ins.total("archive_chunks_read")
    for node in range(3):
        np.testing.assert_array_equal(
            stand_ins.connect(node).open("d/temp")[:, node:], values[:, node:]
        )
    assert stand_ins.total("archive_chunks_read") - before == len(values)


def test_staged_bytes_need_no_file_and_kept_ones_are_the_pools(
    stand_ins, pool, folder, second_user
):
    array, values, paths = imported(pool, folder)
    array[1] = values[1] = 7
    array[8:, 3] = values[8:, 3] = 8
    external = array.external_bytes
    assert stage(pool, "d") == (external, external)
    for path in paths:
        path.unlink()
    np.testing.assert_array_equal(array[:], values)
    with as_user(second_user), pytest.raises(saltpan.PermissionDenied):
        stage(stand_ins.connect(), "d", keep=True)
    assert stand_ins.command("stage", "d", "--keep").stdout.startswith("kept 14.98 MiB")
    assert array.external_bytes == 0
    np.testing.assert_array_equal(array[:], values)
    with pytest.raises(saltpan.NotFound):
        stage(pool, "nothing")


def test_files_larger_than_the_flash_are_swept_and_give_way_to_saved_data(start_pool, public_dir):
    stand_ins = start_pool(3, "--flash", "32MiB", "--archive", f"a=file://{public_dir}")
    _, values, _ = imported(pool := stand_ins.connect(), public_dir, 160)
    external, staged = stage(pool, "d")
    assert 32 * MIB < staged < external == values.nbytes
    before = stand_ins.total("archive_chunks_read")
    stage(pool, "d")  # It must not evict what it is about to need.
    assert stand_ins.total("archive_chunks_read") - before <= (external - staged) // MIB
    noise = np.random.default_rng(0).integers(0, 256, 20 * MIB, "u1")
    pool.create("saved", noise.shape, "u1")[:] = noise
    assert stand_ins.total("staged_bytes") < staged
    np.testing.assert_array_equal(pool.open("d/temp")[:], values)


def test_the_index_outlasts_losses_a_drain_and_a_restart_and_is_collected(start_pool, public_dir):
    stand_ins = start_pool(6, "--archive", f"a=file://{public_dir}")
    array, values, _ = imported(pool := stand_ins.connect(), public_dir)
    array[2, 5] = values[2, 5] = -1
    stage(pool, "d")
    for reader, lost in ((5, (0, 1)), (0, (2, 3)), (2, (4, 5))):
        stand_ins.kill(*lost, wipe=True)
        wait_until(
            lambda: sum(it["state"] == "up" for it in stand_ins.status()["nodes"]) == 4, "losses"
        )
        np.testing.assert_array_equal(stand_ins.connect(reader).open("d/temp")[:], values)
        stand_ins.up()
        stand_ins.wait_for_health()
    stand_ins.command("drain", 1)
    stand_ins.command("down")
    stand_ins.up()
    np.testing.assert_array_equal((pool := stand_ins.connect(3)).open("d/temp")[:], values)
    pool.delete("d", recursive=True)
    wait_until(lambda: stand_ins.status()["extents"] == 0, "the tables to be freed")


@pytest.mark.open_bug("FLT7", raises=saltpan.RangeLost)
def test_a_rollback_is_not_refused_for_a_file_that_the_live_array_lacks_too(pool, folder):
    array, values, paths = imported(pool, folder, 8)
    pool.create_snapshot("before", "d")
    array[0] = 0
    paths[1].unlink()
    housekeeping.restore_snapshot(pool, "before")
    np.testing.assert_array_equal(pool.open("d/temp")[0], values[0])

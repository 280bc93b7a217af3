"""`saltpan archive`: the store, the swap, and what may go wrong before, between and after."""

import json
import os
import re
import shutil
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
import zarr

import saltpan
from archives.sources import field, write_steps
from saltpan import housekeeping
from saltpan.housekeeping import _fair_backup
from saltpan.transfer import archive, import_files, stage
from saltpan.transfer.archiving import _metadata
from saltpan.xarray import write_dataset
from standins import wait_until
from support import as_user

MIB = 1 << 20
UNKNOWN_TO_ZARR = ["g", [("a", ">i4")], [("b", "f4", 2)], np.dtype("i1,i4", align=True)]


def saved(pool, name="a", shape=(6, 512, 1024)):
    """By default, three chunks."""
    (array := pool.create(name, shape, "f4"))[:] = (values := field(shape=shape))
    return array, values


def stores(root):
    return sorted(Path(root).glob(".saltpan-*/*"))


@pytest.fixture
def meanwhile(monkeypatch):
    """Has an action run once the version is fixed, and before anything is swapped."""

    def arrange(action):
        describe = _metadata.describe
        monkeypatch.setattr(_metadata, "describe", lambda *args: (action(), describe(*args))[1])

    return arrange


def test_a_dataset_keeps_its_values_and_is_plain_zarr(stand_ins, pool):
    temp = field(shape=(5, 700, 1100))
    temp[:, :3] = np.nan
    given = xr.Dataset(
        {"temp": (("time", "y", "x"), temp, {"units": "K"}), "ssh": (("y", "x"), temp[0] / 8)},
        {"time": np.arange(5).astype("M8[D]").astype("M8[ns]"), "y": np.arange(700.0), "z": 3},
        {"title": "cold"},
    )
    given["ssh"].encoding = {"dtype": "i2", "scale_factor": 0.125, "_FillValue": -9}
    write_dataset(given, "d", pool=pool)
    stand_ins.command("chmod", "640", "d/temp")
    before = pool.open("d/temp")._describe()
    url = stand_ins.command("archive", "d", "--to", "files").stdout.split()[-4]
    xr.testing.assert_identical(xr.open_zarr(url).load(), given)
    xr.testing.assert_identical(xr.open_dataset("d", engine="saltpan", pool=pool).load(), given)
    after = pool.open("d/temp")._describe()
    assert (after.id, after.mode, after.modified_s) == (before.id, 0o640, before.modified_s)
    assert after.archived_bytes == after.external_bytes == temp.nbytes
    assert pool.open("d/y").external_bytes == pool.open("d/z").external_bytes == 0
    assert re.search(r"d/temp .* 14\.\d+ MiB archived", stand_ins.command("ls", "d").stdout)
    assert "IN PLACE OR ARCHIVED" in stand_ins.command("status").stdout


@pytest.mark.parametrize(
    "dtype",
    [
        *("?", "i1", ">i2", ">f8", "f2", "c8", "S5", "U3", ">U2", "M8[s]", ">m8[ms]", "V300"),
        [("a", "i4"), ("b", "f8")],
        *UNKNOWN_TO_ZARR,
    ],
    ids=str,
)
def test_every_type_reads_back_from_the_pool_and_from_zarr(pool, dtype):
    raw = np.random.default_rng(0).integers(0, 2, (7, 33 * np.dtype(dtype).itemsize), "u1")
    if np.dtype(dtype).kind == "U":
        raw = raw[:, :33].astype(dtype).view("u1")
    (array := pool.create("a", (7, 33), dtype))[:] = raw.view(dtype)
    values = array[:]
    read = zarr.open_group(archive(pool, "a", to="files").url, mode="r")["a"]
    assert array.archived_bytes == array.nbytes
    np.testing.assert_array_equal(array[:], values)
    is_raw = "saltpan_dtype" in read.attrs
    assert is_raw == (str(dtype) in map(str, UNKNOWN_TO_ZARR))
    np.testing.assert_array_equal(read[:].view(dtype) if is_raw else read[:], values)


def test_tiles_holes_and_odd_shapes(pool):
    shape = (3, 1500, 1001)
    array, values = pool.create("a", shape, "f4", fill_value=-1), np.full(shape, -1, "f4")
    for box in np.s_[:2, 10:700, :500], np.s_[:2, 5:1400, 600:], np.s_[1, 1499, 1000]:
        array[box] = values[box] = field(shape=values[box].shape)
    array[0, 20:30] = values[0, 20:30] = 0
    written, done = array.written_bytes, archive(pool, "a", to="files", jobs=1)
    assert written == 4 * np.count_nonzero(values != -1)
    assert (done.archived_bytes, done.left_bytes, array.written_bytes) == (written, 0, written)
    np.testing.assert_array_equal(array[:], values)
    np.testing.assert_array_equal(zarr.open_group(done.url, mode="r")["a"][:], values)
    assert not Path(done.url, "a/c/2").exists()


@pytest.mark.parametrize("fill", [0, np.nan])
def test_fea6_what_is_unwritten_stays_so_in_the_archive_and_back_on_flash(pool, fill):
    shape = (4, 1024, 1024)
    array, values = pool.create("a", shape, "f4", fill_value=fill), np.full(shape, fill, "f4")
    for box in np.s_[:, 5], np.s_[1:3, 100:900, 7:9], np.s_[3, 400:], np.s_[0, 1023, 1023]:
        array[box] = values[box] = 1 + abs(field(shape=values[box].shape))
    written = array.written_bytes
    assert archive(pool, "a", to="files")[1:] == (written, 0)
    assert array.written_bytes == written
    assert stage(pool, "a", keep=True).staged_bytes == written
    assert (array.written_bytes, array.external_bytes) == (written, 0)
    np.testing.assert_array_equal(array[:], values)


def test_fea1_a_coordinate_that_rests_on_a_file_moves_to_the_store(pool, folder):
    given = xr.Dataset(
        {"temp": (("t", "lev"), field(shape=(4, 50))), "depth": ("lev", [*range(50)])}
    )
    given.to_netcdf(path := folder / "a.nc")
    import_files(pool, [path], "d", in_place=True)
    pool.move("d/depth", "d/lev")
    archive(pool, "d", to="files")
    path.unlink()
    stage(pool, "d")
    np.testing.assert_array_equal(pool.open("d/lev")[:], given.depth)


@pytest.mark.parametrize("change", ["added", "renamed"], ids=["fea2", "fea8"])
def test_a_change_of_names_meanwhile_does_not_hide_an_old_file(pool, folder, meanwhile, change):
    paths = write_steps(folder, field(), 2)
    import_files(pool, paths[:1], "d", along="time", in_place=True)

    def add():
        import_files(pool, paths[:1], "e", along="time", in_place=True)
        pool.move("e/temp", "d/more")

    def rename():
        import_files(pool, paths[1:], "d", along="time", in_place=True, append=True)
        pool.move("d", "cold")

    meanwhile(add if change == "added" else rename)
    with pytest.raises(saltpan.Unavailable, match="keep their old files"):
        archive(pool, "d", to="files")


def test_what_is_written_meanwhile_stays_and_the_rest_is_freed(pool, meanwhile):
    array, values = saved(pool)
    old = values.copy()

    def write():
        array[0, 7] = values[0, 7] = -1
        array[5, :100] = values[5, :100] = 0
        with array.append(1) as row:
            row[:] = 3

    meanwhile(write)
    done = archive(pool, "a", to="files")
    np.testing.assert_array_equal(array[:], np.concatenate([values, np.full_like(values[:1], 3)]))
    np.testing.assert_array_equal(zarr.open_group(done.url, mode="r")["a"][:], old)
    assert done.archived_bytes == old.nbytes - 101 * 4096


@pytest.mark.parametrize("value", [7, np.nan], ids=["stored", "fill"])
@pytest.mark.parametrize(
    "start", ["in place", "archived", "in tiles"], ids=["ark6", "ark7", "flash"]
)
def test_all_around_tiles_that_are_written_meanwhile_moves_to_the_new_store(
    pool, folder, meanwhile, start, value
):
    old = write_steps(folder, values := field(shape=(8, 400, 500)), 4)
    import_files(pool, old, "d", along="time", in_place=True)
    array, is_written = pool.open("d/temp"), np.zeros(values.shape, bool)
    if start == "archived":
        old += Path(archive(pool, "d", to="files").url).glob("temp/c/*/*/*")
        assert array.archived_bytes == values.nbytes
    elif start == "in tiles":
        for x in range(0, 500, 125):
            array[..., x : x + 125] = values[..., x : x + 125] = field(shape=(8, 400, 125))

    def write():
        for box in np.s_[:, 10:200, 30:90], np.s_[3:6, 150:, 80:300], np.s_[1, 7], np.s_[7, 0, 9]:
            array[box] = values[box] = value
            is_written[box] = True

    meanwhile(write)
    done = archive(pool, "d", to="files")
    assert done.archived_bytes == array.external_bytes == values[~is_written].nbytes
    assert done.left_bytes <= values[is_written].nbytes
    for path in old:
        path.unlink(missing_ok=True)
    # Nothing has read the new store, so only bytes that rest on it can miss its chunks.
    (store := Path(done.url)).rename(away := store.with_name("away"))
    for at in (0, 0, 0), (0, 100, 29), (4, 100, 90), (7, 399, 499):
        with pytest.raises(saltpan.RangeLost, match=store.parent.name):
            array[at]
    away.rename(store)
    np.testing.assert_array_equal(array[:], values)


def test_an_array_that_is_cut_and_regrown_meanwhile_is_not_swapped(pool, meanwhile):
    array, values = saved(pool)

    def regrow():
        array.truncate(4)
        with array.append(2).copying():
            values[4:] = 0

    meanwhile(regrow)
    with pytest.raises(saltpan.Refused, match="shortened"):
        archive(pool, "a", to="files")
    np.testing.assert_array_equal(array[:], values)


def test_only_the_owner_archives_and_only_the_nodes_see_the_store(
    stand_ins, pool, folder, second_user, meanwhile
):
    array, _ = saved(pool)
    stand_ins.command("chmod", "666", "a")
    with as_user(second_user), pytest.raises(saltpan.PermissionDenied, match="only its owner"):
        archive(stand_ins.connect(), "a", to="files")
    url = archive(pool, "a", to="files").url
    with as_user(second_user), pytest.raises(PermissionError):
        os.listdir(url)
    (folder / "link.zarr").symlink_to(url)
    for path in (url, folder / "link.zarr"):
        with pytest.raises(saltpan.PermissionDenied, match="a pool has archived"):
            import_files(pool, [path], "again", in_place=True)
    array, _ = saved(pool, "b")
    meanwhile(lambda: stand_ins.command("chown", second_user, "b"))
    with pytest.raises(saltpan.PermissionDenied, match="only its owner"):
        archive(pool, "b", to="files")
    assert array.external_bytes == 0


def test_bad_requests_are_refused_by_name(pool):
    saved(pool, shape=(4,))
    pool.create("empty", (4,), "f4")
    pool.create("scratch", (4,), "f4", scratch=True)[:] = 1
    for name, to, error, text in [
        ("a", "tape", ValueError, 'no archive "tape" .it has: "files"'),
        ("nothing", "files", saltpan.NotFound, "nothing"),
        ("empty", "files", ValueError, "no written bytes"),
        ("scratch", "files", ValueError, "scratch array"),
    ]:
        with pytest.raises(error, match=text):
            archive(pool, name, to=to)


def test_the_node_takes_no_step_out_of_order_or_out_of_the_store(pool):
    array, _ = saved(pool)

    def opening(path):
        return {"Open": {"archive": "files", "members": [{"path": path, "is_swapped": True}]}}

    def describing(path):
        return {"Describe": {"path": path, "metadata": "{}"}}

    def take(step):
        txn._opened().native.archive(json.dumps(step))

    with array.read(np.s_[1:]).copying() as txn, pytest.raises(ValueError, match="whole arrays"):
        take(opening("a"))
    with array.read().copying() as txn:
        for allowed, *refused in [
            (opening("a"), "Write", opening("../a"), opening("/a"), opening("")),
            ("Write", "Swap", describing(""), opening("b")),
            (describing(""), "Swap", describing("../..")),
        ]:
            for step in refused:
                with pytest.raises((ValueError, saltpan.Unavailable)):
                    take(step)
            take(allowed)
    assert array.external_bytes == 0


def _flip(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.unlink(), path.write_bytes(data)


def _exchange(path):
    """Another chunk of the same size, whose own checksum is right."""
    path.unlink(), shutil.copy(path.parents[2] / "0/0/0", path)


@pytest.mark.parametrize(
    ("spoil", "error"),
    [(_flip, "SourceChanged"), (_exchange, "SourceChanged"), (Path.unlink, "RangeLost")],
)
def test_a_spoiled_chunk_is_an_error_until_it_is_put_back(pool, spoil, error):
    shape = (4, 512, 1024)
    values = np.random.default_rng(0).integers(0, 1 << 32, shape, "u4")
    (array := pool.create("a", shape, "u4"))[:] = values
    chunk = Path(archive(pool, "a", to="files").url, "a/c/1/0/0")
    good = chunk.read_bytes()
    spoil(chunk)
    with pytest.raises(saltpan.RangeLost, match="a/c/1/0/0") as raised:
        array[3]
    assert type(raised.value).__name__ == error
    np.testing.assert_array_equal(array[:2], values[:2])
    chunk.unlink(missing_ok=True), chunk.write_bytes(good)  # Another inode, mode and time.
    np.testing.assert_array_equal(array[:], values)


def test_files_in_place_can_be_archived_and_archived_bytes_recalled(pool, folder):
    paths = write_steps(folder, values := field(), 2)
    import_files(pool, paths, "d", along="time", in_place=True)
    archive(pool, "d", to="files")
    for path in paths:
        path.unlink()
    np.testing.assert_array_equal((array := pool.open("d/temp"))[:], values)
    assert stage(pool, "d", keep=True).staged_bytes == values.nbytes
    assert array.external_bytes == array.archived_bytes == 0
    np.testing.assert_array_equal(array[:], values)


def test_archiving_frees_the_quota_and_a_backup_has_the_values(
    stand_ins, pool, second_user, tmp_path, monkeypatch
):
    stand_ins.command("quota", second_user, "16MiB")
    try:
        with as_user(second_user):
            own = stand_ins.connect()
            for name in "abc":
                _, values = saved(own, name)
                archive(own, name, to="files")
    finally:
        stand_ins.command("quota", second_user, "none")
    saved(pool, "mine", (4,))
    monkeypatch.setattr(_fair_backup, "UNWRITTEN_BYTES", MIB)
    housekeeping.back_up(pool, "/", tmp_path / "backup")
    housekeeping.restore_backup(pool, tmp_path / "backup", "c", to="back")
    np.testing.assert_array_equal(pool.open("back")[:], values)


def test_an_earlier_clone_keeps_its_flash_and_a_later_one_the_store(stand_ins, pool, second_user):
    array, values = saved(pool)
    with as_user(second_user):
        stand_ins.connect().clone("a", "earlier")
    store = Path(archive(pool, "a", to="files").url)
    with as_user(second_user):
        stand_ins.connect().clone("a", "later")
    assert (pool.open("earlier").external_bytes, pool.open("later").archived_bytes) == (
        0,
        array.nbytes,
    )
    pool.delete("a")
    # The same round of collection looks at both stores, and this one's bytes are freed later.
    saved(pool, "b", (4,))
    other = Path(archive(pool, "b", to="files").url)
    pool.delete("b")
    wait_until(lambda: not other.exists(), "a store that nothing maps to go", 120)
    for name in ("earlier", "later"):
        np.testing.assert_array_equal(pool.open(name)[:], values)
    pool.delete("later")
    wait_until(lambda: not store.exists(), "the clone's store to go", 120)


def test_a_store_lives_while_anything_maps_it_and_older_snapshots_need_none(start_pool, public_dir):
    stand_ins = start_pool(3, "--archive", f"a=file://{public_dir}")
    array, values = saved(pool := stand_ins.connect())
    before = pool.create_snapshot("before", "a")
    first = Path(archive(pool, "a", to="a").url).parent
    after = pool.create_snapshot("after", "a")
    second, third = (Path(archive(pool, "a", to="a").url).parent for _ in range(2))
    wait_until(lambda: not second.exists(), "the store that was replaced to go")
    assert stores(public_dir) == sorted([first, third])
    array[:] = 1
    wait_until(lambda: not third.exists(), "the store that was overwritten to go")
    np.testing.assert_array_equal(after["a"][:], values)
    after.close(), pool.delete_snapshot("after")
    wait_until(lambda: not stores(public_dir), "the snapshot's store to go")
    np.testing.assert_array_equal(before["a"][:], values)


def test_kills_lose_nothing_and_leak_nothing(start_pool, public_dir):
    stand_ins = start_pool(5, "--archive", f"a=file://{public_dir}")
    pool = stand_ins.connect()
    (_, values), _ = saved(pool, "d/a"), saved(pool, "d/b")
    code = """
        from saltpan.transfer import archiving
        def repeat(take, step, advance):
            take(step)
            if step == sys.argv[1]:
                print("halfway", flush=True), input()
            while take(step) != "Finished":
                pass
        archiving._repeat = repeat
        archiving.archive(pool, "d", to="a", jobs=1)
    """
    for step, node in ("Write", 1), ("Write", None), ("Swap", 2), ("Swap", None):
        program = stand_ins.start(node or 0, code, step)
        assert program.hear() == "halfway"
        stand_ins.kill(node, wipe=True) if node else None
        program.kill(), program.wait()
        assert pool.open("d/a").archived_bytes == values.nbytes * (step == "Swap")
        assert pool.open("d/b").archived_bytes == 0
    stand_ins.up()
    last = Path(archive(pool, "d", to="a").url).parent
    wait_until(lambda: stores(public_dir) == [last], "the other stores to go", 120)
    wait_until(
        lambda: stand_ins.status()["extents"] == 2, "all but the two tables to be freed", 120
    )
    stand_ins.command("down")
    stand_ins.up()
    for name in "ab":
        np.testing.assert_array_equal(stand_ins.connect(4).open(f"d/{name}")[:], values)


def test_an_archive_that_other_nodes_do_not_see_or_that_is_not_private_gets_nothing(
    start_pool, public_dir
):
    shared, local = public_dir / "shared", public_dir / "local"
    shared.mkdir(), local.mkdir()
    stand_ins = start_pool(3, "--archive", f"a=file://{shared}")
    stand_ins.command("down")
    config = next(stand_ins.dir.rglob("node-2.toml"))
    config.write_text(config.read_text().replace(str(shared), str(local)))
    stand_ins.up()
    array, values = saved(pool := stand_ins.connect(2))
    (local / f".saltpan-{pool.id}").mkdir(0o700)
    with pytest.raises(saltpan.Unavailable, match="every node sees the same storage"):
        archive(pool, "a", to="a")
    next(local.iterdir()).chmod(0o755)
    with pytest.raises(saltpan.Unavailable, match="mode 700"):
        archive(pool, "a", to="a")
    local.rename(public_dir / "unmounted")
    with pytest.raises(saltpan.Unavailable, match="local"):
        archive(pool, "a", to="a")
    assert array.external_bytes == 0
    np.testing.assert_array_equal(array[:], values)

"""A file that has changed, has gone or is not the user's never gives a value."""

import json
import os
import struct

import numpy as np
import pytest
import zarr

import saltpan
from archives.sources import assert_in_place, field, write_netcdf, write_steps
from saltpan.transfer import import_files
from support import NOBODY, as_user


def _overwrite(path):
    """With its size and its mtime as they were."""
    before = path.stat()
    with open(path, "r+b") as file:
        file.seek(-8, os.SEEK_END)
        file.write(b"12345678")
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def _replace(path):
    path.with_suffix(".new").write_bytes(path.read_bytes())
    path.with_suffix(".new").replace(path)


def _link(path):
    path.symlink_to(path.rename(path.with_suffix(".moved")))


def _fifo(path):
    path.unlink()
    os.mkfifo(path)


@pytest.mark.parametrize(
    "change", [_overwrite, _replace, _link, _fifo, lambda path: os.truncate(path, 100)]
)
def test_a_changed_file_is_named_and_the_others_still_read(pool, folder, change):
    paths = write_steps(folder, values := field(shape=(4, 512, 512)), 2, complevel=1)
    import_files(pool, paths, "d", along="time", in_place=True)
    change(paths[1])
    with pytest.raises(saltpan.SourceChanged, match=paths[1].name) as raised:
        pool.open("d/temp")[3]
    assert raised.value.array == "d/temp"
    np.testing.assert_array_equal(pool.open("d/temp")[:2], values[:2])
    pool.open("d/temp")[2:] = 5
    assert (pool.open("d/temp")[2:] == 5).all()


def test_a_view_of_a_changed_file_ends_its_program_with_the_name(stand_ins, pool, folder):
    import_files(
        pool,
        [path := write_netcdf(folder / "a.nc", field(shape=(8, 512, 512)))],
        "d",
        in_place=True,
    )
    _overwrite(path)
    program = stand_ins.start(1, "with pool.open('d/temp').read() as x: print(x.sum())")
    printed, complaint = program.communicate()
    assert (bool(program.returncode), printed) == (True, "")
    assert "a.nc" in complaint


def test_a_zarr_chunk_that_is_gone_is_no_fill_and_a_new_one_is_no_value(pool, folder):
    stored = zarr.create_array(
        folder / "v.zarr", shape=(3, 1 << 18), chunks=(1, 1 << 18), dtype="f4"
    )
    stored[:2] = 1
    import_files(pool, [folder / "v.zarr"], "d", in_place=True)
    (folder / "v.zarr/c/1/0").unlink()
    stored[2] = 9
    with pytest.raises(saltpan.RangeLost, match=r"c/1/0.* is gone") as raised:
        pool.open("d/v")[1]
    assert not isinstance(raised.value, saltpan.SourceChanged)
    assert (pool.open("d/v")[2] == 0).all()


def test_a_damaged_chunk_is_named(pool, folder):
    zarr.create_array(folder / "v.zarr", data=field(shape=(3, 1 << 18)), chunks=(1, 1 << 18))
    os.truncate(folder / "v.zarr/c/0/0", 1000)
    import_files(pool, [folder / "v.zarr"], "d", in_place=True)
    with pytest.raises(saltpan.RangeLost, match=r"c/0/0.* cannot be decoded"):
        pool.open("d/v")[0]


def test_no_link_is_followed_on_the_way_to_a_file(pool, folder):
    (folder / "in").mkdir()
    (folder / "link.nc").symlink_to(write_netcdf(folder / "in/a.nc", field()))
    import_files(pool, [folder / "link.nc"], "d", in_place=True)
    (folder / "link.nc").unlink()
    _link(folder / "in")
    with pytest.raises(saltpan.SourceChanged):
        pool.open("d/temp")[:]
    (folder / "in").unlink()
    (folder / "in.moved").rename(folder / "in")
    assert_in_place(pool.open("d/temp"), field())


def test_an_archive_that_is_away_is_unavailable_until_it_returns(start_pool, public_dir):
    (root := public_dir / "archive").mkdir()
    pool = start_pool(1, "--archive", f"tape=file://{root}").connect()
    import_files(pool, [write_netcdf(root / "a.nc", field())], "d", in_place=True)
    root.rename(public_dir / "away")
    for _ in ("gone", "an empty mount point"):
        with pytest.raises(saltpan.Unavailable, match=r"a\.nc"):
            pool.open("d/temp")[:]
        root.mkdir(exist_ok=True)
    (public_dir / "away").replace(root)
    assert_in_place(pool.open("d/temp"), field())


def _point_at(pool, path, edit=lambda table: None, shown=None):
    """What a program of the user's own could send. Returns the bytes that it then reads."""
    found = path.stat()
    facts = {it: getattr(found, f"st_{it}") for it in ("size", "mtime_ns", "ctime_ns")}
    table = {
        "shape": [6],
        "item_bytes": 1,
        "files": [
            {"path": shown or str(path), "fingerprint": {"Stat": facts | {"inode": found.st_ino}}}
        ],
        "formats": [{"shape": [6], "codecs": []}],
        "chunks": [
            {
                "spans": [[0, 6, 0]],
                "content": {"Stored": {"file": 0, "offset": 0, "len": 6, "format": 0}},
            }
        ],
    }
    edit(table)
    array = pool.open("own") if "own" in pool else pool.create("own", 6, "u1")
    with array.write().copying() as writing:
        writing._opened().native.write_external(0, 0, json.dumps(table), None)
    return array[:].tobytes()


def test_the_node_itself_checks_who_may_read(stand_ins, folder, second_user):
    with as_user(second_user):
        pool = stand_ins.connect()
    (folder / "in").mkdir()
    (path := folder / "in/secret").write_bytes(b"secret")
    for closed, mode in ((path, 0o600), (path.parent, 0o700), (folder.parent, 0o700)):
        closed.chmod(mode)
        try:
            with pytest.raises(saltpan.PermissionDenied, match="may not read"):
                _point_at(pool, path)
        finally:
            closed.chmod(0o755)
    assert _point_at(pool, path) == b"secret"


def test_tables_count_against_a_quota(stand_ins, folder, second_user):
    with as_user(second_user):
        pool = stand_ins.connect()
    (path := folder / "public").write_bytes(b"public")
    stand_ins.command("quota", second_user, "10B")
    try:
        with pytest.raises(saltpan.NoSpace):
            _point_at(pool, path)
    finally:
        stand_ins.command("quota", second_user, "none")


def test_an_acl_that_denies_the_user_counts(stand_ins, folder, second_user):
    with as_user(second_user):
        pool = stand_ins.connect()
    (path := folder / "secret").write_bytes(b"secret")
    entries = [(1, 6, -1), (2, 0, NOBODY), (4, 4, -1), (16, 4, -1), (32, 4, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *it) for it in entries)
    try:
        os.setxattr(path, "system.posix_acl_access", acl)
    except OSError:
        pytest.skip("this file system has no ACLs")
    with pytest.raises(saltpan.PermissionDenied):
        _point_at(pool, path)


def test_a_table_cannot_lead_out_of_the_archive_or_its_file(pool, folder, tmp_path):
    (outside := tmp_path / "outside").write_bytes(b"secret")
    (inside := folder / "inside").write_bytes(b"public")
    (folder / "link").symlink_to(tmp_path)
    for shown in (f"{folder}/link/outside", f"{folder}/{os.path.relpath(outside, folder)}"):
        with pytest.raises(ValueError, match="no plain file"):
            _point_at(pool, outside, shown=shown)
    with pytest.raises(ValueError, match="lies under no archive"):
        _point_at(pool, outside, lambda it: it["files"][0].update(archive="files"))
    for edit in (
        lambda it: it["chunks"][0]["content"]["Stored"].update(offset=1),
        lambda it: it["chunks"][0].update(spans=[[0, 5, 0]]),
        lambda it: it["chunks"][0].update(spans=[[0, 6, 2**64 - 1]]),
        lambda it: it["formats"][0].update(shape=[1 << 40]),
    ):
        with pytest.raises(ValueError, match="bad table"):
            _point_at(pool, inside, edit)
    assert _point_at(pool, inside) == b"public"


def test_the_arrays_are_no_more_open_than_the_files(pool, folder):
    paths = write_steps(folder, field(), 2)
    for path in paths:
        path.chmod(0o644 if path == paths[0] else 0o600)
    before = os.umask(0o022)
    try:
        import_files(pool, paths[:1], "open", along="time", in_place=True)
        import_files(pool, paths, "closed", along="time", in_place=True)
    finally:
        os.umask(before)
    assert [pool.open(f"{it}/temp").mode for it in ("open", "closed")] == [0o644, 0o600]
    with pytest.raises(saltpan.PermissionDenied, match="open to users who may not read"):
        import_files(pool, paths[1:], "open", along="time", in_place=True, append=True)


@pytest.mark.parametrize(
    ("archive", "problem"),
    [
        ("a=s3://", "s3://bucket/prefix"),
        ("a=/data", "file:///"),
        ("a b=file:///data", "name"),
        ("a", "NAME="),
    ],
)
def test_an_archive_that_cannot_be_used_is_refused_by_name(stand_ins, archive, problem):
    assert problem in stand_ins.command("up", "--archive", archive, check=False).stderr

"""Listing, moving, shortening, restoring and backing up, and what a dead import leaves."""

from datetime import UTC, datetime, timedelta

import pytest
import xarray as xr

import saltpan
from saltpan import _staging
from saltpan.pool import STAGING_PREFIX
from saltpan.xarray import write_dataset
from standins import MIB, wait_until


def now():
    return datetime.now(UTC).replace(microsecond=0)


def test_ls_shows_what_is_written_and_when(stand_ins, pool):
    started = now()
    temp, salt = (pool.create(f"ocean/{name}", 4 * MIB, "u1") for name in ("temp", "salt"))
    made = salt.modified
    assert started <= made <= now()
    wait_until(lambda: now() > made, "the next second")
    temp[:MIB] = 1
    salt.attrs["units"] = "psu"
    assert (salt.modified, salt.written_bytes, temp.written_bytes) == (made, 0, MIB)
    assert made + timedelta(seconds=1) <= temp.modified <= now()

    shown = ["1", "MiB", *f"{temp.modified.astimezone():%F %R}".split()]
    assert stand_ins.command("ls", "ocean/temp").stdout.split()[-4:] == shown
    total = stand_ins.command("ls", "-s").stdout.splitlines()[1].split()
    assert (total[:5], total[-4:]) == (["ocean", "2", "arrays", "8", "MiB"], shown)
    pool.create_snapshot("kept", "ocean")
    assert str(now().year) in stand_ins.command("snapshot", "ls").stdout


def test_a_dataset_moves_whole_or_not_at_all(stand_ins, pool):
    dataset = xr.Dataset({"v": ("x", [1, 2])}, {"x": [5, 6]}, {"title": "moved"})
    for name in ("run", "run2"):
        write_dataset(dataset, name, pool=pool)
    stand_ins.command("mv", "run/", "archive/run")
    assert pool.list() == ["archive/run/v", "archive/run/x", "run2/v", "run2/x"]
    xr.testing.assert_identical(
        xr.load_dataset("archive/run", engine="saltpan", pool=pool), dataset
    )
    with pytest.raises(saltpan.AlreadyExists):
        pool.move("run2", "archive")
    with pytest.raises(saltpan.NotFound):
        pool.move("run", "elsewhere")
    pool.move("run2/v", "v")
    assert pool.open("v")[:].tolist() == [1, 2]


def test_only_the_owner_of_every_array_moves_a_dataset(stand_ins, pool, second_user):
    pool.create("d/theirs", 1).chown(second_user)
    pool.create("d/ours", 1, mode=0o666)
    assert stand_ins.start(0, "pool.move('d', 'e')", uid=second_user).wait() == 1
    assert pool.list() == ["d/ours", "d/theirs"]


def test_a_dead_imports_flash_is_shown_and_then_freed_by_itself(stand_ins, pool):
    code = """
        from saltpan import _staging
        with _staging.stage(pool, "d") as stage:
            pool.create(f"{stage.root}/v", 8 << 20, "u1")[:] = np.random.bytes(1)[0] | 1
            print("staged"), input()
    """
    builder = stand_ins.start(1, code)
    builder.hear()
    assert "hold 8 MiB" in stand_ins.command("ls").stderr
    pool.create("other", 1)
    assert list(pool.create_snapshot("all")) == ["other"]

    # One that nobody holds goes, so the directory has looked at the live one too.
    pool.create(f"{_staging.RESUMABLE_PREFIX}key/new/v", 1)
    pool.create(f"{STAGING_PREFIX}/zzz", 1)
    wait_until(lambda: f"{STAGING_PREFIX}/zzz" not in pool, "an abandoned claim to go")
    assert len(pool.list(STAGING_PREFIX)) == 3
    builder.kill()
    wait_until(lambda: len(pool.list(STAGING_PREFIX)) == 1, "all but the resumable one to go")
    assert stand_ins.command("ls").stderr == ""


def test_a_rewrite_never_loses_rows_that_were_appended_at_its_last_moment(pool, monkeypatch):
    one = xr.Dataset({"v": (("t", "x"), [[1]])})
    write_dataset(one, "d", pool=pool)
    rename = pool.rename

    def append_and_rename(*args):
        with pool.open("d/v").append(1) as rows:
            rows[:] = 2
        rename(*args)

    monkeypatch.setattr(pool, "rename", append_and_rename)
    with pytest.raises(saltpan.Unavailable, match="written meanwhile"):
        write_dataset(one, "d", append_dim="x", pool=pool)
    assert pool.open("d/v")[:].tolist() == [[1], [2]]


def test_notebooks_show_arrays_and_pools_and_run_nobodys_script(pool):
    array = pool.create("ocean/<b>", (2, 3), "f4", dims=["y", "x"], attrs={"a": "<script>"})
    array[0] = 1
    assert "(y: 2, x: 3)" in array._repr_html_()
    for shown in (array, pool, pool.snapshot(), pool.snapshot()["ocean/<b>"]):
        html = shown._repr_html_()
        assert "24 B, 12 B written" in html
        assert "&lt;b&gt;" in html
        assert "<script>" not in html
    pool.delete(array.name)
    assert array._repr_html_() is None

"""Listing, moving, shortening, restoring and backing up, and what a dead import leaves."""

import os
import re
import subprocess
import textwrap
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

import saltpan
from saltpan import _staging, housekeeping
from saltpan._revision import Revision
from saltpan.pool import STAGING_PREFIX
from saltpan.xarray import write_dataset
from standins import MIB, NOBODY, noise, wait_until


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
            pool._create(f"{stage.root}/v", 8 << 20, "u1")[:] = np.random.bytes(1)[0] | 1
            print("staged"), input()
    """
    builder = stand_ins.start(1, code)
    builder.hear()
    assert "hold 8 MiB" in stand_ins.command("ls").stderr
    pool.create("other", 1)
    assert list(pool.create_snapshot("all")) == ["other"]

    # One that nobody holds goes, so the directory has looked at the live one too.
    pool.create_group(f"{_staging.RESUMABLE_PREFIX}key", mode=0o700)
    pool._create(f"{_staging.RESUMABLE_PREFIX}key/new/v", 1, "f8")
    pool._create(f"{STAGING_PREFIX}/zzz", 1, "f8")
    wait_until(lambda: f"{STAGING_PREFIX}/zzz" not in pool, "an abandoned claim to go")
    assert len(pool.list(STAGING_PREFIX)) == 2
    builder.kill()
    wait_until(lambda: len(pool.list(STAGING_PREFIX)) == 1, "all but the resumable one to go")
    assert stand_ins.command("ls").stderr == ""


def test_a_rewrite_never_loses_rows_that_were_appended_at_its_last_moment(pool, monkeypatch):
    one = xr.Dataset({"v": (("t", "x"), [[1]])})
    write_dataset(one, "d", pool=pool)
    commit = Revision.commit

    def append_and_commit(revision):
        if any("Rename" in edit for edit in revision._fields.get("edits", ())):
            with pool.open("d/v").append(1) as rows:
                rows[:] = 2
        commit(revision)

    monkeypatch.setattr(Revision, "commit", append_and_commit)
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


def test_a_dataset_is_shortened_at_once_and_can_grow_again(stand_ins, pool):
    dataset = xr.Dataset({"v": (("t", "x"), np.arange(12.0).reshape(4, 3))}, {"t": [1, 2, 3, 4]})
    write_dataset(dataset, "d", pool=pool)
    v, before = pool.open("d/v"), pool.snapshot("d")
    with v.update(np.s_[3:, :1]), pytest.raises(saltpan.Unavailable, match="being written"):
        housekeeping.truncate(pool, "d", 2, along="t")
    assert len(pool.open("d/t")) == 4
    with v.update(np.s_[:2]):
        stand_ins.command("truncate", "d", 2, "--along", "t")
        assert v.wait_for_change(0, since=before.version, timeout=0)
    xr.testing.assert_identical(
        xr.load_dataset("d", engine="saltpan", pool=pool), dataset.head(t=2)
    )
    assert_array_equal(before["d/v"][:], dataset.v)
    with v.append(1).copying():
        pass
    assert np.isnan(stand_ins.connect(1).open("d/v")[2]).all(), "rows that were cut must not return"
    for args in (["d", 1], ["d", 1, "--along=x"], ["d/v", 4], ["d/v", -1]):
        assert stand_ins.command("truncate", *args, check=False).stderr.count("\n") == 1
    assert v.shape == (3, 3)


def test_only_those_who_may_shorten_or_restore_an_array_can(stand_ins, pool, second_user):
    pool.create("d/v", 2, mode=0o644)[:] = 1
    pool.create_snapshot("s", "d")
    code = """
        def tried(call, *args, **options):
            try:
                return call(*args, **options)
            except saltpan.PermissionDenied:
                return "denied"
        print(tried(pool.open("d/v").truncate, 1), tried(restore_snapshot, pool, "s"))
        print(tried(restore_snapshot, pool, "s", "d", to=sys.argv[1]))
    """
    code = "from saltpan.housekeeping import *\n" + textwrap.dedent(code)
    become = f"os.setgid({second_user}); os.setuid({second_user}); pool = saltpan.connect()\n"
    code = code.replace("def tried", become + "def tried")
    assert stand_ins.run(0, code, "mine").split() == ["denied", "denied", "['mine/v']"]
    assert pool.open("mine/v").owner == second_user
    pool.chmod("d/v", 0o600)
    assert stand_ins.run(0, code, "stolen").split() == ["denied"] * 3


@pytest.mark.parametrize("seed", range(int(os.environ.get("SALTPAN_EXAMPLES", "3"))))
def test_random_writes_cuts_and_restores_match_numpy(stand_ins, pool, seed):
    rng, other = np.random.default_rng(seed), stand_ins.connect(1)
    model, kept = np.full((8, 96, 1024), 7 * (seed % 2), "i4"), {}
    array = pool.create("d/v", model.shape, "i4", fill_value=model.flat[0])
    for step in range(40):
        match rng.integers(8):
            case 0:
                model = model[: rng.integers(len(model) + 1)].copy()
                array.truncate(len(model))
            case 1:
                more = np.full((rng.integers(1, 6), *model.shape[1:]), array.fill_value)
                with array.append(len(more)).copying() as transaction:
                    more[0] = step
                    transaction.write_from(more[0])
                model = np.concatenate([model, more])
            case 2:
                pool.create_snapshot(f"s{step}", "d")
                kept[f"s{step}"] = model.copy()
            case 3 if kept:
                housekeeping.restore_snapshot(pool, name := str(rng.choice(list(kept))))
                array, model = pool.open("d/v"), kept[name].copy()
                if rng.integers(2):
                    pool.delete_snapshot(name)
                    del kept[name]
            case _:
                box = tuple(slice(*np.sort(rng.integers(n + 1, size=2))) for n in model.shape)
                box = box[: rng.integers(1, 4)]
                array[box] = model[box] = rng.integers(2**31, size=model[box].shape) * (
                    step % 5 > 0
                )
        assert_array_equal(other.open("d/v")[:], model)
    for name, then in kept.items():
        assert_array_equal(other.open_snapshot(name)["d/v"][:], then)


@pytest.mark.parametrize("they_return", [True, False], ids=["return", "stay_dead"])
def test_a_restore_shares_flash_which_outlasts_the_snapshot_and_two_nodes(start_pool, they_return):
    stand_ins = start_pool(8)
    pool, data = stand_ins.connect(), noise(0, 32 * MIB)
    pool.create("d/v", data.size, "u1", attrs={"then": 1}, mode=0o640)[:] = data
    pool.create_snapshot("s", "d")
    pool.delete("d/v")
    pool.create("d/later", 1)
    written = stand_ins.total("flash_written_bytes")
    for _ in range(20):  # More arrays than may share a series at once.
        housekeeping.restore_snapshot(pool, "s", keep_modes=True)
    assert stand_ins.total("flash_written_bytes") - written < data.size / 4
    restored = pool.open("d/v")
    assert (pool.list(), restored.mode, restored.attrs) == (["d/later", "d/v"], 0o640, {"then": 1})
    pool.delete_snapshot("s")
    stand_ins.kill(6, 7, wipe=True)
    wait_until(lambda: stand_ins.status()["under_protected_bytes"], "the loss to be noticed")
    stand_ins.up()
    stand_ins.wait_for_health()
    stand_ins.kill(0, 1, wipe=True)
    survivor = stand_ins.connect(5)
    assert_array_equal(survivor.open("d/v")[:], data)
    survivor.delete("d/v")
    if they_return:
        stand_ins.up()
    else:
        time.sleep(75)  # For so long, their programs could return for that version.
    wait_until(lambda: stand_ins.total("flash_used_bytes") < MIB, "the flash to be freed")


def test_bytes_that_too_many_arrays_share_are_copied(pool):
    pool.create("d/v", (3, 5))[:] = values = np.arange(15.0).reshape(3, 5)
    pool.create_snapshot("s", "d")
    for number in range(17):
        housekeeping.restore_snapshot(pool, "s", "d", to=f"copy{number}")
    assert_array_equal(pool.open("copy16/v")[:], values)


def described(pool):
    return [
        (
            a.name,
            a.shape,
            a.dtype,
            repr(a.attrs),
            repr(a.fill_value),
            a.owner,
            a.mode,
            a[...].tobytes(),
        )
        for a in map(pool.open, pool.list())
    ]


def test_the_runbooks_backup_comes_back_exactly_in_another_pool(
    stand_ins, pool, start_pool, tmp_path
):
    runbook = (Path(__file__).parents[2] / "docs/runbook.md").read_text()
    section = runbook.partition("## Backup and restore")[2].partition("\n## ")[0]
    back_up, restore = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)

    def run(script, on):
        env = on.env | {"BACKUPS": str(tmp_path)}
        return subprocess.run(["sh", "-ec", script], env=env, capture_output=True, text=True)

    attrs = {"scale_factor": np.float32(0.1), "raw": b"\0"}
    field = pool.create(
        "a/field", (5, 1024, 1024), ">f4", fill_value=np.nan, attrs=attrs, mode=0o600
    )
    field[1], field[3] = noise(0, MIB).reshape(1024, 1024), 0
    pool.create("b/records", 3, [("n", "i2"), ("é", "U3")])[1] = (5, "abc")
    pool.create("b/empty", (0, 3))
    pool.create("step", (), "M8[s]")[()] = np.datetime64("2031-01-01")
    if os.geteuid() == 0:
        field.chown(NOBODY)
    expected = described(pool)
    pool.create("scratch", 1, scratch=True)
    assert run(back_up, stand_ins).stderr == ""
    (folder,) = tmp_path.iterdir()
    assert_array_equal(np.load(folder / "0.npy"), field[:])

    fresh = start_pool(3)
    whole = (folder / "0.npy").read_bytes()
    for damaged in (whole[:-1], whole[:-1] + b"\1"):
        (folder / "0.npy").write_bytes(damaged)
        assert "0.npy, the backup of 'a/field', is damaged" in run(restore, fresh).stderr
        assert fresh.connect().list() == []
    (folder / "0.npy").write_bytes(whole)
    assert run(restore, fresh).stderr == ""
    assert described(fresh.connect()) == expected
    assert "exists" in run(restore, fresh).stderr


def test_a_groups_own_dimension_is_not_truncated_with_its_namesake(pool):
    pool.create("d/time", 12, dims=["time"])
    pool.create("d/daily/time", 365, dims=["time"])
    with pytest.raises(ValueError, match="of its own"):
        housekeeping.truncate(pool, "d", 6, along="time")


@pytest.mark.parametrize("own", ["labels", "units", "no index", "control"])
def test_a_groups_own_dimension_is_not_truncated_for_being_as_long(pool, own):
    for group in ("d", "d/clim"):
        pool.create(f"{group}/v", 12, dims=["time"])
        pool.create(f"{group}/time", 12, dims=["time"])[:] = np.arange(12)
    if own == "control":
        assert len(housekeeping.truncate(pool, "d", 6, along="time")) == 4
        return
    if own == "labels":
        pool.open("d/time")[:] += 100
    elif own == "units":
        pool.open("d/time").attrs["units"] = "days since 2000-01-01"
    else:
        pool.delete("d/time")
    with pytest.raises(ValueError, match="of its own"):
        housekeeping.truncate(pool, "d", 6, along="time")
    assert len(pool.open("d/clim/v")) == 12

"""A restore changes only the pool that is named, and does no harm to what is there."""

import contextlib
import os
import signal
import subprocess
import sys
import time
import warnings

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan import housekeeping
from saltpan._revision import Revision
from saltpan.housekeeping import _npy_files, _placement, _restore
from saltpan.transfer import export_dataset, import_dataset
from saltpan.xarray import write_dataset
from standins import COMMAND, MIB, NOBODY, noise, wait_until
from support import as_user, editing_manifest


@pytest.mark.parametrize("case", ["restore", "truncate", "exec", "control"])
def test_a_command_changes_only_the_pool_that_it_names(start_pool, tmp_path, case):
    real, trial = start_pool(1), start_pool(1)
    real.connect().create("ocean/temp", 3, "i4")[:] = 1
    real.command("backup", "/", tmp_path / "nightly")
    real.connect().open("ocean/temp")[:] = 2
    trial.connect().create("ocean/temp", 3, "i4")
    # A site's profile names its node's socket, and the operator exports SALTPAN_POOL.
    env = trial.env | {"SALTPAN_SOCKET": str(real.dir / "run" / "node-0.sock")}
    if case == "control":
        del env["SALTPAN_SOCKET"]
    script = "import saltpan; saltpan.connect().open('ocean/temp')[:] = 0"
    args = {
        "truncate": ["truncate", "ocean/temp", "1"],
        "exec": ["exec", "--", sys.executable, "-c", script],
    }.get(case, ["restore", "--backup", tmp_path / "nightly", "--overwrite"])
    status = subprocess.run([COMMAND, "status"], env=env, capture_output=True, text=True)
    assert trial.status()["nodes"][0]["address"] in status.stdout
    subprocess.run([COMMAND, "--pool", trial.dir, *args], env=env, check=False)
    assert real.connect().open("ocean/temp")[:].tolist() == [2, 2, 2]


def test_key_changes_the_pool_whose_configuration_it_is_given(start_pool):
    named, inherited = start_pool(1), start_pool(1)
    keys = [each.dir / "key" for each in (named, inherited)]
    before = [key.read_text() for key in keys]
    inherited.command("key", "rotate", "--config", named.dir / "conf/node-0.toml")
    assert [key.read_text() != old for key, old in zip(keys, before, strict=True)] == [True, False]


def test_a_program_that_changes_its_directory_keeps_the_pool_that_was_named(stand_ins, pool):
    pool.create("here", 1, "u1")
    script = "import os, saltpan; os.chdir('/usr'); print(saltpan.connect().list())"
    command = [COMMAND, "--pool", stand_ins.dir.name, "exec", "--", sys.executable, "-c", script]
    done = subprocess.run(
        command, cwd=stand_ins.dir.parent, env=stand_ins.env, capture_output=True, text=True
    )
    assert done.stdout == "['here']\n", done.stderr


@pytest.mark.parametrize("lost", [3, 2], ids=["lost", "control"])
def test_a_restore_of_lost_bytes_keeps_what_is_there(start_pool, lost):
    stand_ins = start_pool(8)
    stand_ins.wait_for_health()
    others = [node["id"] for node in stand_ins.status()["nodes"] if not node["voter"]]
    pool = stand_ins.connect(stand_ins.leader())
    (array := pool.create("run/x", 24 * MIB, "u1"))[:] = noise(1, 24 * MIB)
    stand_ins.command("snapshot", "create", "old", "run")
    stand_ins.kill(*others[:lost], wipe=True)
    array[:] = noise(2, 24 * MIB)
    wait_until(lambda: lost < 3 or stand_ins.status()["lost_versions"], "the loss to be known")
    done = stand_ins.command("restore", "--snapshot", "old", check=False)
    assert (pool.open("run/x")[:] == noise(2 if done.returncode else 1, 24 * MIB)).all()


def test_an_operators_lost_array_stops_no_backup_of_the_rest(start_pool, tmp_path):
    stand_ins = start_pool(8)
    stand_ins.wait_for_health()
    others = [node["id"] for node in stand_ins.status()["nodes"] if not node["voter"]]
    pool = stand_ins.connect(stand_ins.leader())
    pool.create("run/input", 24 * MIB, "u1")[:] = noise(1, 24 * MIB)
    stand_ins.kill(*others[:3], wipe=True)
    wait_until(lambda: stand_ins.status()["lost_bytes"], "the loss to be known")
    pool.create("run/results", 4, "u1")[:] = 7
    # What one owner asks for by name is saved whole or not at all, so it can be tried again.
    with pytest.raises(saltpan.RangeLost):
        housekeeping.back_up(pool, "run", tmp_path / "whole")
    assert not (tmp_path / "whole").exists()

    for name, owner, error in ("", os.geteuid(), OSError), ("run", 60001, saltpan.RangeLost):
        pool.chown("run/results", owner)
        with pytest.raises(error, match="has all but 'run/input'"):
            housekeeping.back_up(pool, name, folder := tmp_path / str(owner))
        with pytest.warns(match="lacks 'run/input'"):
            [restored] = housekeeping.restore_backup(pool, folder, to=folder.name)
        assert pool.open(restored)[:].tolist() == [7] * 4


def test_a_lost_scratch_array_stops_no_restore(start_pool):
    stand_ins = start_pool(6)
    stand_ins.wait_for_health()
    lost = stand_ins.counters("voter").index(False)
    pool = stand_ins.connect(stand_ins.leader())
    pool.create("run/x", 3, "u1")[:] = 1
    stand_ins.connect(lost).create("run/tmp", MIB, "u1", scratch=True)[:] = noise(1, MIB)
    pool.create_snapshot("old", "run")
    pool.open("run/x")[:] = 2
    stand_ins.kill(lost, wipe=True)

    def is_lost() -> bool:
        try:
            with pool.open("run/tmp").read().copying():
                return False
        except saltpan.RangeLost:
            return True

    wait_until(is_lost, "the loss to be known")
    with pytest.warns(UserWarning, match="lost bytes of the scratch array 'run/tmp'"):
        housekeeping.restore_snapshot(pool, "old")
    assert pool.open("run/x")[:].tolist() == [1, 1, 1]
    with pytest.raises(saltpan.RangeLost):
        pool.open("run/tmp")[:]

    # It still does not take the place of a protected array.
    pool.delete("run/tmp")
    pool.create("run/tmp", 3, "u1")[:] = 3
    with pytest.raises(saltpan.RangeLost, match="nothing was changed"):
        housekeeping.restore_snapshot(pool, "old")
    assert pool.open("run/tmp")[:].tolist() == [3, 3, 3]


@pytest.mark.parametrize("case", ["lost", "control"])
def test_a_lost_scratch_array_stops_no_restore_by_a_colleague(start_pool, second_user, case):
    stand_ins = start_pool(6)
    stand_ins.wait_for_health()
    lost, leader = stand_ins.counters("voter").index(False), stand_ins.leader()
    with as_user(second_user):
        colleague = stand_ins.connect(leader)
    owner = stand_ins.connect(lost)
    owner.create("run/x", 3, "u1")[:] = 1
    owner.create("run/tmp", MIB, "u1", scratch=True)[:] = noise(1, MIB)
    for name in owner.list("run"):
        owner.chmod(name, 0o644)
    owner.create_snapshot("old", "run")

    def is_lost() -> bool:
        try:
            with colleague.open("run/tmp").read().copying():
                return False
        except saltpan.RangeLost:
            return True

    if case == "lost":
        stand_ins.kill(lost, wipe=True)
        wait_until(is_lost, "the loss to be known")
    with as_user(second_user):
        housekeeping.restore_snapshot(colleague, "old", "run/x", to="alone")
        warning = pytest.warns(UserWarning, match="scratch array 'mine/tmp'; compute it again")
        with warning if case == "lost" else contextlib.nullcontext():
            restored = housekeeping.restore_snapshot(colleague, "old", "run", to="mine")
        if case == "lost":
            with pytest.raises(saltpan.RangeLost):
                colleague.open("mine/tmp")[:]
    assert colleague.open("mine/x")[:].tolist() == [1, 1, 1]
    assert restored == colleague.list("mine") == ["mine/tmp", "mine/x"]


@pytest.mark.parametrize("case", ["beside", "after-a-move", "deleted", "control"])
def test_a_restore_does_not_reopen_a_closed_array(stand_ins, pool, second_user, case):
    with as_user(1001):
        secret = stand_ins.connect().create("alice/x", 3, "i4", mode=0o644)
        secret[:] = 7
    stand_ins.command("snapshot", "create", "nightly", "/")
    with as_user(1001):
        secret.chmod(0o600)
    with as_user(second_user), pytest.raises(saltpan.PermissionDenied):
        stand_ins.connect().open_snapshot("nightly")["alice/x"][:]

    if case == "after-a-move":
        stand_ins.command("mv", "alice", "alice-bad")
    elif case == "deleted":
        stand_ins.command("rm", "alice/x")
    to = ["--to", "draft"] * (case == "beside")
    stand_ins.command("restore", "--snapshot", "nightly", "alice", *to)
    with as_user(second_user), pytest.raises(saltpan.PermissionDenied):
        print(stand_ins.connect().open("draft/x" if to else "alice/x")[:])


def forecast(start, value):
    values = {name: ("time", np.full(3, value)) for name in ("temp", "salt")}
    return xr.Dataset(values, {"time": xr.date_range(start, periods=3)})


@pytest.mark.parametrize("case", ["deleted", "beside", "control"])
def test_a_restored_variable_keeps_its_dates(stand_ins, pool, case):
    write_dataset(forecast("2030-01-01", 1.0), "fc", pool=pool)
    stand_ins.command("snapshot", "create", "january", "fc")
    if case != "control":
        write_dataset(forecast("2030-07-01", 7.0), "fc", mode="w", pool=pool)
    to = ["--to", "fc/temp_old"] * (case == "beside")
    if not to:
        stand_ins.command("rm", "fc/temp")
    done = stand_ins.command("restore", "--snapshot", "january", "fc/temp", *to, check=False)
    if done.returncode == 0:
        with xr.open_dataset("fc", engine="saltpan", pool=pool) as ds:
            restored = ds["temp_old" if to else "temp"]
            assert (restored.values[0], restored.time.dt.month.values[0]) == (1.0, 1)


@pytest.mark.parametrize("is_relabelled", [True, False], ids=["relabelled", "control"])
def test_a_variable_from_a_backup_keeps_its_dates(pool, tmp_path, is_relabelled):
    write_dataset(forecast("2030-01-01", 1.0), "fc", pool=pool)
    housekeeping.back_up(pool, "fc", tmp_path / "b")
    now = forecast("2030-07-01" if is_relabelled else "2030-01-01", 7.0)
    write_dataset(now, "fc", mode="r+", pool=pool)
    refused = pytest.raises(ValueError, match="other labels")
    with refused if is_relabelled else contextlib.nullcontext():
        housekeeping.restore_backup(pool, tmp_path / "b", "fc/temp", overwrite=True)
    assert pool.open("fc/temp")[0] == (7 if is_relabelled else 1)


@pytest.mark.parametrize("outages", [1, 2, 99])
def test_an_outage_that_passes_leaves_nobodys_array_out_of_a_backup(
    stand_ins, pool, second_user, tmp_path, monkeypatch, outages
):
    """The read has given up, and the pool is back for the next call."""
    pool.create("ours", 3, "u1")[:] = 1
    with as_user(second_user):
        stand_ins.connect(1).create("theirs", 3, "u1")[:] = 2
    errors = [saltpan.Unavailable("the directory does not answer")] * outages

    def save(array, path, jobs, real=_npy_files.save):
        entry = real(array, path, jobs)
        if array.name == "theirs" and errors:
            raise errors.pop()
        return entry

    monkeypatch.setattr(_npy_files, "save", save)
    if outages > 2:  # One array that never can be read must not stop the rest.
        with pytest.raises(OSError, match="has all but 'theirs'"):
            housekeeping.back_up(pool, "", tmp_path / "backup")
        return
    assert housekeeping.back_up(pool, "", tmp_path / "backup") == ["ours", "theirs"]
    housekeeping.restore_backup(pool, tmp_path / "backup", to="back")
    assert pool.open("back/theirs")[:].tolist() == [2] * 3


def test_a_purge_does_not_stop_the_backup_of_all(
    stand_ins, pool, second_user, tmp_path, monkeypatch
):
    pool.create("ocean/temp", 3, "u1")[:] = 1
    with as_user(second_user):
        theirs = stand_ins.connect(1)
        (mine := theirs.create("user/x", 100, "u1"))[:50] = 1
    pool.create_snapshot("nightly", "")
    save = _npy_files.save

    def is_collected(array):
        time.sleep(5)  # Each read keeps the version for a moment.
        try:
            array[:]
        except saltpan.Unavailable:
            return True
        return False

    def save_after_a_purge(array, path, jobs):
        if array.name == "user/x":
            mine[:50] = 2
            theirs.purge("user/x")
            wait_until(lambda: is_collected(array), "the old version to go")
        return save(array, path, jobs)

    monkeypatch.setattr(_npy_files, "save", save_after_a_purge)
    with pytest.raises(OSError, match=r"has all but 'user/x' \(its owner has purged"):
        housekeeping.back_up(pool, "", tmp_path / "backup", snapshot="nightly")
    assert (tmp_path / "backup" / "0.npy").exists()


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.parametrize("source", ["snapshot", "backup"])
@pytest.mark.parametrize("length", [2, 4])
@pytest.mark.parametrize("start", [7, pytest.param(1, id="control")])
def test_a_variable_is_not_restored_under_other_dates_of_another_number(
    pool, tmp_path, source, length, start
):
    """A truncation, which makes the lengths agree again, would show it at those."""

    def months(first, count):
        labels = np.arange(first, first + count)
        return xr.Dataset({"temp": ("month", 10.0 * labels)}, {"month": labels})

    write_dataset(months(1, 3), "run", pool=pool)
    pool.create_snapshot("old", "run")
    housekeeping.back_up(pool, "run", tmp_path / "old")
    write_dataset(months(start, length), "run", mode="w", pool=pool)
    with pytest.raises(ValueError, match="other labels") if start > 1 else contextlib.nullcontext():
        if source == "snapshot":
            housekeeping.restore_snapshot(pool, "old", "run/temp")
        else:
            housekeeping.restore_backup(pool, tmp_path / "old", "run/temp", overwrite=True)
    housekeeping.truncate(pool, "run", 2, along="month")
    read = xr.open_dataset("run", engine="saltpan", pool=pool)
    xr.testing.assert_equal(read, months(start, 2))


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.parametrize("source", ["snapshot", "backup"])
@pytest.mark.parametrize("length", [2, 4])
@pytest.mark.parametrize("start", [7, pytest.param(1, id="control")])
def test_a_newer_variable_does_not_get_restored_dates_of_another_number(
    pool, tmp_path, source, length, start
):
    """As above, but the coordinate is restored and the variable stays."""

    def months(first, count):
        labels = np.arange(first, first + count)
        return xr.Dataset({"temp": ("month", 10.0 * labels)}, {"month": labels})

    write_dataset(months(1, 3), "run", pool=pool)
    pool.create_snapshot("old", "run")
    housekeeping.back_up(pool, "run", tmp_path / "old")
    newer = months(start, length).assign(salt=lambda it: -it.temp)
    write_dataset(newer, "run", mode="w", pool=pool)
    with pytest.raises(ValueError, match="relabel it") if start > 1 else contextlib.nullcontext():
        if source == "snapshot":
            housekeeping.restore_snapshot(pool, "old", "run")
        else:
            housekeeping.restore_backup(pool, tmp_path / "old", "run", overwrite=True)
    housekeeping.truncate(pool, "run", 2, along="month")
    read = xr.open_dataset("run", engine="saltpan", pool=pool)
    xr.testing.assert_equal(read, newer.isel(month=slice(2)))


def test_a_backup_names_what_was_purged_from_its_snapshot(stand_ins, pool, second_user, tmp_path):
    pool.create("ocean/temp", 3, "u1")[:] = 1
    with as_user(second_user):
        theirs = stand_ins.connect(1)
        theirs.create("user/x", 100, "u1")[:] = 1
    pool.create_snapshot("nightly", "")
    theirs.purge("user/x")
    with pytest.raises(OSError, match=r"has all but 'user/x' \(its owner has purged it"):
        housekeeping.back_up(pool, "", tmp_path / "all", snapshot="nightly")
    with pytest.warns(UserWarning, match="lacks 'user/x'"):
        assert housekeeping.restore_backup(pool, tmp_path / "all", to="b") == ["b/ocean/temp"]

    housekeeping.back_up(pool, "ocean", tmp_path / "ocean", snapshot="nightly")
    pool.delete_snapshot("nightly")
    pool.create_snapshot("nightly", "")
    assert "user/x" in housekeeping.back_up(pool, "", tmp_path / "next", snapshot="nightly")


def test_a_deleted_array_that_was_open_is_restored_open_on_request(pool):
    pool.create("a", 3, "i4", mode=0o644)[:] = 7
    pool.create_snapshot("s", "a")
    pool.delete("a")
    housekeeping.restore_snapshot(pool, "s", keep_modes=True)
    assert pool.open("a").mode == 0o644


@pytest.mark.parametrize("case", ["by-the-owner", "control-by-an-operator"])
def test_a_user_past_half_their_quota_can_undo_a_mistake(start_pool, second_user, case):
    stand_ins = start_pool(3)
    stand_ins.command("quota", second_user, "12MiB")
    with as_user(second_user):
        pool = stand_ins.connect()
        (array := pool.create("run/x", 8 * MIB, "u1"))[:] = noise(1, 8 * MIB)
        pool.create_snapshot("good", "run")
        array[:100] = 1
        if case == "by-the-owner":
            housekeeping.restore_snapshot(pool, "good")
    if case != "by-the-owner":
        stand_ins.command("restore", "--snapshot", "good")
    assert pool.open("run/x").owner == second_user
    assert (pool.open("run/x")[:] == noise(1, 8 * MIB)).all()


def _before_the_commit(monkeypatch, change):
    def commit(*args, real=_restore._commit):
        change()
        real(*args)

    monkeypatch.setattr(_restore, "_commit", commit)


@pytest.mark.parametrize("source", ["snapshot", "backup"])
@pytest.mark.parametrize("part", ["ds/g", "ds/g/h/v"])
@pytest.mark.parametrize("case", ["before", "meanwhile", "control"])
def test_a_restored_group_keeps_the_dates_that_it_inherits(
    pool, tmp_path, monkeypatch, source, part, case
):
    def relabel():
        pool.delete("ds/time")
        pool.create("ds/time", 2, "i8", dims=["time"])[:] = [2050, 2051]

    pool.create("ds/time", 2, "i8", dims=["time"])[:] = [2000, 2001]
    pool.create("ds/g/h/v", 2, "i8", dims=["time"])[:] = 1
    pool.create_snapshot("old")
    housekeeping.back_up(pool, "ds", tmp_path / "old")
    pool.open("ds/g/h/v")[:] = 2
    if case == "before":
        relabel()
    elif case == "meanwhile":
        _before_the_commit(monkeypatch, relabel)
    refusal = pytest.raises(
        ValueError if case == "before" else saltpan.Unavailable, match="ds/time"
    )
    with contextlib.nullcontext() if case == "control" else refusal:
        if source == "snapshot":
            housekeeping.restore_snapshot(pool, "old", part)
        else:
            housekeeping.restore_backup(pool, tmp_path / "old", part, overwrite=True)
    assert pool.open("ds/g/h/v")[0] == (1 if case == "control" else 2)


def _backup_of_many(pool, folder, names):
    """As if of that many empty arrays, which would take minutes to make and to save."""
    pool.create("run/one", 0, "u1")
    housekeeping.back_up(pool, "", folder)
    pool.delete("run", recursive=True)
    with editing_manifest(folder) as manifest:
        (array,), (group,) = manifest["arrays"], manifest["groups"]
        homes = sorted({name.rpartition("/")[0] for name in names} - {""})
        manifest["groups"] = [group | {"name": name} for name in homes]
        manifest["arrays"] = [array | {"name": it, "position": n} for n, it in enumerate(names)]
    return folder


def test_a_backup_of_very_many_arrays_is_restored_at_once(start_pool, tmp_path):
    """DS97. The second time they replace themselves."""
    pool = start_pool(1, memory="4GiB").connect()
    names = sorted(f"run-{n // 50}/{n}" for n in range(80_000))
    folder = _backup_of_many(pool, tmp_path / "backup", names)
    assert housekeeping.restore_backup(pool, folder, overwrite=True) == pool.list() == names
    replaced, newer = pool.open("run-7/350"), pool.create("run-7/newer", 1)
    with pytest.warns(match="run-7/newer stayed"):
        assert housekeeping.restore_backup(pool, folder, overwrite=True) == names
    newer[0] = 1
    assert (len(pool.list()), pool.open("run-7/newer")[0]) == (80_001, 1)
    assert pool.open("run-7/350")._id != replaced._id


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.parametrize("meanwhile", ["made", "closed", "written", "nothing"])
def test_a_swapped_group_loses_nothing_that_stays(stand_ins, pool, monkeypatch, meanwhile):
    monkeypatch.setattr(_placement, "_MERGED_WEIGHT", 0)
    _write_run(pool, "tuvw", "old")
    _write_run(pool, "tuvw", "old", group="g", mode="a")
    pool.create_snapshot("old")
    _write_run(pool, "z", "new", group="g", mode="a")
    pool.chmod("ds/g", 0o750)
    z, group, reader = pool.open("ds/g/z"), pool.open_group("ds/g"), pool.snapshot("ds")
    changes = {
        "made": lambda: pool.create("ds/g/later", 1),
        "closed": lambda: pool.chmod("ds/g/v", 0o600),
        "written": lambda: z.__setitem__(0, 2),
    }
    _before_the_commit(monkeypatch, changes.get(meanwhile, dict))
    is_refused = meanwhile in ("made", "closed")
    with pytest.raises(saltpan.Unavailable) if is_refused else contextlib.nullcontext():
        housekeeping.restore_snapshot(pool, "old")
    assert (pool.open_group("ds/g")._id == group._id) == is_refused
    assert _run_of(pool, group="g") == ("new" if is_refused else "old")
    assert (pool.open_group("ds/g").mode, "ds/g/later" in pool) == (0o750, meanwhile == "made")
    assert z[0] == pool.open("ds/g/z")[0] == (2 if meanwhile == "written" else 1)
    assert reader["ds/g/z"][0] == 1


def test_a_deleted_variable_gets_its_place_back(pool):
    _write_run(pool, "wvu", "old")
    pool.create_snapshot("old")
    pool.delete("ds/w")
    housekeeping.restore_snapshot(pool, "old")
    assert [*xr.open_dataset("ds", engine="saltpan", pool=pool)] == ["w", "v", "u"]


@pytest.mark.parametrize(
    ("count", "padding"), [(120_000, 0), (34_000, 490)], ids=["steps", "bytes"]
)
def test_a_restore_that_cannot_commit_says_so_before_it_copies(pool, tmp_path, count, padding):
    """The root cannot be swapped, so each of its children is named."""
    names = [f"{'x' * padding}{n}" for n in range(count)]
    longest = [f"run/{n}".ljust(512, "x") for n in range(50)]
    folder = _backup_of_many(pool, tmp_path / "backup", names + longest)
    (folder / "0.npy").rename(folder / "away")
    with pytest.raises(ValueError, match="restore each dataset by its name"):
        housekeeping.restore_backup(pool, folder, overwrite=True)
    (folder / "away").rename(folder / "0.npy")
    assert housekeeping.restore_backup(pool, folder, "run") == sorted(longest)


@pytest.mark.parametrize("source", ["snapshot", "backup"])
@pytest.mark.parametrize("case", ["in place", "beside", "control"])
def test_restoring_one_variable_keeps_the_datasets_attributes(pool, tmp_path, source, case):
    old, new = {"status": "draft"}, {"status": "final", "doi": "10.1/x"}
    write_dataset(xr.Dataset({"v": ("x", [1]), "w": ("x", [2])}, attrs=old), "ds", pool=pool)
    pool.create_snapshot("old")
    housekeeping.back_up(pool, "ds", tmp_path / "old")
    write_dataset(xr.Dataset(attrs=new), "ds", mode="a", pool=pool)
    part, to = "ds" if case == "control" else "ds/w", "ds/w_old" if case == "beside" else None
    with warnings.catch_warnings(action="ignore"):
        if source == "snapshot":
            housekeeping.restore_snapshot(pool, "old", part, to=to)
        else:
            housekeeping.restore_backup(pool, tmp_path / "old", part, to=to, overwrite=True)
    attrs = xr.open_dataset("ds", engine="saltpan", pool=pool).attrs
    assert attrs == (old if case == "control" else new)


@pytest.mark.parametrize("call", ["export", "restore", "open"])
def test_what_was_purged_from_a_snapshot_is_named(stand_ins, pool, tmp_path, second_user, call):
    write_dataset(xr.Dataset({"v": ("x", [1]), "w": ("x", [2])}), "ds", pool=pool)
    for name in pool.list("ds"):
        pool.chown(name, second_user)
    pool.create_snapshot("paper", "ds")
    stand_ins.run(0, "pool.purge('ds/w')", uid=second_user)
    calls = {
        "export": lambda: export_dataset(pool, "ds", tmp_path / "out.nc", snapshot="paper"),
        "restore": lambda: housekeeping.restore_snapshot(pool, "paper", "ds", to="copy"),
        "open": lambda: xr.open_dataset("ds", engine="saltpan", pool=pool, snapshot="paper"),
    }
    with pytest.warns(UserWarning, match="'ds/w'.* purged"):
        calls[call]()


def _overwrite(pool, *names):
    for array in map(pool.open, names):
        array[:] = noise(0, array.size).reshape(array.shape)


@pytest.mark.parametrize("mistake", ["overwrite", "delete", "truncate"])
def test_a_dataset_that_nearly_fills_a_quota_is_restored_but_not_doubled(
    start_pool, second_user, mistake
):
    stand_ins = start_pool(3)
    stand_ins.command("quota", second_user, "12MiB")
    variables = {name: (("t", "x"), noise(ord(name), 3 * MIB).reshape(3, -1)) for name in "abc"}
    good = xr.Dataset(variables, {"t": [0, 1, 2]})
    with as_user(second_user):
        pool = stand_ins.connect()
        write_dataset(good, "run", pool=pool)
        pool.create_snapshot("good", "run")
        housekeeping.restore_snapshot(pool, "good", "run", to="twin")
        with pytest.raises(saltpan.NoSpace, match="their quota"):
            _overwrite(pool, "twin/a", "twin/b")
        pool.delete("twin", recursive=True)
        for name in pool.list("run"):
            if mistake == "overwrite":
                _overwrite(pool, name)
            elif mistake == "delete":
                pool.delete(name)
            else:
                pool.open(name).truncate(1)

    def is_charged() -> bool:
        return stand_ins.status()["users"][str(second_user)]["old_version_bytes"] >= 6 * MIB

    wait_until(is_charged, "the snapshot to pay for what it keeps")
    with as_user(second_user):
        for _ in range(2):
            housekeeping.restore_snapshot(pool, "good")
            xr.testing.assert_identical(xr.load_dataset("run", engine="saltpan", pool=pool), good)
        pool.open("run/a")[0] = 1


def test_a_dataset_is_restored_while_its_snapshot_pays_for_only_a_part(
    start_pool, second_user, monkeypatch
):
    """A paused node holds up the collection that charges the last array, until one refusal."""
    stand_ins = start_pool(3)
    stand_ins.command("quota", second_user, "12MiB")
    paused = 1 if stand_ins.leader() == 2 else 2
    with as_user(second_user):
        pool = stand_ins.connect()
        for name in "run/a", "run/b":
            pool.create(name, 5 * MIB, "u1")[:] = noise(1, 5 * MIB)
        pool.create_snapshot("good", "run")
        pool.delete("run/a")

    def is_charged() -> bool:
        return stand_ins.status()["users"][str(second_user)]["old_version_bytes"] >= 5 * MIB

    def commit(revision, real=Revision.commit):
        try:
            real(revision)
        except saltpan.NoSpace:
            os.seteuid(0)
            stand_ins.signal(signal.SIGCONT, paused)
            os.seteuid(second_user)
            raise

    wait_until(is_charged, "the snapshot to pay for the first")
    monkeypatch.setattr(Revision, "commit", commit)
    stand_ins.signal(signal.SIGSTOP, paused)
    try:
        with as_user(second_user):
            pool.delete("run/b")
            assert housekeeping.restore_snapshot(pool, "good") == ["run/a", "run/b"]
    finally:
        stand_ins.signal(signal.SIGCONT, paused)
    assert (pool.open("run/b")[:] == noise(1, 5 * MIB)).all()


@pytest.mark.parametrize("mistake", ["a row left unwritten", "cut too"])
def test_a_user_past_half_their_quota_can_undo_a_mistake_that_stored_less(
    start_pool, second_user, mistake
):
    stand_ins, good = start_pool(3), noise(1, 8 * MIB).reshape(8, -1)
    stand_ins.command("quota", second_user, "12MiB")
    with as_user(second_user):
        pool = stand_ins.connect()
        array = pool.create("a", good.shape, "u1")
        array[:] = good
        pool.create_snapshot("good", "a")
        with array.write() as rows:
            rows[: 8 if mistake == "cut too" else 7] = 5
        if mistake == "cut too":
            array.truncate(7)

    def is_charged() -> bool:
        return stand_ins.status()["users"][str(second_user)]["old_version_bytes"] >= 8 * MIB

    wait_until(is_charged, "the snapshot to pay for what it keeps")
    with as_user(second_user):
        housekeeping.restore_snapshot(pool, "good")
        assert (pool.open("a")[:] == good).all()
        with pytest.raises(saltpan.NoSpace, match="their quota"):
            housekeeping.restore_snapshot(pool, "good", "a", to="twin")


def test_restoring_a_dataset_that_has_gained_a_variable_brings_its_attributes_back(pool):
    write_dataset(xr.Dataset({"v": ("x", [1])}, attrs={"run": "old"}), "ds", pool=pool)
    pool.create_snapshot("old", "ds")
    write_dataset(xr.Dataset({"z": ("x", [2])}, attrs={"run": "new"}), "ds", mode="a", pool=pool)
    with pytest.warns(UserWarning, match="ds/z stayed as they were"):
        housekeeping.restore_snapshot(pool, "old")
    assert xr.open_dataset("ds", engine="saltpan", pool=pool).attrs == {"run": "old"}


@pytest.mark.parametrize(
    ("count", "start"),
    [(40_000, "x" * 495), (260_000, "a/b/c/d/"), (520_000, "x")],
    ids=["bytes", "steps", "memory"],
)
def test_a_restore_that_is_only_just_too_large_gives_the_same_advice(
    pool, monkeypatch, count, start
):
    """Conditions that are added after the copying take it over. These stand in for them."""

    def commit(revision, pauses, real=_restore._commit):
        for number in range(count):
            revision.expect_absent(f"{start}{number}")
        real(revision, pauses)

    pool.create("ds/v", 1, "u1")
    pool.create_snapshot("old")
    pool.open("ds/v")[0] = 1
    monkeypatch.setattr(_restore, "_commit", commit)
    with pytest.raises(ValueError, match="restore each dataset by its name"):
        housekeeping.restore_snapshot(pool, "old")
    assert pool.open("ds/v")[0] == 1


def _write_run(pool, variables, run, name="ds", **options):
    data = xr.Dataset(dict.fromkeys(variables, ("x", [1])), attrs={"run": run, run: 1})
    write_dataset(data, name, pool=pool, **options)


def _run_of(pool, name="ds", **options):
    attrs = xr.open_dataset(name, engine="saltpan", pool=pool, **options).attrs
    assert attrs["run"] == "new" or attrs == {"run": "old", "old": 1}
    return attrs["run"]


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.parametrize("source", ["snapshot", "backup", "backup of a snapshot"])
def test_attributes_go_back_only_with_the_whole_dataset(pool, tmp_path, source):
    cases = [
        # The variables, what is saved, how the dataset is written again, and what is restored.
        ("vw", "{}", "a", "", "old"),
        ("vw", "{}", "w", "", "old"),
        ("vw", "{}", "a", "{}", "old"),
        ("v", "{}", "a", "{}", "old"),
        ("v", "{}", "w", "{}", "old"),
        ("v", "{}", "a", "{}/v", "new"),
        ("vw", "{}", "a", "{}/w", "new"),
        ("vw", "{}/v", "a", "", "new"),
        ("vw", "{}/w", "a", "", "new"),
        ("vw", "{}/v", "w", "", "new"),
        ("v", "{}", "w", "", "old"),
        ("v", "{}", "a", "", "old"),
        ("vw", "{}/w", "a", "{}", "new"),
        ("vw", "{}/w", "w", "{}", "new"),
    ]
    for number, case in enumerate(cases):
        name = f"ds{number}"
        variables, saved, mode, restored, wanted = (each.format(name) for each in case)
        _write_run(pool, variables, "old", name)
        pool.create_snapshot(name, saved)
        snapshot = name if source == "backup of a snapshot" else None
        housekeeping.back_up(pool, saved, tmp_path / name, snapshot=snapshot)
        _write_run(pool, f"{variables}z", "new", name, mode=mode)
        if source == "snapshot":
            housekeeping.restore_snapshot(pool, name, restored)
        else:
            housekeeping.restore_backup(pool, tmp_path / name, restored, overwrite=True)
        assert _run_of(pool, name) == wanted, case
        pool.delete(f"{name}/z")
        assert _run_of(pool, name) == wanted, case


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
def test_a_snapshot_of_one_variable_takes_no_attributes_from_remade_ones(pool):
    _write_run(pool, "vw", "old")
    pool.create_snapshot("old", "ds/v")
    pool.delete("ds/w")
    _write_run(pool, "w", "new", mode="a")
    housekeeping.restore_snapshot(pool, "old")
    assert _run_of(pool) == "new"


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.parametrize(
    ("taken", "saved", "wanted"),
    [("", "", "old"), ("ds/", "", "old"), ("ds/v", "ds", "new"), ("", "ds/v", "new")],
)
def test_a_backup_of_a_snapshot_is_of_the_narrower_name(pool, tmp_path, taken, saved, wanted):
    _write_run(pool, "v", "old")
    pool.create_snapshot("old", taken)
    housekeeping.back_up(pool, saved, tmp_path / "old", snapshot="old")
    _write_run(pool, "z", "new", mode="a")
    housekeeping.restore_backup(pool, tmp_path / "old", overwrite=True)
    assert _run_of(pool) == wanted


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.parametrize(("taken", "wanted"), [("", "old"), ("ds", "old"), ("ds/g", "new")])
def test_a_root_with_one_subgroup_goes_back_if_the_snapshot_was_of_it(
    pool, tmp_path, taken, wanted
):
    groups = {"/": xr.Dataset(attrs={"run": "old", "old": 1}), "g": xr.Dataset({"v": ("x", [1])})}
    xr.DataTree.from_dict(groups).to_netcdf(tmp_path / "tree.nc")
    import_dataset(pool, tmp_path / "tree.nc", "ds")
    pool.create_snapshot("old", taken)
    _write_run(pool, "z", "new", mode="a")
    housekeeping.restore_snapshot(pool, "old")
    assert _run_of(pool) == wanted


@pytest.mark.parametrize(("overwrite", "wanted"), [(True, "old"), (False, "new")])
def test_a_backup_that_replaces_no_array_replaces_attributes_only_if_it_may(
    pool, tmp_path, overwrite, wanted
):
    _write_run(pool, "vw", "old")
    housekeeping.back_up(pool, "ds", tmp_path / "old")
    _write_run(pool, "z", "new", mode="w")
    with warnings.catch_warnings(action="always", record=True) as warned:
        housekeeping.restore_backup(pool, tmp_path / "old", "ds", overwrite=overwrite)
    said = " ".join(str(each.message) for each in warned)
    assert "ds/z stayed as they were" in said
    assert ("'ds' keeps its present attributes" in said) == (not overwrite)
    assert _run_of(pool) == wanted
    pool.delete("ds/v")
    pool.delete("ds/w")
    assert _run_of(pool) == wanted


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
def test_a_newer_coordinate_outlasts_the_old_attributes(pool):
    _write_run(pool, "vw", "old")
    pool.create_snapshot("old")
    more = xr.Dataset(coords={"depth": ("y", [5])}, attrs={"run": "new"})
    write_dataset(more, "ds", mode="a", unlimited_dims=["y"], pool=pool)
    housekeeping.restore_snapshot(pool, "old")
    found = xr.open_dataset("ds", engine="saltpan", pool=pool)
    assert (_run_of(pool), [*found.coords]) == ("old", ["depth"])
    assert found.encoding["unlimited_dims"] == {"y"}


@pytest.mark.parametrize(("part", "wanted"), [("", "old"), ("ds/a", "new")])
def test_a_root_without_variables_gets_its_attributes_back(pool, tmp_path, part, wanted):
    groups = {at: xr.Dataset({"v": ("x", [1])}) for at in "ab"}
    tree = xr.DataTree.from_dict({"/": xr.Dataset(attrs={"run": "old", "old": 1}), **groups})
    tree.to_netcdf(tmp_path / "tree.nc")
    import_dataset(pool, tmp_path / "tree.nc", "ds")
    pool.create_snapshot("old")
    _write_run(pool, "z", "new", mode="a")
    housekeeping.restore_snapshot(pool, "old", part)
    assert _run_of(pool) == wanted


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.parametrize(("part", "wanted"), [("", "old"), ("ds", "old"), ("ds/g/w", "new")])
def test_a_root_that_never_had_variables_goes_back_only_as_a_whole(pool, tmp_path, part, wanted):
    for run, variables in ("old", "vw"), ("new", "vwz" if wanted == "old" else "vw"):
        groups = {"/": xr.Dataset(attrs={"run": run, run: 1})}
        groups |= {at: xr.Dataset(dict.fromkeys(variables, ("x", [1]))) for at in "fg"}
        xr.DataTree.from_dict(groups).to_netcdf(tmp_path / f"{run}.nc")
    import_dataset(pool, tmp_path / "old.nc", "ds")
    pool.create_snapshot("old")
    pool.delete("ds", recursive=True)
    import_dataset(pool, tmp_path / "new.nc", "ds")
    housekeeping.restore_snapshot(pool, "old", part)
    assert _run_of(pool) == wanted


@pytest.mark.parametrize("source", ["snapshot", "backup"])
@pytest.mark.parametrize("case", ["overwritten", "moved in"])
def test_a_restored_dataset_does_not_take_a_stray_variables_attributes(
    pool, tmp_path, source, case
):
    _write_run(pool, "vw", "old")
    pool.create_snapshot("old")
    housekeeping.back_up(pool, "ds", tmp_path / "old")
    if case == "moved in":
        _write_run(pool, "z", "new", "other")
        pool.move("other/z", "ds/z")
        pool.delete("ds/v"), pool.delete("ds/w")
    else:
        _write_run(pool, "z", "new", mode="w")
    calls = {
        "snapshot": lambda: housekeeping.restore_snapshot(pool, "old", "ds"),
        "backup": lambda: housekeeping.restore_backup(pool, tmp_path / "old", "ds", overwrite=True),
    }
    with pytest.warns(UserWarning, match="ds/z stayed as they were"):
        calls[source]()
    assert _run_of(pool) == "old"
    pool.delete("ds/z")
    assert _run_of(pool) == "old"


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.parametrize(
    ("owner", "mode", "wanted"), [(NOBODY, 0o755, "old"), (0, 0o777, "old"), (0, 0o1777, "new")]
)
def test_attributes_go_back_only_for_a_user_who_may_change_them(
    stand_ins, pool, second_user, owner, mode, wanted
):
    """A variable that they may not write does not matter."""
    with as_user(second_user):
        theirs = stand_ins.connect()
        _write_run(theirs, "vw", "old")
        theirs.create_snapshot("old")
    _write_run(pool, "z", "new", mode="a")
    pool.chown("ds/z", 0), pool.chmod("ds/z", 0o644)
    pool.chown("ds", owner), pool.chmod("ds", mode)
    pool.open("ds/v")[0] = 2
    warning = pytest.warns(match="'ds' keeps its present attributes")
    with as_user(second_user), warning if wanted == "new" else contextlib.nullcontext():
        housekeeping.restore_snapshot(theirs, "old")
    assert (pool.open_group("ds").attrs["run"], pool.open("ds/v")[0]) == (wanted, 1)


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
def test_a_replaced_dataset_of_one_array_gets_its_attributes_back_without_being_named(pool):
    _write_run(pool, "v", "old")
    pool.create_snapshot("old", "ds")
    _write_run(pool, "vz", "new", mode="w")
    housekeeping.restore_snapshot(pool, "old")
    assert _run_of(pool) == "old"


def test_a_backup_of_ones_own_lost_array_raises_range_lost_beside_a_strangers(
    start_pool, second_user, tmp_path
):
    stand_ins = start_pool(8)
    stand_ins.connect(0).create("days/u", 32 * MIB, "u1")[:] = noise(0, 32 * MIB)
    stand_ins.connect(0).chmod("days", 0o1777)
    with as_user(second_user):
        stand_ins.connect(0).create("days/stray", 1, "u1")
    others = [node for node in stand_ins.status()["nodes"] if node["id"]]
    voters = [node["id"] for node in others if node["voter"]]
    stand_ins.kill(*voters[:2], *[node["id"] for node in others if not node["voter"]])
    wait_until(lambda: stand_ins.status().get("lost_bytes"), "the loss")
    with pytest.raises(saltpan.RangeLost, match="days/u") as raised:
        housekeeping.back_up(stand_ins.connect(voters[2]), "days", tmp_path / "saved")
    assert raised.value.array == "days/u"


def test_a_deleted_group_gets_its_saved_mode_however_soon_it_is_restored(pool):
    pool.create_group("d/inner", mode=0o755)
    pool.create("d/inner/a", 1, mode=0o644)
    pool.create_snapshot("s", "d")
    pool.chmod("d/inner", 0o700), pool.chmod("d/inner/a", 0o600)
    pool.delete("d", recursive=True)
    housekeeping.restore_snapshot(pool, "s")
    assert (pool.open_group("d/inner").mode, pool.open("d/inner/a").mode) == (0o755, 0o600)

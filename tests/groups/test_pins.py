"""A nameless snapshot has the names, shapes, attributes and bytes of one version."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import netCDF4
import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan.housekeeping import back_up
from saltpan.transfer import export_dataset
from saltpan.xarray import write_dataset
from standins import wait_until

PUBLISHER = """
    draft, latest, step = sys.argv[1] + "/next", sys.argv[1] + "/latest", 1
    pool.create(latest, 2, "i8")[:] = step
    print("ready")
    while step := step + 1:
        array = pool.create(draft, 2, "i8")
        for half in range(2):
            time.sleep(0.01)
            array[half] = step
        if sys.argv[2] == "control":
            pool.open(latest)[:] = array[:]
            pool.delete(draft)
        else:
            pool.rename({draft: latest}, replacing=[latest])
"""


@pytest.mark.parametrize("how", ["renamed", "control"])
def test_a_draft_never_has_the_name_that_it_got_later(stand_ins, pool, how):
    """STR5."""
    with ThreadPoolExecutor(32) as threads:
        [*threads.map(lambda n: pool.create(f"site/old/{n // 50}/v{n}", 1), range(2000))]
    for job in range(3):
        stand_ins.start(1 + job % 2, PUBLISHER, f"site/job{job}", how).hear()
    for _ in range(20):
        with pool.snapshot("site") as fixed:
            assert all(fixed[f"site/job{job}/latest"][:].all() for job in range(3))


def test_nothing_that_changes_after_the_listing_is_seen(stand_ins, pool):
    other = stand_ins.connect(1)
    other.create("d/latest", 2, "i8", attrs={"units": "K"})[:] = 1
    draft, time_axis = other.create("d/next", 2, "i8"), other.create("d/time", 1, "f8")
    changes = [
        lambda: other.rename({"d/next": "d/latest"}, replacing=["d/latest"]),
        lambda: draft.__setitem__(..., 2),
        lambda: time_axis.truncate(0),
        lambda: other.open("d/latest").attrs.update(units="degC"),
    ]

    def change_and_choose(listing):
        while changes:
            changes.pop()()
        return listing.arrays

    with pool._pin("d", change_and_choose) as fixed:
        seen = {name: (each[:].tolist(), dict(each.attrs)) for name, each in fixed.items()}
    before = {"d/latest": ([1, 1], {"units": "K"}), "d/next": ([0, 0], {}), "d/time": ([0], {})}
    assert seen in (before, {"d/latest": ([2, 2], {}), "d/time": ([], {})})


def test_a_program_that_is_suspended_before_its_pin_gets_a_later_version(stand_ins, pool):
    """Meanwhile it must not keep the whole pool from collecting old versions."""
    array, listings = stand_ins.connect(1).create("d/v", 1 << 20, "u1"), []
    array[:] = 1

    def is_collected(version):
        try:
            pool._connection().last_change(array._id, version)
        except saltpan.Unavailable:
            return True
        time.sleep(2)  # Asking pins it for a moment.
        return False

    def choose_late(listing):
        listings.append(listing)
        if len(listings) == 1:
            array[:] = 2
            wait_until(lambda: is_collected(listing.version), "the listed version to go")
        return listing.arrays

    with pool._pin("d", choose_late) as fixed:
        assert (fixed["d/v"][:] == 2).all()


def test_names_that_never_rest_are_pinned_whole_and_none_is_skipped(stand_ins, pool, second_user):
    """Each move changes more than a listing's page of changes can hold."""
    for number in range(40):
        pool.create(f"d/a/v{number}", 1, attrs={"history": "x" * 200_000}, mode=0o644)[0] = number
    pool.create("d/closed", 1, mode=0o600)
    mover = """
        print("ready")
        while True:
            pool.move("d/a", "d/b"), pool.move("d/b", "d/a")
    """
    refused = """
        try:
            print(*pool.snapshot("d"))
        except saltpan.PermissionDenied as error:
            print("refused", "d/closed" in str(error))
    """
    stand_ins.start(1, mover).hear()
    stranger = stand_ins.start(2, refused, uid=second_user)
    with pool.snapshot("d") as fixed:
        (home,) = fixed.groups.keys() - {"d"}
        assert [fixed[f"{home}/v{number}"][0] for number in range(40)] == [*range(40)]
        assert len(fixed) == 41
    assert stranger.finish() == "refused True"
    assert pool.list_snapshots() == []


def test_what_lies_around_a_name_ends_at_a_folder(pool):
    names = [
        "f/x",
        "f/d/a",
        "f/d/g-1",
        "f/d/g/h/deep/v",
        "f/d/g/h/w",
        "f/d/g/t",
        "f/d/s/v",
        "f/d/z",
    ]
    for name in names:
        pool.create(name, 1, attrs={"history": "x" * 200_000})  # So that it takes several pages.
    pool.chmod("f", 0o1777)
    with pool._pin("f/d/g/h", lambda listing: listing.arrays, "around") as fixed:
        assert [*fixed] == [name for name in names if name not in ("f/x", "f/d/s/v")]
        assert [*fixed.groups] == ["f/d", "f/d/g", "f/d/g/h", "f/d/g/h/deep"]


APPENDER = """
    arrays = [pool.open(name) for name in pool.list("ocean")]
    print("ready")
    while True:
        is_control = sys.argv[1] == "control"
        ranges = [it.write(np.s_[:1]) if is_control else it.append(1) for it in arrays]
        with pool.transaction(*ranges):
            pass
"""


@pytest.mark.parametrize("how", ["appended", "control"])
def test_a_variable_that_is_exported_beside_appends_has_its_times(stand_ins, pool, tmp_path, how):
    """FIL7."""
    pool.create("ocean/time", 1, "f8", dims=["time"], attrs={"bounds": "time_bnds"})
    pool.create("ocean/time_bnds", (1, 2), "f8", dims=["time", "nv"])
    pool.create("ocean/temp", (1, 10), "f4", dims=["time", "lon"])
    for node in (1, 2, 1, 2):
        stand_ins.start(node, APPENDER, how).hear()
    for _ in range(60 if how == "appended" else 5):
        export_dataset(pool, "ocean/temp", tmp_path / "temp.nc", overwrite=True)
        with netCDF4.Dataset(tmp_path / "temp.nc") as file:
            assert {*file.variables} == {"temp", "time", "time_bnds"}
            assert file["temp"].dimensions == ("time", "lon")


@pytest.mark.parametrize("shape", [(), (1,)], ids=["scalar", "control"])
def test_a_lost_array_stops_nothing_that_does_not_read_it(start_pool, tmp_path, shape):
    """STR1."""
    stand_ins = start_pool(4)
    pool, rows = stand_ins.connect(0), xr.Dataset({"salt": (("time", "y"), np.ones((2, 5)))})
    write_dataset(rows, "run", pool=pool)
    lost = stand_ins.connect(3).create("run/lost", shape, dims=["one"][: len(shape)], scratch=True)
    lost[...] = 0.5
    stand_ins.kill(3, wipe=True)
    wait_until(lambda: stand_ins.status()["lost_bytes"], "the loss is known")
    assert back_up(pool, "", tmp_path / "backup") == ["run/salt"]
    assert export_dataset(pool, "run", tmp_path / "salt.nc", variables="salt") == ["run/salt"]
    write_dataset(rows, "run", append_dim="time", pool=pool)
    read = xr.load_dataset("run", engine="saltpan", pool=pool, drop_variables="lost")
    assert read.salt.sum() == 20
    with pytest.raises(saltpan.Unavailable, match="nothing changed"):
        pool.open("run/lost").wait_for_change(timeout=0)
    with pool.snapshot() as fixed, pytest.raises(saltpan.RangeLost):
        fixed["run/lost"][...]


def test_a_snapshot_of_very_many_arrays_outlasts_its_nodes_faults(start_pool, monkeypatch):
    """RCD1. The control is the small snapshot beside it."""
    monkeypatch.delenv("SALTPAN_RESTART_WAIT")
    stand_ins = start_pool(4, memory="512MiB")
    writer, node = stand_ins.connect(leader := stand_ins.leader()), (leader + 1) % 4
    with ThreadPoolExecutor(48) as threads:
        many = [*threads.map(lambda n: writer.create(f"many/v{n:05}", 1, "i8"), range(16_400))]
    watched, pool = [many[0], many[-1], writer.create("few/v", 1, "i8")], stand_ins.connect(node)
    witness = writer.create("witness", 1, "i8")

    def overwrite_and_collect():
        version = writer._connection().version()
        for array in (*watched, witness):
            array[:] = 2

        def is_collected():
            time.sleep(1)  # Asking pins it for a moment.
            try:
                writer._connection().last_change(witness._id, version)
            except saltpan.Unavailable as error:
                return "no version" in str(error)
            return False

        wait_until(is_collected, "versions that nobody has pinned to go")

    def wait_until_missed():
        wait_until(lambda: stand_ins.status()["nodes"][node]["state"] == "down", "its lease to end")

    for array in watched:
        array[:] = 1
    with pool.snapshot("many") as large, pool.snapshot("few") as small:
        stand_ins.signal(signal.SIGSTOP, node)
        wait_until_missed()
        stand_ins.signal(signal.SIGCONT, node)
        stand_ins.wait_for_health()
        stand_ins.stop(node)
        wait_until_missed()
        stand_ins.up()
        wait_until(lambda: not stand_ins.total("unclaimed_ranges"), "the pins to be claimed")
        overwrite_and_collect()
        assert small["few/v"][0] == 1
        assert [large[each.name][0] for each in watched[:2]] == [1, 1]

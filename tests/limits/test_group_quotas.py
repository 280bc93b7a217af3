"""Quotas of Unix groups: they count the arrays that have the group, whoever owns or writes them."""

from collections.abc import Iterator

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan.housekeeping import _restore, restore_snapshot
from saltpan.transfer import import_dataset
from saltpan.xarray import write_dataset
from security.test_strangers import be  # noqa: F401
from security.users import ALICE, BOB, CAROL, OCEAN, acting
from standins import StandIns, noise, wait_until

pytestmark = pytest.mark.usefixtures("be")  # It imports what other users may be unable to.

MIB = 1 << 20
FULL = f"Unix group {OCEAN} has reached its quota"


@pytest.fixture
def project(stand_ins, pool) -> Iterator[StandIns]:
    """The group may store 4 MiB, and Alice's array in its shared folder has 3 of them."""
    pool.create_group("project", mode=0o775).chown(ALICE, OCEAN)
    stand_ins.command("quota", "--group", OCEAN, "4MiB")
    with acting(stand_ins, ALICE) as alice:
        alice.create("project/a", 8 * MIB, "u1")[: 3 * MIB] = noise(1, 3 * MIB)
    yield stand_ins
    stand_ins.command("quota", "--group", OCEAN, "none")


def stored_mib(stand_ins: StandIns) -> float:
    return stand_ins.status()["group_quotas"][str(OCEAN)]["stored_bytes"] / MIB


def test_its_members_share_it_and_nobody_else_is_stopped(project):
    with acting(project, BOB) as bob:
        mine = bob.create("project/b", 2 * MIB, "u1")
        for array, start in [(mine, 0), (bob.open("project/a"), 4 * MIB)]:
            with pytest.raises(saltpan.NoSpace, match=FULL):
                array[start : start + 2 * MIB] = noise(2, 2 * MIB)
        mine[:MIB] = noise(2, MIB)
        bob.open("project/a")[: 3 * MIB] = noise(3, 3 * MIB)
        bob.create("private", 8 * MIB, "u1")[:] = noise(4, 8 * MIB)
    assert f"{OCEAN} 4 MiB 4 MiB" in " ".join(project.command("quota").stdout.split())
    with acting(project, ALICE) as alice:
        alice.delete("project/a")
    with acting(project, BOB) as bob:
        bob.open("project/b")[:] = noise(2, 2 * MIB)
    assert stored_mib(project) == 2


def test_a_batch_is_judged_as_a_whole(project):
    def write(*starts_mib: int) -> None:
        with acting(project, BOB) as bob, bob.batch() as batch:
            for start in starts_mib:
                part = bob.open("project/a").write(np.s_[start * MIB : (start + 1) * MIB])
                with bob.transaction(part, batch=batch) as (view,):
                    view[:] = noise(start, MIB)

    with pytest.raises(saltpan.NoSpace, match=FULL):
        write(3, 4)
    write(0, 1, 2, 3)
    assert stored_mib(project) == 4


def test_an_array_cannot_be_given_to_a_group_that_is_full(project):
    data = xr.Dataset({"u": ("x", noise(2, 2 * MIB))})
    with acting(project, BOB) as bob:
        write_dataset(data, "private", pool=bob)
        with pytest.raises(saltpan.NoSpace, match=FULL):
            bob.chown("private/u", group=OCEAN)
        with pytest.raises(saltpan.NoSpace, match=FULL):
            write_dataset(data, "project/d", pool=bob)
    with acting(project, ALICE) as alice:
        alice.chown("project/a", group=ALICE)
    with acting(project, BOB) as bob:
        bob.chown("private/u", group=OCEAN)
        write_dataset(data, "project/d", pool=bob)
        write_dataset(data + 1, "project/d", pool=bob, mode="w")
    assert stored_mib(project) == 4


def test_an_import_that_cannot_fit_is_refused_before_it_starts(project, public_dir):
    xr.Dataset({"u": ("x", noise(2, 20 * MIB))}).to_netcdf(public_dir / "large.nc")
    with acting(project, BOB) as bob:
        with pytest.raises(saltpan.NoSpace, match=f"1(.0)? MiB is left of Unix group {OCEAN}'s"):
            import_dataset(bob, public_dir / "large.nc", "project/d")
        import_dataset(bob, public_dir / "large.nc", "private")


def test_a_group_that_is_over_it_can_still_overwrite_restore_move_and_delete(project, pool):
    pool.create_snapshot("nightly")
    project.command("quota", "--group", OCEAN, "1MiB")
    with acting(project, ALICE) as alice:
        alice.open("project/a")[: 2 * MIB] = noise(2, 2 * MIB)
        restore_snapshot(alice, "nightly", "project/a")
        with pytest.raises(saltpan.NoSpace, match=FULL):
            alice.clone("project/a", "project/more")
        alice.move("project/a", "project/b")
        alice.chmod("project/b", 0o600)
        assert (alice.open("project/b")[: 3 * MIB] == noise(1, 3 * MIB)).all()
        alice.delete("project", recursive=True)


def test_a_clone_needs_room_in_it_however_it_joins(project):
    """SHA2."""
    with acting(project, BOB) as bob:
        bob.create("private", 2 * MIB, "u1")[:] = noise(2, 2 * MIB)
        for source in ("private", "project/a"):
            with pytest.raises(saltpan.NoSpace, match=FULL):
                bob.clone(source, "project/b")
        with pytest.raises(saltpan.NoSpace, match=FULL):
            bob.clone("private", "copy").chown(group=OCEAN)
    wait_until(lambda: stored_mib(project) == 3, "the refused copies to be gone")


def test_a_full_group_can_overwrite_a_clone_and_its_source(project):
    project.command("quota", "--group", OCEAN, "6MiB")
    with acting(project, BOB) as bob:
        clone = bob.clone("project/a", "project/b")
        clone[:MIB] = noise(2, MIB)
        part = clone.write(np.s_[: 2 * MIB])
        with bob.batch() as batch, bob.transaction(part, batch=batch) as (view,):
            view[:] = noise(3, 2 * MIB)
        with pytest.raises(saltpan.NoSpace, match=FULL):
            clone[3 * MIB : 4 * MIB] = noise(2, MIB)
    with acting(project, ALICE) as alice:
        alice.open("project/a")[: 3 * MIB] = noise(4, 3 * MIB)
    assert stored_mib(project) == 6


def test_a_clone_outside_its_folder_takes_none_of_it(project):
    """SHA3."""
    with acting(project, BOB) as bob:
        assert bob.clone("project/a", "mine").group == BOB
    with acting(project, ALICE) as alice:
        alice.open("project/a")[: 3 * MIB] = noise(2, 3 * MIB)
        alice.open("project/a")[3 * MIB : 4 * MIB] = noise(3, MIB)
    assert stored_mib(project) == 4


@pytest.mark.open_bug("GRQ1", raises=saltpan.NoSpace)
def test_a_restore_that_adds_nothing_stops_no_write_meanwhile(project, pool, monkeypatch):
    pool.create_snapshot("before")
    commit = _restore._commit
    with acting(project, ALICE) as alice:
        other = alice.create("project/b", MIB, "u1")

        def write_first(*args):
            other[:] = noise(2, MIB)
            commit(*args)

        monkeypatch.setattr(_restore, "_commit", write_first)
        restore_snapshot(alice, "before", "project/a")


def test_only_an_operator_sets_it_and_it_outlasts_a_restart(start_pool):
    stand_ins = start_pool(3)
    stand_ins.connect().create("a", MIB, "u1")[:] = noise(1, MIB)
    stand_ins.connect().chown("a", group=OCEAN)
    stand_ins.command("quota", "--group", OCEAN, "1MiB")
    with acting(stand_ins, CAROL) as carol, pytest.raises(saltpan.PermissionDenied):
        carol._change("SetGroupQuota", gid=OCEAN, bytes=None)
    assert "no-such" in stand_ins.command("quota", "-g", "no-such", "1MiB", check=False).stderr
    stand_ins.command("down")
    stand_ins.up()
    assert stand_ins.status()["group_quotas"] == {
        str(OCEAN): {"stored_bytes": MIB, "quota_bytes": MIB}
    }

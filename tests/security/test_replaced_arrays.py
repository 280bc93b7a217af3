"""A replaced array is closed to all but its owner and its holders, and no copy is more open."""

import os
import shutil
from functools import partial

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan.housekeeping import back_up, restore_backup, restore_snapshot
from saltpan.transfer import import_files
from saltpan.xarray import write_dataset
from security.test_strangers import be  # noqa: F401
from security.users import ALICE, BOB, CAROL, OCEAN, acting, seen, write_step
from standins import wait_until

pytestmark = pytest.mark.usefixtures("be")  # It imports what other users may be unable to.
LEVEL = "gauges/level"


def access_of(array):
    return array.owner, array.group, array.mode


def delete_and_restore(pool):
    pool.delete("gauges", recursive=True)
    restore_snapshot(pool, "monday")


def rename_over(pool):
    pool.create("draft", 3)[:] = 7
    pool.rename({"draft": LEVEL}, replacing=[LEVEL])


def replace_thrice(pool):
    for way in ("append", "restore", "append"):
        REPLACEMENTS[way](pool)


REPLACEMENTS = {
    "control": lambda pool: None,
    "append": lambda pool: write_step(pool, "gauges", append_dim="time"),
    "write anew": lambda pool: write_step(pool, "gauges", mode="w"),
    "restore": lambda pool: restore_snapshot(pool, "monday"),
    "delete and restore": delete_and_restore,
    "rename": rename_over,
    "thrice": replace_thrice,
}


@pytest.fixture
def gauges(stand_ins, pool):
    """Alice's public dataset, with her snapshot of it and Bob's."""
    with acting(stand_ins, ALICE) as alice:
        write_step(alice, "gauges")
        alice.create_snapshot("monday", "gauges")
    with acting(stand_ins, BOB) as bob:
        bob.create_snapshot("bobs", "gauges")
    return stand_ins


@pytest.mark.parametrize("way", REPLACEMENTS)
def test_closing_an_array_closes_the_snapshots_of_what_it_replaced(gauges, pool, way):
    """USR1. Bob's own snapshot of a replaced array is his until a purge, as a copy would be."""
    with acting(gauges, ALICE) as alice:
        REPLACEMENTS[way](alice)
    for mode in (0o600, 0o644):
        with acting(gauges, ALICE) as alice:
            alice.chmod(LEVEL, mode)
            assert seen(alice, LEVEL, "monday") == {7}
            restore_snapshot(alice, "monday", "gauges", to=f"copy-{mode}")
        values = {7} if (way, mode) == ("control", 0o644) else set()
        with acting(gauges, CAROL) as carol:
            assert seen(carol, LEVEL, "monday") == seen(carol, LEVEL, "bobs") == values
            assert seen(carol, f"copy-{mode}/level") == values
        with acting(gauges, BOB) as bob:
            assert seen(bob, LEVEL, "bobs") == (values if way == "control" else {7})


@pytest.mark.parametrize("name", ["moved/level", LEVEL])
@pytest.mark.parametrize("way", REPLACEMENTS)
def test_a_purge_reaches_what_an_array_replaced_under_another_name(gauges, way, name):
    """USR3. Only the snapshot's name finds an array whose group has been replaced too."""
    with acting(gauges, ALICE) as alice:
        group = alice.open_group("gauges")._id
        REPLACEMENTS[way](alice)
        alice.move("gauges", "moved")
        alice.purge(name if alice.open_group("moved")._id == group else LEVEL)
        assert seen(alice, LEVEL, "monday") == {7}
    with acting(gauges, BOB) as bob:
        assert not seen(bob, LEVEL, "monday")
        assert LEVEL not in bob.open_snapshot("bobs")


def test_an_array_stays_closed_and_can_be_purged_once_what_replaced_it_is_gone(gauges, pool):
    with acting(gauges, ALICE) as alice:
        write_step(alice, "gauges", append_dim="time")
        alice.move("gauges", "moved")
        (longer := alice.open("moved/level")).chmod(0o600)
        alice.delete("moved/level")
    wait_until(lambda: pool._connection().accesses([longer._id], 0, True) == [[]], "a collection")
    with acting(gauges, CAROL) as carol:
        assert not seen(carol, LEVEL, "bobs")
    with acting(gauges, ALICE) as alice:
        alice.purge("moved/level")
    assert LEVEL not in pool.open_snapshot("bobs")


def test_a_replaced_array_stays_its_last_owners(gauges, pool):
    with acting(gauges, ALICE) as alice:
        write_step(alice, "gauges", append_dim="time")
    pool.chown(LEVEL, owner=CAROL)
    with acting(gauges, CAROL) as carol:
        assert not seen(carol, LEVEL, "monday")
        with pytest.raises(saltpan.Error, match=f"ask uid {ALICE} or an operator"):
            carol.purge(LEVEL)
    assert LEVEL in pool.open_snapshot("bobs")
    with acting(gauges, ALICE) as alice:
        assert seen(alice, LEVEL, "monday") == {7}
        alice.purge(LEVEL)
    assert LEVEL not in pool.open_snapshot("bobs")


@pytest.mark.parametrize("source", ["snapshot", "backup"])
def test_the_copy_of_a_deleted_array_is_private_unless_asked(gauges, pool, tmp_path, source):
    back_up(pool, "", tmp_path / "saved")
    restore = {
        "snapshot": partial(restore_snapshot, pool, "monday"),
        "backup": partial(restore_backup, pool, tmp_path / "saved"),
    }[source]
    with acting(gauges, ALICE) as alice:
        write_step(alice, "gauges", append_dim="time")
        alice.chmod(LEVEL, 0o600)
        alice.delete("gauges", recursive=True)
    with pytest.warns(UserWarning, match="'gauges/level' is private"):
        restore()
    assert access_of(pool.open(LEVEL)) == (ALICE, ALICE, 0o600)
    pool.delete("gauges", recursive=True)
    restore(keep_modes=True)
    assert access_of(pool.open(LEVEL)) == (ALICE, ALICE, 0o644)


@pytest.mark.parametrize("way", ["append", "write anew", "restore"])
@pytest.mark.parametrize("mode", [0o644, 0o640, 0o600])
def test_a_restore_over_a_replaced_array_leaves_it_as_open_as_it_is(gauges, pool, way, mode):
    with acting(gauges, ALICE) as alice:
        REPLACEMENTS[way](alice)
        alice.chmod(LEVEL, mode)
        restore_snapshot(alice, "monday", keep_modes=True)
    assert access_of(pool.open(LEVEL)) == (ALICE, ALICE, mode)


def test_a_colleague_gains_nothing_over_an_array_by_replacing_it(gauges, pool):
    pool.chmod("gauges", 0o777)
    with acting(gauges, BOB) as bob:
        rename_over(bob)
        bob.chmod(LEVEL, 0o600)
        bob.purge(LEVEL)
    with acting(gauges, ALICE) as alice:
        assert seen(alice, LEVEL, "monday") == {7}
    assert LEVEL in pool.open_snapshot("bobs")


@pytest.mark.filterwarnings("ignore:.*now has mode 600")
@pytest.mark.parametrize("to", ["draft", None])
@pytest.mark.parametrize("withdrawal", ["purged", "closed meanwhile", "control"])
def test_a_restore_does_not_open_a_version_that_is_closed(gauges, withdrawal, to):
    """USR2."""
    with acting(gauges, ALICE) as alice:
        alice.chmod(LEVEL, 0o600 if withdrawal == "closed meanwhile" else 0o644)
        alice.open(LEVEL)[...] = 1
        alice.chmod(LEVEL, 0o644)
        if withdrawal == "purged":
            alice.purge(LEVEL)
        (copy,) = restore_snapshot(alice, "monday", "gauges", to=to)
        assert seen(alice, copy) == {7}
    with acting(gauges, BOB) as bob:
        assert seen(bob, copy) == ({7} if withdrawal == "control" else set())


def test_a_restore_keeps_an_array_open_that_was_opened_with_those_values(stand_ins, pool):
    pool.create("notes", 3, mode=0o600)[:] = 7
    pool.create_snapshot("monday")
    pool.chmod("notes", 0o664)
    pool.open("notes")[:] = 1
    restore_snapshot(pool, "monday")
    assert pool.open("notes").mode == 0o664


@pytest.mark.parametrize("way", ["control", "append"])
def test_a_copy_from_a_backup_is_as_closed_as_its_original_is_now(pool, tmp_path, way):
    write_step(pool, "gauges")
    pool.chmod(LEVEL, 0o644)
    back_up(pool, "gauges", tmp_path / "saved")
    REPLACEMENTS[way](pool)
    pool.chmod(LEVEL, 0o600)
    restore_backup(pool, tmp_path / "saved", "gauges", to="copy")
    assert pool.open("copy/level").mode == 0o600


@pytest.mark.parametrize("source", ["snapshot", "backup"])
def test_a_restore_takes_no_readers_from_an_array_that_was_moved_there(
    stand_ins, pool, public_dir, source
):
    """USR11."""
    with acting(stand_ins, ALICE) as alice:
        alice.create_group("run", mode=0o775).chown(group=OCEAN)
        alice.create("run/grid", 3)[:] = 1
        alice.create("run/embargoed", 3, mode=0o600)[:] = 7
        alice.create_snapshot("monday", "run")
        back_up(alice, "run", public_dir / "saved", jobs=1)
    with acting(stand_ins, BOB) as bob:
        bob.delete("run/embargoed")
        bob.move("run/grid", "run/embargoed")
    restores = {
        "snapshot": lambda pool: restore_snapshot(pool, "monday"),
        "backup": lambda pool: restore_backup(pool, public_dir / "saved", overwrite=True),
    }
    with acting(stand_ins, ALICE) as alice, pytest.warns(UserWarning, match="now has mode 600"):
        restores[source](alice)
    with acting(stand_ins, BOB) as bob:
        assert not seen(bob, "run/embargoed") | seen(bob, "run/embargoed", "monday")
        assert seen(bob, "run/grid") == {1}


@pytest.mark.parametrize("by", ["xarray", "import"])
@pytest.mark.parametrize(("group", "mode"), [(ALICE, 0o666), (OCEAN, 0o664)])
def test_a_colleagues_append_leaves_a_variable_its_owners(
    gauges, pool, public_dir, group, mode, by
):
    """USR6."""
    for name, search in [("gauges", 0o111), (LEVEL, 0)]:
        pool.chown(name, group=group)
        pool.chmod(name, mode | search)
    step = xr.Dataset({"level": (("station", "time"), np.full((3, 1), 8.0))})
    step.to_netcdf(public_dir / "step.nc")
    (public_dir / "step.nc").chmod(0o644)
    with acting(gauges, BOB, umask=0o077 if group == OCEAN or by == "xarray" else 0o022) as bob:
        if by == "xarray":
            write_dataset(step, "gauges", append_dim="time", pool=bob)
        else:
            how = {"by": "order", "append": True, "start": pool.open(LEVEL).shape[1], "jobs": 1}
            import_files(bob, [public_dir / "step.nc"], "gauges", along="time", **how)
    assert access_of(pool.open(LEVEL)) == (ALICE, group, mode)
    assert seen(pool, LEVEL) == {7, 8}


def test_a_colleagues_append_must_fit_the_owners_quota(gauges, pool):
    pool.chmod("gauges", 0o777)
    pool.chmod(LEVEL, 0o666)
    steps = xr.Dataset({"level": (("station", "time"), np.ones((3, 1 << 16)))})
    gauges.command("quota", ALICE, "1MiB")
    try:
        with acting(gauges, BOB) as bob, pytest.raises(saltpan.NoSpace, match=str(ALICE)):
            write_dataset(steps, "gauges", append_dim="time", pool=bob)
    finally:
        gauges.command("quota", ALICE, "none")
    assert pool.open(LEVEL).shape == (3, 1)


@pytest.mark.parametrize("umask", [0o027, 0o077, 0o022], ids=["027", "077", "control"])
def test_an_operator_restores_a_users_arrays_under_any_umask(gauges, pool, tmp_path, umask):
    """BAK1."""
    back_up(pool, "", tmp_path / "saved")
    for restore, source in [(restore_backup, tmp_path / "saved"), (restore_snapshot, "monday")]:
        pool.delete("gauges", recursive=True)
        with acting(gauges, 0, umask) as operator:
            restore(operator, source, keep_modes=True)
        assert access_of(pool.open(LEVEL)) == (ALICE, ALICE, 0o644)
        assert access_of(pool.open_group("gauges")) == (ALICE, ALICE, 0o755)


@pytest.mark.parametrize("lure", ["links", "hard links", "link", "link above", "control"])
def test_a_user_cannot_pass_an_operators_backup_off_as_their_own(gauges, pool, tmp_path, lure):
    """USR10. The control has Bob's own copies of the files."""
    nightly, bobs = tmp_path / "nightly", tmp_path / "bobs"
    back_up(pool, "", nightly)
    pool.open(LEVEL)[...] = 8
    if lure in ("link", "link above"):
        bobs.symlink_to(nightly if lure == "link" else ".")
    else:
        put = {"links": os.symlink, "hard links": os.link, "control": shutil.copy}[lure]
        shutil.copytree(nightly, bobs, copy_function=put)
    for path in (bobs, *(bobs.iterdir() if lure in ("links", "control") else ())):
        os.lchown(path, BOB, BOB)
    with pytest.raises(saltpan.PermissionDenied, match=f"belongs to uid {BOB}"):
        restore_backup(pool, bobs / "nightly" if lure == "link above" else bobs, overwrite=True)
    assert seen(pool, LEVEL) == {8}

    (tmp_path / "latest").symlink_to("nightly")
    restore_backup(pool, tmp_path / "latest", overwrite=True)
    assert seen(pool, LEVEL) == {7}


@pytest.mark.parametrize("way", ["control", "append"], ids=["same", "replaced"])
@pytest.mark.parametrize("mode", [0o600, 0o644], ids=["closed", "open"])
def test_a_backup_of_a_snapshot_is_as_closed_as_that_is(gauges, pool, tmp_path, mode, way):
    with acting(gauges, ALICE) as alice:
        REPLACEMENTS[way](alice)
    pool.chmod(LEVEL, mode)
    back_up(pool, "", tmp_path / "saved", snapshot="monday")
    pool.delete("gauges", recursive=True)
    restore_backup(pool, tmp_path / "saved", keep_modes=True)
    assert access_of(pool.open(LEVEL)) == (ALICE, ALICE, mode)


@pytest.mark.parametrize("mode", ["a", "w"], ids=["control", "rewritten"])
def test_a_purge_spares_an_array_that_has_another_name(stand_ins, pool, mode):
    """DAT4."""
    with acting(stand_ins, ALICE) as alice:
        write_step(alice, "trial", 7)
    pool.create_snapshot("nightly", "trial")
    with acting(stand_ins, ALICE) as alice:
        alice.move("trial", "draft")
        write_step(alice, "draft", 8, mode=mode)
        alice.move("draft", "final")
    with acting(stand_ins, BOB) as bob:
        bob.create_snapshot("paper", "final")
    with acting(stand_ins, ALICE) as alice:
        write_step(alice, "draft", 9)
        alice.purge("draft/level")
    with acting(stand_ins, BOB) as bob:
        assert seen(bob, "final/level", "paper") == {8}


CHANGES = REPLACEMENTS | {"in place": lambda pool: pool.open(LEVEL).__setitem__(0, 8)}


@pytest.mark.parametrize("overwrite", ["in place", "write anew"])
@pytest.mark.parametrize("way", ["control", "append", "restore", "in place"])
def test_values_that_were_overwritten_while_closed_stay_closed(stand_ins, pool, way, overwrite):
    """DAT5."""
    with acting(stand_ins, ALICE) as alice:
        write_step(alice, "gauges")
        alice.create_snapshot("monday", "gauges")
        CHANGES[way](alice)
        alice.chmod(LEVEL, 0o600)
        CHANGES[overwrite](alice)
        alice.chmod(LEVEL, 0o644)
        assert seen(alice, LEVEL, "monday") == {7}
    with acting(stand_ins, BOB) as bob:
        assert seen(bob, LEVEL)
        assert not seen(bob, "gauges/level", "monday")


@pytest.mark.parametrize("way", ["control", "rewritten", "moved", "given"])
def test_a_restored_backup_is_as_closed_as_its_source(stand_ins, pool, tmp_path, way):
    """DAT6."""
    with acting(stand_ins, ALICE) as alice:
        write_step(alice, "gauges")
    pool.create_snapshot("nightly", "gauges")
    back_up(pool, "gauges", tmp_path / "backup", snapshot="nightly")
    with acting(stand_ins, ALICE) as alice:
        if way == "moved":
            write_step(alice, "gauges", append_dim="time")
            alice.move("gauges", "private")
            alice.chmod("private/level", 0o600)
        elif way == "given":
            alice.chmod("gauges/level", 0o600)
        else:
            write_step(alice, "gauges", 0, mode="w" if way == "rewritten" else "a")
            alice.purge("gauges/level")
    if way == "given":
        pool.chown("gauges/level", owner=CAROL)
    restore_backup(pool, tmp_path / "backup", "gauges", to="copy")
    with acting(stand_ins, ALICE if way == "given" else BOB) as reader:
        assert not seen(reader, "gauges/level", "nightly")
        assert not seen(reader, "copy/level")


@pytest.mark.parametrize("has_namesake", [False, True], ids=["control", "namesake"])
def test_a_restore_gives_nothing_to_a_former_owner(stand_ins, pool, has_namesake):
    """DAT10."""
    with acting(stand_ins, ALICE, umask=0o077) as alice:
        write_step(alice, "gauges", 7)
    pool.create_snapshot("nightly", "gauges")
    pool.chown("gauges/level", owner=CAROL)
    pool.move("gauges/level", "carols/level")
    if has_namesake:
        with acting(stand_ins, ALICE, umask=0o077) as alice:
            write_step(alice, "gauges", 1, mode="a")
    with pytest.raises(saltpan.PermissionDenied, match="--owner"):
        restore_snapshot(pool, "nightly")
    restore_snapshot(pool, "nightly", owner=CAROL)
    with acting(stand_ins, ALICE) as alice:
        assert not seen(alice, "gauges/level", "nightly")
        assert 7 not in seen(alice, "gauges/level")

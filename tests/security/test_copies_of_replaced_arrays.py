"""The copy of a replaced array is private unless `keep_modes` is given, wherever it goes."""

import warnings
from functools import partial

import pytest
import xarray as xr

from saltpan.housekeeping import back_up, restore_backup, restore_snapshot
from security.test_strangers import be  # noqa: F401
from security.users import ALICE, BOB, CAROL, OCEAN, acting, seen, write_step

pytestmark = pytest.mark.usefixtures("be")  # It imports what other users may be unable to.


@pytest.mark.parametrize("source", ["snapshot", "backup", "backup of the snapshot"])
def test_a_restore_opens_no_values_that_were_closed_in_a_replacement(
    stand_ins, pool, start_pool, tmp_path, source
):
    """RGT5."""
    with acting(stand_ins, ALICE) as alice:
        write_step(alice, "d")
    pool.create_snapshot("nightly", "d")
    back_up(pool, "d", tmp_path / "before")
    with acting(stand_ins, ALICE) as alice:
        write_step(alice, "d", 8, append_dim="time")
        alice.chmod("d/level", 0o600)
        alice.open("d/level")[:] = 0
        alice.chmod("d/level", 0o644)
    back_up(pool, "d", tmp_path / "after", snapshot="nightly")
    if source == "snapshot":
        restore = partial(restore_snapshot, pool, "nightly")
    elif source == "backup":
        restore = partial(restore_backup, pool, tmp_path / "before", overwrite=True)
    else:
        stand_ins = start_pool(3)
        restore = partial(restore_backup, stand_ins.connect(), tmp_path / "after")
    with pytest.warns(UserWarning, match="'d/level' is private") as caught:
        restore()
    assert len(caught) == 1
    for uid, values in [(ALICE, {7}), (CAROL, set())]:
        with acting(stand_ins, uid) as theirs:
            assert seen(theirs, "d/level") == values


def test_a_new_pool_gets_the_modes_of_arrays_that_were_replaced_before_their_backup(
    stand_ins, pool, start_pool, tmp_path
):
    """RGT8."""
    with acting(stand_ins, ALICE) as alice:
        for name in ("kept", "replaced", "closed"):
            write_step(alice, name)
    pool.create_snapshot("nightly")
    with acting(stand_ins, ALICE) as alice:
        alice.chmod("closed/level", 0o600)
        for name in ("replaced", "closed"):
            write_step(alice, name, 8, append_dim="time")
            alice.move(name, f"{name}-2")
    back_up(pool, "", tmp_path / "saved", snapshot="nightly")
    new = start_pool(3).connect()

    def modes(top):
        return [new.open(f"{top}/{it}/level").mode for it in ("kept", "replaced", "closed")]

    with pytest.warns(UserWarning, match=r"'a/replaced/level' is private \(1 in all"):
        restore_backup(new, tmp_path / "saved", to="a")
    restore_backup(new, tmp_path / "saved", to="b", keep_modes=True)
    assert (modes("a"), modes("b")) == ([0o644, 0o600, 0o600], [0o644, 0o644, 0o600])


@pytest.mark.open_bug("RGT4")
@pytest.mark.parametrize("keep_modes", [False, True], ids=["default", "control"])
def test_a_rollback_leaves_a_dataset_shared_that_nobody_closed(stand_ins, pool, keep_modes):
    with acting(stand_ins, ALICE) as alice:
        write_step(alice, "d")
    stand_ins.command("chown", "-R", f":{OCEAN}", "d")
    stand_ins.command("chmod", "-R", 770, "d")
    with acting(stand_ins, ALICE) as alice:
        alice.create_snapshot("monday", "d")
    with acting(stand_ins, BOB) as bob:
        write_step(bob, "d", 9, mode="w")
    with acting(stand_ins, ALICE) as alice, warnings.catch_warnings(action="ignore"):
        restore_snapshot(alice, "monday", keep_modes=keep_modes)
    with acting(stand_ins, BOB) as bob:
        assert seen(bob, "d/level") == {7}


@pytest.mark.parametrize("snapshot", ["monday", None], ids=["named", "control"])
def test_a_colleagues_open_dataset_outlasts_an_append(stand_ins, pool, snapshot):
    """RGT7."""
    write_step(pool, "d")
    pool.chmod("d/level", 0o644)
    pool.create_snapshot("monday", "d")
    xr.open_dataset("d", engine="saltpan", pool=pool).load()  # It imports what Carol may not.
    with acting(stand_ins, CAROL) as carol:
        opened = xr.open_dataset("d", engine="saltpan", pool=carol, snapshot=snapshot, cache=False)
        assert opened.level.values.sum() == 21
    write_step(pool, "d", 8, append_dim="time")
    assert opened.level.values.sum() == 21

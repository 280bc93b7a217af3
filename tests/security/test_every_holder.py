"""Every handle on a version is a holder: to a purge, to a clone, and to a read."""

import contextlib

import pytest
import xarray as xr

import saltpan
from saltpan.housekeeping import _clone
from security.test_strangers import be  # noqa: F401
from security.users import ALICE, BOB, acting, seen, write_step
from standins import wait_until

pytestmark = pytest.mark.usefixtures("be")  # It imports what other users may be unable to.


@pytest.mark.parametrize("handle", ["snapshot", "batch"])
def test_a_purge_fails_while_a_colleagues_program_holds_an_earlier_form(stand_ins, handle):
    """SHR7, SIB3."""
    with acting(stand_ins, ALICE) as alice:
        write_step(alice, "d")
    with contextlib.ExitStack() as stack:
        with acting(stand_ins, BOB) as bob:
            level = bob.open("d/level")
            held = stack.enter_context(bob.batch() if handle == "batch" else bob.snapshot("d"))

        def bob_reads():
            if handle == "snapshot":
                return held["d/level"][0, 0]
            with bob.transaction(level.read(), batch=held.id) as (values,):
                return float(values[0, 0])

        with acting(stand_ins, ALICE) as alice:
            write_step(alice, "d", 0, mode="w")
            alice.move("d/level", "d/height")
            with pytest.raises(saltpan.Error, match=f"'d/level' in a program of uid {BOB}") as left:
                alice.purge("d/height")
            assert left.value.reason == "incomplete"
            alice.purge("d/height", "d/level")
        with pytest.raises(saltpan.PermissionDenied):
            bob_reads()


def test_a_dataset_keeps_its_version_when_its_named_snapshot_is_deleted(pool):
    """SHR3."""
    write_step(pool, "d")
    pool.create("other", 1000, "u1")[:] = 1
    pool.create_snapshot("monday")
    opened = xr.open_dataset("d", engine="saltpan", pool=pool, snapshot="monday", cache=False)
    pool.open("d/level")[:] = 0
    pool.open("other")[:] = 0
    unheld, version = pool.open("other")._id, pool.open_snapshot("monday").version
    pool.delete_snapshot("monday")

    def is_collected():
        """An old version has a third guard while it is kept. A read would itself keep it."""
        return len(pool._connection().accesses([unheld], version, True)[0]) == 2

    wait_until(is_collected, "the collection of the snapshot's version")
    assert opened.level.values.sum() == 21


def test_a_dataset_opens_on_a_named_snapshot_with_a_closed_variable(stand_ins, pool):
    write_step(pool, "d")
    pool.create("d/secret", 3, dims=["station"], mode=0o600)
    pool.create_snapshot("monday", "d")
    with acting(stand_ins, BOB) as bob:
        opened = xr.open_dataset("d", engine="saltpan", pool=bob, snapshot="monday", cache=False)
        assert opened.level.values.sum() == 21
        with pytest.raises(saltpan.PermissionDenied):
            opened.secret.load()


def test_a_colleague_clones_a_dataset_that_is_replaced_during_each_attempt(
    stand_ins, pool, monkeypatch
):
    """SHR8."""
    write_step(pool, "d")
    code = """
        while sys.stdin.readline():
            pool.delete("d/level")
            pool.create("d/level", (3, 1), mode=0o644)[:] = 7
            print("replaced", flush=True)
    """
    fill, owner = _clone._fill, stand_ins.start(0, code)

    def after_a_replacement(*args):
        owner.tell()
        owner.hear()
        fill(*args)

    monkeypatch.setattr(_clone, "_fill", after_a_replacement)
    with acting(stand_ins, BOB) as bob:
        bob.clone("d", "copy")
        assert seen(bob, "copy/level") == {7}
    assert pool.list_snapshots() == []

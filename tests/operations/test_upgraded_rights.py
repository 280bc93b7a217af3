"""Snapshots from before an upgrade stay as closed, and are restored by the rules of any other."""

import json
import os

import pytest

import saltpan
from formats.contents import ALICE, BOB, MALLORY, PROJECT
from formats.releases import old_pool
from saltpan.housekeeping import back_up, restore_backup, restore_snapshot
from security.users import seen


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
def test_a_restore_keeps_out_of_a_strangers_group_of_the_same_name(tmp_path):
    """ADM12."""
    with old_pool("1b35f8d7-stopped") as old:
        old.under_0_2("up")
        old.under_0_2("rm", "results/alice/t", "results/alice/s")
        old.under_0_2("mv", "squatted/mine", "results/alice/mine")
        old.under_0_2("down")
        old.command("upgrade")
        old.up()
        pool = old.connect()
        assert pool.open_group("results/alice").owner == MALLORY
        back_up(pool, "results", tmp_path / "saved", snapshot="all")
        for restore, source in [(restore_snapshot, "all"), (restore_backup, tmp_path / "saved")]:
            with pytest.raises(saltpan.PermissionDenied, match=f"belongs to uid {MALLORY}"):
                restore(pool, source, "results/alice/t")
        assert pool.list("results/alice") == ["results/alice/mine"]

        # The controls: a group that has its old owner, and a folder that is now Alice's alone.
        assert restore_snapshot(pool, "all", "results/bob") == ["results/bob/t"]
        assert pool.open_group("squatted").owner == ALICE
        assert restore_snapshot(pool, "all", "squatted/t") == ["squatted/t"]


def _connect_as(old, uid: int) -> saltpan.Pool:
    groups = os.getgroups()
    os.setgroups([PROJECT] * (uid != MALLORY))
    os.setegid(uid), os.seteuid(uid)
    try:
        return old.connect(1)
    finally:
        os.seteuid(0), os.setegid(0), os.setgroups(groups)


@pytest.mark.usefixtures("second_user")
def test_every_version_that_format_9_closed_stays_closed():
    """What was open stays so for the snapshot's maker and the array's owner."""
    makers = {"alices": ALICE, "bobs": BOB, "mallorys": MALLORY, "nightly": 0}
    with old_pool("668aae01-rights") as old:
        old.command("upgrade")
        old.up()
        pool, expected = old.connect(), json.loads((old.dir / "expected.json").read_text())
        saved = {(label, name) for label in makers for name in pool.open_snapshot(label)}
        assert all(seen(pool, name, label) == {7} for label, name in saved)
        for uid in (ALICE, BOB, MALLORY):
            before = {(*each.split(":"),) for each in expected[str(uid)]}
            theirs = _connect_as(old, uid)
            now = {(label, name) for label, name in saved if seen(theirs, name, label)}
            assert now <= before < saved
            for label, name in before - now:
                owner = BOB if "given" in name else ALICE
                holds = any(makers[it] == uid for it, each in saved if each == name)
                assert uid != owner, (label, name)
                assert not holds, (uid, label, name)

        alice = _connect_as(old, ALICE)
        for name in ("twice/moved-moved", "restored/gone"):
            alice.purge(name, leave_others=True)
        assert {"twice/moved", "restored/gone"}.isdisjoint(pool.open_snapshot("bobs"))

        # RGT1. Format 9 did not record the group that an array was replaced in.
        alice.move("twice", "later")
        with pytest.raises(saltpan.Error, match="'twice/open' in the snapshot 'bobs'"):
            alice.purge("later/open")
        alice.purge("twice/open", leave_others=True)
        assert "twice/open" not in pool.open_snapshot("bobs")


@pytest.mark.usefixtures("second_user")
def test_any_array_may_have_been_a_gift_before_format_10():
    """K130b."""
    with old_pool("668aae01-rights") as old:
        old.command("upgrade")
        old.up()
        old.connect().create_group("hers", mode=0o777)
        mallory = _connect_as(old, MALLORY)
        mallory.create("hers/level", 3)
        with pytest.raises(saltpan.Error, match=r"may be earlier forms: .* in the snapshot"):
            mallory.purge("hers/level")


@pytest.mark.usefixtures("second_user")
def test_a_purge_asks_for_programs_and_archive_for_batches_only_once_finalized():
    """Release 0.4 knows neither the query nor the refusal."""
    with old_pool("0.4-killed") as old:
        old.up("--archive", f"cold=file://{old.dir}/cold")
        old.command("quota", "--group", PROJECT, "1GiB")
        pool, mallory, refusals = old.connect(), _connect_as(old, MALLORY), []
        for name in "before", "after":
            pool.create_group(name, mode=0o755)
            pool.create(f"{name}/old", 3, mode=0o644)[:] = 7
            (array := pool.create(f"{name}/new", 3))[:] = 7
            with mallory.snapshot(f"{name}/old"), pool.batch() as batch:
                with pool.transaction(array.write(), batch=batch.id) as (values,):
                    values[:] = 1
                pool.delete(f"{name}/old")
                purge = old.command("purge", array.name, check=False).stderr
                archive = old.command("archive", array.name, "--to", "cold", check=False).stderr
            refusals.append(("in a program" in purge, "a batch is writing" in archive))
            old.command("upgrade", "finalize", check=name == "before")
        assert refusals == [(False, False), (True, True)]

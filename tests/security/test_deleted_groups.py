"""A group that was given away and then deleted is not restored to its former owner (OPS21)."""

import pytest

import saltpan
from security.test_strangers import be  # noqa: F401
from security.users import ALICE, BOB, CAROL, OCEAN, acting


@pytest.mark.usefixtures("be")
@pytest.mark.parametrize("source", ["--snapshot", "--backup"])
@pytest.mark.parametrize(
    ("gifts", "owner"),
    [({"run": CAROL}, CAROL), ({"run": CAROL, "run/v": BOB}, 0), ({"run/v": CAROL}, ALICE)],
    ids=["whole", "to two", "one array"],
)
def test_a_deleted_group_goes_to_the_owner_who_is_named(
    stand_ins, pool, public_dir, source, gifts, owner
):
    with acting(stand_ins, ALICE) as alice:
        alice.create_group("run/notes")
        for name in ("run/deep/u", "run/v"):
            alice.create(name, 3)[:] = 7
    pool.create_snapshot("nightly")
    stand_ins.command("backup", "/", public_dir / "nightly")
    for name, uid in gifts.items():
        stand_ins.command("chown", "-R", uid, name)
    pool.delete("run", recursive=True)
    saved = "nightly" if source == "--snapshot" else public_dir / "nightly"
    assert "--owner" in stand_ins.command("restore", source, saved, check=False).stderr
    assert not pool.list_groups()
    stand_ins.command("restore", source, saved, "--owner", owner)
    assert [pool.open_group(it).owner for it in ("run", "run/notes")] == [owner] * 2
    if owner != ALICE:
        with acting(stand_ins, ALICE) as alice, pytest.raises(saltpan.PermissionDenied):
            alice.delete("run/deep/u")


@pytest.mark.usefixtures("be")
@pytest.mark.parametrize("name", ["/", "run", "run/deep/u"])
@pytest.mark.parametrize("case", ["live", "deleted", "control"])
def test_a_backup_of_a_snapshot_gives_no_group_back_to_its_former_owner(
    stand_ins, pool, public_dir, name, case
):
    """OPR1."""
    with acting(stand_ins, ALICE) as alice:
        alice.create_group("run/notes")
        alice.create("run/deep/u", 3)[:] = 7
    pool.create_snapshot("monthly")
    if case != "control":
        stand_ins.command("chown", "-R", BOB, "run")
    if case == "deleted":
        pool.delete("run", recursive=True)
    stand_ins.command("backup", name, public_dir / "backup", "--snapshot", "monthly")
    pool.delete_snapshot("monthly")
    if case != "deleted":
        pool.delete("run", recursive=True)
    restore = ["restore", "--backup", public_dir / "backup"]
    if case != "control":
        assert "--owner" in stand_ins.command(*restore, check=False).stderr
        restore += ["--owner", BOB]
    stand_ins.command(*restore)
    groups = ["run", "run/deep"] + ["run/notes"] * (name != "run/deep/u")
    owners = {pool.open("run/deep/u").owner, *(pool.open_group(it).owner for it in groups)}
    assert owners == {ALICE if case == "control" else BOB}


@pytest.mark.usefixtures("be")
@pytest.mark.parametrize(
    ("gift", "owner"), [(CAROL, CAROL), (BOB, ALICE)], ids=["given", "control"]
)
def test_a_group_of_a_colleagues_arrays_is_not_restored_to_its_former_owner(
    stand_ins, pool, gift, owner
):
    """OPR1."""
    with acting(stand_ins, ALICE) as alice:
        alice.create_group("run", mode=0o775).chown(None, OCEAN)
    with acting(stand_ins, BOB) as bob:
        bob.create("run/v", 3)[:] = 7
    pool.create_snapshot("nightly")
    stand_ins.command("chown", "-R", gift, "run/v" if gift == BOB else "run")
    pool.delete("run", recursive=True)
    done = stand_ins.command("restore", "--snapshot", "nightly", check=False)
    if gift != BOB:
        assert "--owner" in done.stderr
        stand_ins.command("restore", "--snapshot", "nightly", "--owner", gift)
    assert (pool.open_group("run").owner, pool.open("run/v").owner) == (owner, gift)

"""A backup says what it lacks, and its restore gives nobody more than they had."""

import os
from pathlib import Path

import pytest

import saltpan
from saltpan.housekeeping import back_up, restore_backup
from security.users import ALICE, BOB, acting, seen
from standins import StandIns
from support import editing_manifest

pytestmark = [
    pytest.mark.usefixtures("second_user"),
    pytest.mark.filterwarnings("ignore::UserWarning"),
]


def test_a_backup_of_a_snapshot_names_what_was_closed_to_its_maker(
    stand_ins: StandIns, public_dir: Path
) -> None:
    """OTL3."""
    (home := public_dir / "home").mkdir()
    os.chown(home, ALICE, ALICE)
    with acting(stand_ins, ALICE) as alice:
        alice.create_group("d", mode=0o777)
        alice.create("d/hers", 3)
    with acting(stand_ins, BOB) as bob:
        bob.create("d/his", 3, mode=0o600)
    with acting(stand_ins, ALICE) as alice:
        alice.create_snapshot("s", "d")
        alice.create("d/later", 3)
        with pytest.raises(OSError, match="all but 'd/his'") as raised:
            back_up(alice, "d", home / "saved", snapshot="s")
    assert "d/later" not in str(raised.value)


def test_a_users_backup_cannot_claim_the_name_of_anothers_jobs(
    stand_ins: StandIns, pool: saltpan.Pool, public_dir: Path
) -> None:
    """OTL4."""
    with acting(stand_ins, ALICE) as alice:
        alice.create("hers/a", 3)
    back_up(pool, "hers", saved := public_dir / "saved")
    with editing_manifest(saved) as manifest:
        for each in (*manifest["arrays"], *manifest["groups"]):
            each["name"] = each["name"].replace("hers", f".jobs-{BOB}")
    for path in (saved, *saved.rglob("*")):
        os.chown(path, ALICE, ALICE)
    with pytest.raises(saltpan.PermissionDenied, match="could not have made"):
        restore_backup(pool, saved)


def test_a_restore_that_is_refused_or_partial_blocks_no_others_jobs(
    stand_ins: StandIns, pool: saltpan.Pool, public_dir: Path
) -> None:
    """OTL5."""
    with acting(stand_ins, BOB) as bob:
        bob.create(record := f".jobs-{BOB}/daily", 1)
    with acting(stand_ins, ALICE) as alice:
        alice.create("hers", 3)
    back_up(pool, "", public_dir / "all")
    pool.delete(record)
    with pytest.raises(saltpan.AlreadyExists):
        restore_backup(pool, public_dir / "all")
    restore_backup(pool, public_dir / "all", "hers", overwrite=True)
    assert record not in pool


@pytest.mark.open_bug("OTL12")
def test_values_that_were_closed_and_overwritten_come_back_closed(
    stand_ins: StandIns, pool: saltpan.Pool, public_dir: Path
) -> None:
    with acting(stand_ins, ALICE) as alice:
        alice.create("hers/x", 3, "i8", mode=0o644)[:] = 666
    back_up(pool, "hers", public_dir / "saved")
    with acting(stand_ins, ALICE) as alice:
        (array := alice.open("hers/x")).chmod(0o600)
        array[:] = 0
        array.chmod(0o644)
    restore_backup(pool, public_dir / "saved", "hers", to="old")
    with acting(stand_ins, BOB) as bob:
        assert not seen(bob, "old/x")

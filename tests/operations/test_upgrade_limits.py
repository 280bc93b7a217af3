"""A pool that grows in its conversion works afterwards. `formats/make_crowded.py` made it."""

import re

import pytest

from formats.releases import old_pool
from saltpan.housekeeping import back_up, restore_backup, restore_snapshot
from security.users import ALICE, BOB, acting


@pytest.mark.usefixtures("second_user")
def test_an_upgrade_that_would_not_fit_is_refused_and_its_advice_works(tmp_path):
    with old_pool("1b35f8d7-crowded", 3) as old:
        old.start_and_stop()
        # BAK6 and BAK7.
        refusal = old.refusal_of("upgrade")
        assert refusal == old.refusal_of("upgrade", "--dry-run")
        assert f"user {ALICE}" in refusal
        old.under_0_2("up", "--memory", re.search(r"`memory` of (\d+MiB)", refusal)[1])
        old.under_0_2("down")
        old.command("upgrade")
        old.up()
        with acting(old, ALICE) as alice:
            alice.open("cmip/m3999/historical/r1/Omon/thetao/gn/v1/data")[:] = 3
            alice.create("cmip/m4000/historical/data", 4)[:] = 4
        with acting(old, BOB) as bob:
            bob.open("ocean/temp")[:] += 1
        pool = old.connect()
        pool.create_snapshot("nightly")
        assert pool.open_snapshot("nightly")["ocean/temp"][:].sum() == 2000
        assert not any(user["at_limit"] for user in old.status()["users"].values())

        # BAK5.
        aside = pool.open("model/salt").set_aside
        assert len(pool.open("model/salt")._describe().storage) > 1 << 20
        back_up(pool, "model", tmp_path / "saved")
        restore_backup(pool, tmp_path / "saved", overwrite=True)
        restore_snapshot(pool, "nightly", "model", to="copy")
        assert pool.open("model/salt").set_aside == pool.open("copy/salt").set_aside == aside

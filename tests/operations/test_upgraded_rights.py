"""A restore of a snapshot from before the upgrade keeps to the rules of any other."""

import pytest

import saltpan
from formats.contents import ALICE, MALLORY
from formats.releases import old_pool
from saltpan.housekeeping import back_up, restore_backup, restore_snapshot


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

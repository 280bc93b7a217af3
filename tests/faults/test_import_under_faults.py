"""Imports of a model's tiles while nodes fail."""

import numpy as np
import pytest
import xarray as xr

import saltpan
from saltpan.pool import STAGING_PREFIX
from saltpan.transfer import _joining, import_files
from transfer.archives import ocean, save, stored, tiles, without


def test_tiles_are_imported_and_a_variable_added_through_the_loss_of_nodes(
    start_pool, tmp_path, monkeypatch
):
    """First the leader and another voter die between two tasks, and then the importer's node."""
    stand_ins, whole = start_pool(8), ocean(2, 512, 1024)[["temp", "ssh", "time_bnds"]]
    layout = {"ys": range(0, 513, 128), "xs": range(0, 1025, 128), "land": [9]}
    expected = without(whole, y=slice(128, 256), x=slice(128, 256))

    def files(name):
        days = (whole[[name, "time_bnds"]].isel(time=[day]) for day in range(2))
        return save(
            tmp_path, *(it for day in days for it in tiles(day, "fms", **layout)), name=name
        )

    def kill_in_the_second_task(*nodes):
        def copy_and_kill(join, claim, first):
            copy(join, claim, first)
            if first:
                monkeypatch.undo()
                stand_ins.kill(*nodes)

        copy = _joining.Join._copy
        monkeypatch.setattr(_joining.Join, "_copy", copy_and_kill)

    voters, leader = stand_ins.counters("voter"), stand_ins.leader()
    own, other, _ = (node for node, votes in enumerate(voters) if not votes)
    voter = next(node for node, votes in enumerate(voters) if votes and node != leader)
    pool, elsewhere = stand_ins.connect(own), stand_ins.connect(other)
    kill_in_the_second_task(leader, voter)
    import_files(pool, files("temp"), "run", along="time")
    assert [each["state"] for each in stand_ins.status()["nodes"]].count("up") == 6
    np.testing.assert_array_equal(stored(elsewhere).temp, expected.temp)

    stand_ins.up()
    stand_ins.wait_for_health()
    kill_in_the_second_task(own)
    later = files("ssh")
    with pytest.raises(saltpan.Error):
        import_files(pool, later, "run", along="time", append=True)
    assert "run/ssh" not in elsewhere
    import_files(elsewhere, later, "run", along="time", append=True)
    xr.testing.assert_identical(stored(elsewhere), expected)
    assert elsewhere.list(STAGING_PREFIX) == []

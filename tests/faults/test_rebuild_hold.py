"""After a rebuild, the shards of the history that it replaced are kept, whatever that was."""

import contextlib
import shutil

import numpy as np
import pytest

import saltpan
from standins import MIB, noise, wait_until


@pytest.mark.parametrize("was_rebuilt", [True, False], ids=["from a rebuild", "control"])
@pytest.mark.open_bug("ADM16", raises=saltpan.RangeLost, cases=["from a rebuild"], shows="often")
def test_a_rebuild_from_an_old_log_can_be_taken_back(start_pool, tmp_path, was_rebuilt):
    stand_ins, data = start_pool(3), noise(0, 4 * MIB)
    stand_ins.wait_for_health()
    stand_ins.command("down")
    folders = [stand_ins.dir / f"node-{node}" / "directory" for node in range(3)]
    shutil.copytree(folders[0], tmp_path / "old")

    def rebuild_from_the_old_log(aside: str) -> None:
        for node, folder in enumerate(folders):
            shutil.move(folder, tmp_path / f"{aside}-{node}")
        shutil.copytree(tmp_path / "old", folders[0])
        stand_ins.command("rebuild-directory", "--yes")

    if was_rebuilt:
        rebuild_from_the_old_log("first")
    stand_ins.up()
    stand_ins.connect().create("b", data.shape, "u1")[:] = data
    stand_ins.command("down")
    rebuild_from_the_old_log("left")
    for command in ("up", "down", "up"):  # A restart, so that the order of joins does not matter.
        stand_ins.command(command)
    with contextlib.suppress(AssertionError):  # Each node audits its flash within 20 s.
        wait_until(lambda: stand_ins.total("flash_used_bytes") < MIB, "a deletion", 25)
    # Until their room is used again, a restart may find deleted shards.
    stand_ins.connect().create("c", 16 * MIB, "u1")[:] = noise(1, 16 * MIB)
    stand_ins.command("down")
    for node, folder in enumerate(folders):
        shutil.rmtree(folder)
        shutil.move(tmp_path / f"left-{node}", folder)
    stand_ins.up()
    assert np.array_equal(stand_ins.connect().open("b")[:], data)

"""After a rebuild, the shards of the history that it replaced are kept, whatever that was."""

import contextlib
import shutil
import time
from pathlib import Path

import numpy as np
import pytest

from standins import MIB, StandIns, noise, wait_until


def rebuild_from(old_log: Path, stand_ins: StandIns, aside: str) -> None:
    for node in range(3):
        shutil.move(stand_ins.dir / f"node-{node}/directory", old_log.parent / f"{aside}-{node}")
    shutil.copytree(old_log, stand_ins.dir / "node-0/directory")
    stand_ins.command("rebuild-directory", "--yes")


@pytest.mark.parametrize("was_rebuilt", [True, False], ids=["from a rebuild", "control"])
def test_a_rebuild_from_an_old_log_can_be_taken_back(start_pool, tmp_path, was_rebuilt):
    stand_ins, data = start_pool(3), noise(0, 4 * MIB)
    stand_ins.wait_for_health()
    stand_ins.command("down")
    folders = [stand_ins.dir / f"node-{node}" / "directory" for node in range(3)]
    shutil.copytree(folders[0], tmp_path / "old")
    if was_rebuilt:
        rebuild_from(tmp_path / "old", stand_ins, "first")
    stand_ins.up()
    stand_ins.command("doubts", "accept")
    stand_ins.connect().create("b", data.shape, "u1")[:] = data
    stand_ins.command("down")
    rebuild_from(tmp_path / "old", stand_ins, "left")
    for command in ("up", "down", "up"):  # A restart, so that the order of joins does not matter.
        stand_ins.command(command)
    with contextlib.suppress(AssertionError):  # Each node audits its flash within 20 s.
        wait_until(lambda: stand_ins.total("flash_used_bytes") < MIB, "a deletion", 25)
    stand_ins.command("doubts", "accept")
    # Until their room is used again, a restart may find deleted shards.
    stand_ins.connect().create("c", 16 * MIB, "u1")[:] = noise(1, 16 * MIB)
    stand_ins.command("down")
    for node, folder in enumerate(folders):
        shutil.rmtree(folder)
        shutil.move(tmp_path / f"left-{node}", folder)
    stand_ins.up()
    assert np.array_equal(stand_ins.connect().open("b")[:], data)


@pytest.mark.waits
def test_a_node_that_starts_before_it_hears_of_a_rebuild_keeps_its_shards(start_pool, tmp_path):
    stand_ins = start_pool(3)
    stand_ins.wait_for_health()
    stand_ins.command("down")
    shutil.copytree(stand_ins.dir / "node-0/directory", tmp_path / "old")
    rebuild_from(tmp_path / "old", stand_ins, "first")
    stand_ins.up()
    stand_ins.command("doubts", "accept")
    stand_ins.connect().create("b", 4 * MIB, "u1")[:] = noise(0, 4 * MIB)
    stand_ins.command("down")
    rebuild_from(tmp_path / "old", stand_ins, "left")
    stand_ins.up()
    # The shards are garbage only once their writer's incarnation has ended in this history too.
    stand_ins.stop(0)
    stand_ins.up()
    time.sleep(8)  # A node asks about an undecided shard every 2 s.
    assert min(stand_ins.counters("flash_used_bytes")) >= 4 * MIB

"""After a rebuild, `status` is healthy again once a damaged shard has been replaced."""

import os
import shutil

import pytest

from standins import MIB, noise, wait_until


@pytest.mark.waits
@pytest.mark.parametrize("hold_s", [0, 86400], ids=["control", "default hold"])
def test_a_rebuilt_pool_is_healthy_once_damage_is_repaired(start_pool, hold_s):
    stand_ins = start_pool(5, "--set", f"rebuild_hold_s={hold_s}", "--set", "scrub_rest_s=1")
    stand_ins.wait_for_health()
    for name in ("kept", "dropped"):
        stand_ins.connect().create(name, 2 * MIB, "u1")[:] = noise(1, 2 * MIB)
    others = sorted({0, 1, 2, 3, 4} - {stand_ins.leader()})
    stand_ins.command("down")
    for node in others[:3]:
        shutil.rmtree(stand_ins.dir / f"node-{node}" / "directory")
    stand_ins.command("rebuild-directory", "--yes")
    stand_ins.up()
    stand_ins.command("doubts", "accept")
    stand_ins.command("doubts", "keep", "--all")
    stand_ins.wait_for_health()
    stand_ins.connect().delete("dropped")
    for slab in (stand_ins.dir / "node-0").rglob("*.slab"):
        with open(slab, "r+b") as file:
            for at in range(MIB // 2 + 100, slab.stat().st_size, 64 << 10):
                os.pwrite(file.fileno(), b"rot", at)
            os.fsync(file)
    wait_until(lambda: stand_ins.total("damaged_shards"), "the scrub")
    stand_ins.wait_for_health()
    wait_until(lambda: stand_ins.status()["health"] == "healthy", "`healthy`", 40)

"""Rebuilding the directory on real processes: the wait for the operator."""

import shutil
import subprocess

import numpy as np
import pytest

import saltpan
from standins import COMMAND, StandIns, noise, wait_until


def launch(stand_ins: StandIns, node: int) -> subprocess.Popen[bytes]:
    """Start one node. The command returns only once commits work."""
    return subprocess.Popen([COMMAND, "up", "--node", str(node)], env=stand_ins.env)


def await_advice(stand_ins: StandIns, command: str) -> None:
    wait_until(
        lambda: f"`saltpan {command}`" in stand_ins.command("status", check=False).stdout, command
    )


def order_rebuild(stand_ins: StandIns, node: int) -> None:
    stand_ins.command("down")
    config = stand_ins.dir / "conf" / f"node-{node}.toml"
    stand_ins.command("rebuild-directory", "--config", config, "--yes")


def test_a_rebuild_serves_nobody_until_the_silent_members_are_named(start_pool):
    stand_ins, data = start_pool(3), noise(0, 1000)
    stand_ins.wait_for_health()
    stand_ins.connect().create("a", data.shape, "u1")[:] = data
    leader = stand_ins.leader()
    lost = sorted({0, 1, 2} - {leader})
    order_rebuild(stand_ins, leader)
    for node in lost:
        shutil.rmtree(stand_ins.dir / f"node-{node}")
    with launch(stand_ins, leader):
        command = f"rebuild-directory --accept {lost[0]} {lost[1]}"
        await_advice(stand_ins, command)
        with pytest.raises(saltpan.Unavailable, match=command):
            stand_ins.connect(leader).open("a")
        too_few = stand_ins.command("rebuild-directory", "--accept", lost[0], check=False)
        assert too_few.returncode != 0
        assert command in too_few.stderr
        assert "has been rebuilt" in stand_ins.command(*command.split()).stdout
    assert np.array_equal(stand_ins.connect(leader).open("a")[:], data)
    assert "nothing was changed" in stand_ins.command(*command.split()).stdout


def test_a_rebuild_that_is_not_accepted_gives_way_to_the_voters_that_return(start_pool):
    stand_ins = start_pool(5)
    stand_ins.wait_for_health()
    stand_ins.connect().create("a", 10, "u1")[:] = 7
    order_rebuild(stand_ins, 0)
    with launch(stand_ins, 0):
        await_advice(stand_ins, "rebuild-directory --accept 1 2 3 4")
        stand_ins.up()
    assert (stand_ins.connect().open("a")[:] == 7).all()
    assert not list(stand_ins.dir.glob("node-*/directory/directory-replaced-*"))

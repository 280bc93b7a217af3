"""Nodes that only keep the directory."""

import re
import sys

import pytest

from standins import MIB, noise, wait_until


def test_a_drained_node_can_come_back_to_vote_and_do_nothing_else(start_pool):
    stand_ins, data = start_pool(6), noise(1, 8 * MIB)
    array = stand_ins.connect().create("a", data.shape, data.dtype)
    array[:] = data
    stand_ins.kill(5)
    refused = stand_ins.command("up", "--node", 5, "--set", "directory_only=true", check=False)
    assert refused.returncode != 0
    assert "saltpan drain 5" in refused.stderr, refused.stderr

    stand_ins.up("--node", 5, "--set", "directory_only=false")
    stand_ins.command("drain", 5)
    stand_ins.kill(5)
    stand_ins.up("--node", 5, "--set", "directory_only=true")
    wait_until(lambda: stand_ins.status()["nodes"][5]["voter"], "node 5 votes")
    array[:] = data[::-1]
    stand_ins.wait_for_health()
    assert stand_ins.counters("directory_only") == [0] * 5 + [1]
    assert stand_ins.counters("flash_capacity_bytes")[5] == 0
    assert (array[:] == data[::-1]).all()
    with pytest.raises(ValueError, match="only keeps the directory"):
        stand_ins.connect(5).open("a")[0]

    (row,) = (it for it in stand_ins.command("status").stdout.splitlines() if "-only" in it)
    assert row.split()[0] == "5"
    rank = "import saltpan; pool = saltpan.connect(); pool.open('a')[0]; print('on', pool.node)"
    printed = stand_ins.command("run", "--ranks", 10, "--", sys.executable, "-c", rank).stdout
    assert sorted(re.findall(r"on (\d)", printed)) == sorted("01234" * 2)

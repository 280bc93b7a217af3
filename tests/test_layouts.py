"""Where each layout puts a writer's bytes, and how a job finds them."""

import numpy as np

from standins import MIB, noise


def test_locate_names_the_nodes_that_hold_a_range(start_pool):
    stand_ins = start_pool(4)
    pool = stand_ins.connect()
    rows = pool.create("rows", (4, 2 * MIB), "u1", scratch=True)
    for node in range(3):
        stand_ins.connect(node).open("rows")[node] = noise(node, 2 * MIB)
    assert rows.locate(1) == {1: 2 * MIB}
    assert rows.locate(np.s_[1:, : MIB // 2]) == {1: MIB // 2, 2: MIB // 2}
    assert rows.locate(3) == {}
    assert sum(rows.locate().values()) == 6 * MIB

    lines = stand_ins.command("locate", "rows", "--parts", 4).stdout.splitlines()
    assert [line.split() for line in lines[1:]] == [
        [f"{node}:{node + 1}", str(node), "127.0.0.1", "100%"] for node in range(3)
    ]
    hosts = stand_ins.command("locate", "rows", "--parts", 4, "--hosts").stdout.split()
    assert hosts == ["127.0.0.1"] * 4

"""A reboot is not a loss: holds, and a pool that is starting."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import saltpan
from standins import MIB, StandIns, noise, wait_until


def repaired_bytes(stand_ins: StandIns) -> int:
    return sum(node.get("repaired_bytes", 0) for node in stand_ins.status()["nodes"])


def test_a_held_node_is_repaired_only_once_the_hold_is_cancelled(
    start_pool: Callable[..., StandIns],
) -> None:
    stand_ins, data = start_pool(6, "--set", "repair_grace_s=1"), noise(1, 16 * MIB)
    array = stand_ins.connect(0).create("a", data.size, "u1")
    array[:] = data
    domain = stand_ins.status()["nodes"][5]["domain"]
    assert "1 node (5)" in stand_ins.command("hold", "--domain", domain, "--for", "1h").stdout
    stand_ins.kill(5)
    wait_until(lambda: (stand_ins.status().get("repair") or {}).get("waits_s"), "repair to wait")
    time.sleep(3)
    status = stand_ins.status()
    assert (status["under_protected_bytes"], repaired_bytes(stand_ins)) == (data.size, 0)
    assert status["health"] == "degraded"
    assert 3000 < status["holds"]["5"] < 3600
    text = stand_ins.command("status").stdout
    assert "repair waits up to 5" in text
    assert "1 node (5) on hold for 5" in text

    stand_ins.command("hold", "--cancel")
    wait_until(lambda: stand_ins.status()["under_protected_bytes"] == 0, "repair")
    assert stand_ins.status()["holds"] == {}
    assert np.array_equal(array[:], data)


@pytest.mark.parametrize(
    ("arguments", "complaint"),
    [
        ("1", "--for"),
        ("--for 1m", "--all"),
        ("1 --all --for 1m", "cannot be used with"),
        ("1 --for 1m --cancel", "cannot be used with"),
        ("1 --for soon", "reads like 90s"),
        ("1 --for 8d", "at most 7 days"),
        ("1 99 --for 1m", "no node 99"),
        ("--domain moon --for 1m", "no node is in the domain"),
    ],
)
def test_a_bad_hold_is_turned_down_whole(
    stand_ins: StandIns, arguments: str, complaint: str
) -> None:
    result = stand_ins.command("hold", *arguments.split(), check=False)
    assert result.returncode != 0
    assert complaint in result.stderr
    assert stand_ins.status()["holds"] == {}


def test_a_pool_that_is_starting_waits_for_its_nodes_and_so_do_its_readers(
    start_pool: Callable[..., StandIns],
) -> None:
    stand_ins, data = start_pool(8, "--set", "repair_grace_s=600"), noise(2, 24 * MIB)
    stand_ins.connect(0).create("a", data.size, "u1")[:] = data
    order = sorted(stand_ins.status()["nodes"], key=lambda node: not node["voter"])
    voters, others = ([node["id"] for node in part] for part in (order[:5], order[5:]))
    stand_ins.kill(*range(8))
    with ThreadPoolExecutor() as threads:
        list(threads.map(lambda node: stand_ins.command("up", "--node", node), voters))
        wait_until(lambda: stand_ins.status().get("awaited_bytes"), "the others' leases to end")
        status = stand_ins.status()
        assert (status["health"], status["lost_bytes"]) == ("degraded", 0)
        assert status["under_protected_bytes"] == data.size
        assert "the pool is starting" in status["problems"][0]

        pool = stand_ins.connect(voters[0])
        array = pool.open("a")
        with pytest.raises(saltpan.Unavailable, match="starting"):
            pool.transaction(array.read(), timeout=0.5).__enter__()
        reader = threads.submit(lambda: array[:])
        for node in others:
            stand_ins.command("up", "--node", node)
        assert np.array_equal(reader.result(), data)
    stand_ins.wait_for_health()
    assert repaired_bytes(stand_ins) == 0


def test_a_scrub_keeps_its_place_across_a_restart(start_pool: Callable[..., StandIns]) -> None:
    stand_ins = start_pool(1, "--set", "scrub_rest_s=1", "--set", "scrub_rate=1KiB")
    stand_ins.connect().create("a", 16 * MIB, "u1")[:] = noise(3, 16 * MIB)
    wait_until(lambda: stand_ins.total("scrubbed_bytes"), "the scrub to begin")
    position = stand_ins.total("scrub_position")
    stand_ins.command("down")
    stand_ins.up("--set", "scrub_rest_s=600")
    assert stand_ins.total("scrub_position") == position > 0

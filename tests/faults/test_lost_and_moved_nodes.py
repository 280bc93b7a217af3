"""`resume`, `move-node` and `renumber`, and how `up` spares its users all three."""

import os
import shutil
import socket
import subprocess
import tomllib
from pathlib import Path

import pytest

import saltpan
from standins import COMMAND, NOBODY, StandIns, wait_until


def address_of(stand_ins: StandIns, node: int) -> str:
    return tomllib.loads((stand_ins.dir / f"conf/node-{node}.toml").read_text())["address"]


def squat(stand_ins: StandIns, node: int) -> socket.socket:
    host, port = address_of(stand_ins, node).split(":")
    return socket.create_server((host, int(port)))


def refusal(stand_ins: StandIns, *args: object) -> str:
    done = stand_ins.command(*args, check=False)
    assert done.returncode != 0
    assert len(done.stderr.splitlines()) == 1, done.stderr
    return done.stderr


def filled(start_pool, size: int) -> StandIns:
    stand_ins = start_pool(size)
    stand_ins.connect().create("a", 1000, "i4")[:] = 7
    return stand_ins


def check_serves(stand_ins: StandIns, node: int) -> None:
    array = stand_ins.connect(node).open("a")
    assert (array[:] == 7).all()
    array[:] = 7


def test_one_of_three_stopped_voters_is_not_enough_until_the_others_are_declared_lost(start_pool):
    stand_ins = filled(start_pool, 5)
    assert "nothing was changed" in stand_ins.command("resume", "--lost", 3).stdout
    stand_ins.kill(2, 3, 4)
    assert "`saltpan rebuild-directory`" in refusal(stand_ins, "resume", "--lost", 2, 3, 4)
    command = "`saltpan resume --lost 3 4`"
    assert command in stand_ins.command("up", "--node", 2).stdout
    assert command in stand_ins.status()["problems"][0]
    with pytest.raises(saltpan.Unavailable, match=command):
        stand_ins.connect().open("a")
    assert command in refusal(stand_ins, "resume", "--lost", 3)
    assert "without 2 voters (3, 4)" in stand_ins.command("resume", "--lost", 3, 4).stdout
    stand_ins.command("doubts", "accept")
    check_serves(stand_ins, 0)
    stand_ins.up()
    stand_ins.wait_for_health()


def test_only_an_operator_resumes_or_moves(start_pool, second_user, public_dir):
    stand_ins = start_pool(1)
    command = shutil.copy(COMMAND, public_dir)
    env = {"SALTPAN_SOCKET": str(stand_ins.dir / "run/node-0.sock")}
    for args in (["resume"], ["move-node", "0", "127.0.0.2:461"]):
        done = subprocess.run(
            [command, *args], env=env, user=NOBODY, capture_output=True, text=True, cwd=os.sep
        )
        assert done.returncode != 0
        assert "only an operator" in done.stderr


def test_a_node_is_moved_once_it_has_stopped_and_up_starts_it_there(start_pool):
    stand_ins = filled(start_pool, 3)
    new = address_of(stand_ins, 2).replace("127.0.0.1", "127.0.0.2")
    assert "still runs" in refusal(stand_ins, "move-node", 2, new)
    stand_ins.kill(2)
    assert "not an address" in refusal(stand_ins, "move-node", 2, "node2")
    assert "no node 9" in refusal(stand_ins, "move-node", 9, new)
    assert "node 1's address" in refusal(stand_ins, "move-node", 2, address_of(stand_ins, 1))
    stand_ins.command("move-node", 2, new)
    stand_ins.up()
    assert stand_ins.status()["nodes"][2]["address"] == new
    check_serves(stand_ins, 2)


def test_renumber_refuses_a_running_node_and_a_list_that_cannot_be_right(start_pool):
    stand_ins = filled(start_pool, 2)
    renumber = ["renumber", "--new-key", "--config", stand_ins.dir / "conf/node-0.toml"]
    key = (stand_ins.dir / "key").read_bytes()
    first, second = (f"{node}={address_of(stand_ins, node)}" for node in range(2))
    assert "a running node has it" in refusal(stand_ins, *renumber, first, second)
    stand_ins.command("down")
    assert "must have 0=" in refusal(stand_ins, *renumber, second)
    assert "twice" in refusal(stand_ins, *renumber, first, second, "1=other:1")
    assert "twice" in refusal(stand_ins, *renumber, first, f"1{first[1:]}")
    assert "not an address" in refusal(stand_ins, *renumber, first, "1=other")
    assert not list(stand_ins.dir.glob("node-*/directory/directory-renumbered"))
    assert (stand_ins.dir / "key").read_bytes() == key
    assert "leaves out 1 member (1)" in stand_ins.command(*renumber, first).stdout
    stand_ins.up()
    check_serves(stand_ins, 1)


def test_renumber_needs_a_key_that_was_made_for_its_list(start_pool):
    """REC31. A key that was rotated while the pool was stopped may be the original's too."""
    stand_ins = filled(start_pool, 2)
    stand_ins.command("down")
    addresses = [f"{node}={address_of(stand_ins, node)}" for node in range(2)]
    first, second = (
        ["renumber", "--config", stand_ins.dir / f"conf/node-{n}.toml"] for n in (0, 1)
    )
    stand_ins.command("key", "rotate")
    stand_ins.command("key", "retire", "--force")
    assert "add --new-key" in refusal(stand_ins, *first, *addresses)
    assert not list(stand_ins.dir.glob("node-*/directory/directory-renumbered"))
    assert "is new; copy it" in stand_ins.command(*first, "--new-key", *addresses).stdout
    assert "add --new-key" in refusal(stand_ins, *second, addresses[1])
    stand_ins.command(*second, *reversed(addresses))
    assert "is new" not in stand_ins.command(*second, "--new-key", *addresses).stdout
    stand_ins.up()
    check_serves(stand_ins, 1)


@pytest.mark.usefixtures("second_user")
def test_root_does_not_renumber_another_users_node(start_pool):
    """OPT9. The node could not open the file that it would leave."""
    stand_ins = filled(start_pool, 1)
    stand_ins.command("down")
    config = stand_ins.dir / "conf/node-0.toml"
    key = Path(tomllib.loads(config.read_text())["key"])
    before = (key := config.parent / key).read_bytes()
    os.chown(replica := stand_ins.dir / "node-0/directory", NOBODY, -1)
    command = ["renumber", "--config", config, "--new-key", f"0={address_of(stand_ins, 0)}"]
    assert f"belongs to user {NOBODY}" in refusal(stand_ins, *command)
    assert key.read_bytes() == before
    assert not (replica / "directory-renumbered").exists()
    os.chown(replica, os.geteuid(), -1)
    stand_ins.command(*command)


@pytest.mark.parametrize("disk", ["kept", "gone"])
def test_up_moves_a_node_whose_port_is_taken_and_disturbs_no_other(start_pool, disk):
    stand_ins = filled(start_pool, 3)
    pids = stand_ins.counters("pid")
    stand_ins.kill(0, wipe=disk == "gone")
    with squat(stand_ins, 0):
        stand_ins.up("--node", 0)
    assert stand_ins.counters("pid")[1:] == pids[1:]
    check_serves(stand_ins, 0)


def test_up_renumbers_a_pool_that_has_no_quorum_without_the_node_whose_port_is_taken(start_pool):
    stand_ins = filled(start_pool, 2)
    stand_ins.kill(1)
    with squat(stand_ins, 1):
        stand_ins.up("--node", 1)
    check_serves(stand_ins, 1)


def test_up_starts_a_disk_from_before_the_pool_was_renumbered(start_pool, tmp_path):
    stand_ins = filled(start_pool, 5)
    stand_ins.command("down")
    shutil.copytree(stand_ins.dir / "node-1", tmp_path / "image")
    with squat(stand_ins, 0), squat(stand_ins, 1), squat(stand_ins, 2):
        stand_ins.up()
    lists = lambda: list(stand_ins.dir.glob("node-*/directory/directory-renumbered"))  # noqa: E731
    wait_until(lambda: not lists(), "the list to be logged")
    stand_ins.command("down")
    shutil.rmtree(stand_ins.dir / "node-1")
    shutil.copytree(tmp_path / "image", stand_ins.dir / "node-1")
    stand_ins.up()
    check_serves(stand_ins, 1)

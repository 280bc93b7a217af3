"""Rebuilding the directory on real processes: the wait for the operator, and changes in doubt."""

import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr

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
    stand_ins.command("doubts", "accept")
    stand_ins.command("doubts", "keep", "--all")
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


def rebuild_with_empty_others(stand_ins: StandIns, node: int) -> None:
    """The other nodes keep their shards, and answer, so no word is needed."""
    stand_ins.command("down")
    for folder in stand_ins.dir.glob("node-*/directory"):
        if folder.parent.name != f"node-{node}":
            shutil.rmtree(folder)
    order_rebuild(stand_ins, node)
    stand_ins.up()
    stand_ins.command("doubts", "accept")


def test_commits_that_were_refused_are_in_doubt_after_a_rebuild_until_they_are_settled(start_pool):
    """The leader logs four changes alone. The others refuse them, and lose their directories."""
    stand_ins, old = start_pool(5), noise(0, 1000)
    stand_ins.wait_for_health()
    leader = stand_ins.leader()
    others = [node for node in range(5) if node != leader]
    pool = stand_ins.connect(leader)
    for name in ["written", "ocean/deleted", "ocean/stays", "described", "calm"]:
        pool.create(name, old.shape, "u1", dims=["x"])[:] = old
    # Zeros have no holders. Any other write is refused for their silence, and never logged.
    write = pool.transaction(pool.open("written").write(np.s_[10:20]))
    write.__enter__()[0][:] = 0
    changes = [
        lambda: pool.delete("ocean/deleted"),
        lambda: pool.create("made", 5, "u1"),
        # `attrs` would ask the directory first, which has stopped.
        lambda: pool._change("SetAttrs", name="described", attrs='{"a": 1}', replacing=None),
    ]
    # The leader logs changes only until it steps down, so they do not wait for the others' exit.
    with stand_ins.dying(*others), ThreadPoolExecutor(len(changes)) as threads:
        ends = [threads.submit(change) for change in changes]
        with pytest.raises(saltpan.OutcomeUnknown) as unknown:
            write.__exit__(None, None, None)
    ids = [unknown.value.id, *(end.exception().id for end in ends)]
    stand_ins.kill(leader)
    starts = [launch(stand_ins, node) for node in others]
    await_advice(stand_ins, f"resume --lost {leader}")
    stand_ins.command("resume", "--lost", leader)
    for start in starts:
        start.wait()
    stand_ins.command("doubts", "accept")
    assert {stand_ins.connect(others[0]).outcome(id) for id in ids} == {"refused"}

    rebuild_with_empty_others(stand_ins, leader)
    pool = stand_ins.connect(others[0])
    doubts = {doubt.names[0]: doubt for doubt in pool.doubts()}
    assert set(doubts) == {"written", "ocean/deleted", "made", "described"}
    assert "`saltpan doubts`" in stand_ins.command("status", check=False).stdout
    assert ids[0] in stand_ins.command("doubts").stdout
    for name, doubt in doubts.items():
        with pytest.raises(saltpan.InDoubt, match=f"saltpan doubts undo {doubt.id}") as raised:
            pool.open(name)
        assert raised.value.name == name
    for id in ids:
        with pytest.raises(saltpan.OutcomeUnknown):
            pool.outcome(id)
    with pytest.raises(saltpan.InDoubt):
        xr.open_dataset("ocean", engine="saltpan", pool=pool)
    assert np.array_equal(pool.open("calm")[:], old)
    assert np.array_equal(pool.open_snapshot(doubts["written"].before)["written"][:], old)

    stand_ins.command("down")
    stand_ins.up()
    pool = stand_ins.connect()
    pool.undo(doubts["written"].id)
    pool.keep(doubts["made"].id)
    stand_ins.command("doubts", "undo", "--all")
    assert [pool.outcome(id) for id in ids] == ["refused", "refused", "committed", "refused"]
    for name in ["written", "ocean/deleted"]:
        assert np.array_equal(pool.open(name)[:], old)
    assert (dict(pool.open("described").attrs), pool.open("made").shape) == ({}, (5,))
    assert list(xr.open_dataset("ocean", engine="saltpan", pool=pool)) == ["deleted", "stays"]
    assert (pool.doubts(), pool.list_snapshots()) == ([], [])
    stand_ins.wait_for_health()


@pytest.mark.open_bug("OTL11")
def test_a_doubt_about_one_array_does_not_stop_the_backup_of_the_others(start_pool, tmp_path):
    stand_ins = start_pool(5)
    stand_ins.wait_for_health()
    pool = stand_ins.connect(leader := stand_ins.leader())
    pool.create("calm", 10, "u1")[:] = 1
    (written := pool.create("written", 10, "u1"))[:] = 1
    (write := written.write()).__enter__()[:] = 0  # Zeros need no holders.
    others = [node for node in range(5) if node != leader]
    with stand_ins.dying(*others), pytest.raises(saltpan.OutcomeUnknown):
        write.__exit__(None, None, None)
    rebuild_with_empty_others(stand_ins, leader)
    if not stand_ins.connect().doubts():
        pytest.fail("the write was not left in doubt")
    stand_ins.command("backup", "/", tmp_path / "all", check=False)
    assert (tmp_path / "all/manifest.json").exists()


def test_only_an_operator_accepts_a_rebuild(stand_ins, second_user, public_dir):
    command = [shutil.copy(COMMAND, public_dir), "--pool", stand_ins.dir, "rebuild-directory"]
    done = subprocess.run(
        [*command, "--accept", "1"], user=second_user, cwd="/", capture_output=True, text=True
    )
    assert "only an operator" in done.stderr

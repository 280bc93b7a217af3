"""What 817c83f and 1b35f8d7 stored comes whole through both steps of an upgrade.

`formats/make.py` made the pools and backups under those commits, and saved what they showed.
"""

import itertools
import json
import math
import shutil
import signal
import subprocess
import threading
import time
import warnings
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest
import xarray as xr

import saltpan
from formats.contents import (
    ALICE,
    BOB,
    PROJECT,
    STRIPED,
    TREES,
    arrays_of,
    striped,
    tree_of,
)
from formats.releases import NODES, check_contents, old_pool, plain, unpack
from saltpan.housekeeping import back_up, restore_backup, restore_snapshot
from saltpan.xarray import write_dataset
from standins import COMMAND, _is_running, wait_until

COMMITS = ["817c83f", "1b35f8d7"]


def run_of(pool, name):
    return xr.open_dataset(name, engine="saltpan", pool=pool).attrs.get("run")


def users_of(old):
    return {int(uid): user for uid, user in old.status()["users"].items()}


def quotas_of(old):
    return {uid: it["quota_bytes"] for uid, it in users_of(old).items() if it["quota_bytes"]}


def check_owners(old, plan):
    pool = old.connect()
    groups = {name: pool.open_group(name) for name in pool.list_groups()}
    access = {name: (it.owner, it.group, it.mode) for name, it in groups.items()}
    assert access["results/bob"] == (BOB, BOB, 0o755)
    assert access["private"] == (ALICE, ALICE, 0o700)
    assert access["team/ocean"] == access["team"] == (ALICE, PROJECT, 0o775)
    assert access["results"] == access["squatted"] == (0, 0, 0o1777)
    assert quotas_of(old) == {ALICE: 64 << 20}

    assert '"squatted" has arrays of uids 61001, 61003' in plan
    with pytest.raises(saltpan.PermissionDenied):
        run_of(pool, "squatted")
    pool.move("squatted/mine", "mallorys")
    pool.chown("squatted", owner=ALICE)
    pool.chmod("squatted", 0o755)
    assert run_of(pool, "squatted") == "alice's"

    # 817c83f did not record where a variable was written, so its readers took the last one's copy.
    name, run = ("a", "native") if run_of(pool, "mixed") == "foreign" else ("z", "foreign")
    assert f'"mixed/{name}" has attributes for "mixed" that the group does not get' in plan
    assert pool.open(f"mixed/{name}").set_aside == {"/": json.dumps({"run": run})}


def check_restores(pool, restore, *, knows_depth):
    """DS99. `whole` was saved with its one variable, and of `part` only one variable was."""
    if knows_depth:
        restore("whole"), restore("part"), restore("part", prefix="part")
    else:
        for name, attributes in [("whole", "saved"), ("part", "present")]:
            for prefix in ("", name):
                with pytest.raises(ValueError, match="--attributes saved"):
                    restore(name, prefix=prefix)
            assert run_of(pool, name) == "new"
            restore(name, attributes=attributes)
    assert (run_of(pool, "whole"), run_of(pool, "part")) == ("old", "new")


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.parametrize("ending", ["stopped", "killed"])
@pytest.mark.parametrize("commit", COMMITS)
def test_a_pool_comes_through_whole_and_works_on(commit, ending, tmp_path):
    with old_pool(f"{commit}-{ending}") as old:
        old.start_and_stop()
        shards = {path: it for path, it in old.flash().items() if "shards" in path.parts}
        plan = old.command("upgrade").stdout
        assert shards.items() <= old.flash().items()
        assert "later release" in old.under_0_2("up", check=False).stderr
        old.up()
        check_contents(old)
        pool = old.connect()
        wait_until(lambda: not pool.list(".staging"), "what was staged to be deleted")

        old.wait_for_health()
        old.kill(0, 1, wipe=True)
        check_contents(old, 4)
        old.kill(*range(2, NODES))
        old.up()
        check_contents(old)

        pool = old.connect()
        check_owners(old, plan)
        back_up(pool, "whole", tmp_path / "whole", snapshot="whole")
        if commit == "817c83f":
            with pytest.raises(ValueError, match="--attributes saved"):
                restore_backup(pool, tmp_path / "whole", overwrite=True)
        restore = partial(restore_snapshot, pool)
        check_restores(pool, restore, knows_depth=commit == "1b35f8d7")
        pool.open("counts")[:10] = 7  # These were locked when it was killed.
        more = xr.Dataset({"t": (("time", "x"), [[5.0, 10.0]])}, {"time": [5]})
        write_dataset(more, "days", append_dim="time", pool=pool)
        assert pool.open("days/t")[:, 1].tolist() == [0, 2, 4, 6, 8, 10]

        # Every user is charged for just what they have, so nothing is left without it.
        for name in pool.list_snapshots():
            pool.delete_snapshot(name)
        for name in (*pool.list(), *pool.list_groups()):
            if "/" not in name:
                pool.delete(name, recursive=True)
        wait_until(
            lambda: not any(it["directory_bytes"] for it in users_of(old).values()), "no charges"
        )
        wait_until(lambda: not old.status()["map_entries"], "no maps")


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.parametrize("commit", COMMITS)
def test_a_backup_is_restored_whole(pool, tmp_path, commit):
    unpack(f"{commit}-backups", tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())["contents"]
    with warnings.catch_warnings(action="ignore"):
        restore_backup(pool, tmp_path / "all")
    assert {name: plain(tree_of(pool, name)) for name in TREES} == expected["trees"]
    # Only an operator gives arrays back to their owners, and whoever runs a node is one.
    assert plain(arrays_of(pool.open, pool.list())) == expected["arrays"]

    pool.delete("model", recursive=True)
    restore_backup(pool, tmp_path / "model")
    assert plain(tree_of(pool, "model")) == expected["trees"]["model"]

    def restore(name, **options):
        restore_backup(pool, tmp_path / f"snapshot-{name}", overwrite=True, **options)

    check_restores(pool, restore, knows_depth=commit == "1b35f8d7")


def test_it_refuses_a_node_that_has_no_current_checkpoint():
    with old_pool("1b35f8d7-killed") as old:
        assert "has no checkpoint" in old.refusal_of("upgrade")
        old.start_and_stop()
        checkpoint = old.dir / "node-2/directory/checkpoint"
        stale = checkpoint.read_bytes()
        old.under_0_2("up")
        assert "nodes are running" in old.command("upgrade", check=False).stderr
        running = old.command("upgrade", "--config", old.config(0), check=False)
        assert "a running node has it" in running.stderr
        old.under_0_2("down")
        good = checkpoint.read_bytes()
        damaged = bytes([*good[:-99], good[-99] ^ 1, *good[-98:]])
        for bad, why in [(stale, "has changed since"), (damaged, "damaged"), (b"", "damaged")]:
            checkpoint.write_bytes(bad)
            refusal = old.refusal_of("upgrade")
            assert why in refusal
            assert "commit 1a7b8c16" in refusal
        old.under_0_2("checkpoint")

        # An empty disk needs no upgrade.
        shutil.rmtree(old.dir / "node-1")
        before = old.flash()
        assert "Snapshots: 4" in old.command("upgrade", "--dry-run").stdout
        assert old.flash() == before
        old.command("upgrade")
        assert "nothing to upgrade" in old.command("upgrade").stdout
        old.up()
        check_contents(old)


def test_a_damaged_disk_comes_through_and_so_does_one_that_misses_the_upgrade():
    with old_pool("817c83f-killed") as old:
        old.start_and_stop()
        for log in old.dir.glob("node-0/directory/directory-log-*"):
            with log.open("r+b") as file:
                file.seek(3 * 4096)
                file.write(b"damage" * 1000)
        old.under_0_2("checkpoint")
        # The pool waits for every voter, so an empty disk stands in for the one that is away.
        late, aside = old.dir / "node-1", old.dir.with_name("aside")
        late.rename(aside)
        old.command("upgrade")
        old.up()
        old.wait_for_health()
        old.command("quota", BOB, "1GiB")
        old.kill(*range(NODES))
        shutil.rmtree(late)
        aside.rename(late)
        assert "saltpan upgrade" in old.refusal_of("up")
        assert "upgraded 1 node" in old.command("upgrade").stdout
        old.up()
        old.wait_for_health()
        old.kill(2, 3)
        check_contents(old, 1)
        assert BOB in quotas_of(old)


def test_an_array_that_has_others_under_its_name_must_be_renamed_first():
    with old_pool("817c83f-stopped") as old:
        old.under_0_2("up")
        old.under_0_2("mv", "sparse", "counts/sparse")
        old.under_0_2("snapshot", "create", "both", "counts")
        old.under_0_2("down")
        assert 'these are both: "counts"' in old.refusal_of("upgrade")
        old.under_0_2("up")
        old.under_0_2("mv", "counts/sparse", "sparse")
        old.under_0_2("down")
        assert 'its array becomes "counts.array"' in old.command("upgrade").stdout
        old.up()
        pool = old.connect()
        both = pool.open_snapshot("both")
        assert [*both] == ["counts.array", "counts/sparse"]
        assert both["counts.array"][:].tolist() == pool.open("counts")[:].tolist()


def test_it_may_be_killed_again_and_again_and_undone_before_the_first_start():
    with old_pool("1b35f8d7-stopped") as old:
        old.start_and_stop()
        # Each attempt is killed as soon as it has begun on one more node.
        for node in range(NODES):
            with subprocess.Popen([COMMAND, "upgrade"], env=old.env) as upgrade:
                mark = old.dir / f"node-{node}/directory-0.2/identity"
                while not mark.exists() and upgrade.poll() is None:
                    pass
                upgrade.kill()
            assert old.under_0_2("up", check=False).returncode != 0 or node == 0
            old.under_0_2("down")
        old.command("upgrade")

        for node in old.dir.glob("node-*"):
            shutil.rmtree(node / "directory")
            (node / "directory-0.2").rename(node / "directory")
            (node / "directory/identity").rename(node / "identity")
        old.start_and_stop()
        old.command("upgrade")
        old.up()
        check_contents(old)


def upgrade_each_machine(old, copies):
    """As the runbook has it. Returns the nodes that needed the other voters' checkpoints."""
    copies.mkdir()
    for node in range(NODES):
        shutil.copy(old.dir / f"node-{node}/directory/checkpoint", copies / str(node))
    refused = []
    for node in range(NODES):
        command = ("upgrade", "--config", old.config(node))
        if (done := old.command(*command, check=False)).returncode:
            assert "--checkpoint" in done.stderr
            refused.append(node)
            old.command(*command, "--checkpoint", *copies.iterdir())
    return refused


def quotas_under_each_leader(old):
    """They must be the same, whichever voter's directory answers."""
    seen = [quotas_of(old)]
    for _ in range(3):
        old.wait_for_health()
        old.kill(old.leader())
        old.up()
        seen.append(quotas_of(old))
    assert all(each == seen[0] for each in seen)
    return seen[0]


def start_with_five_voters(old):
    def nodes():
        return old.start_under_0_2("--nodes", NODES)

    wait_until(lambda: sum(node["voter"] for node in nodes()) == 5, "five voters")
    return nodes()


@pytest.mark.parametrize("first", ["leader", "followers"])
def test_machines_that_stop_one_by_one_under_load_lose_no_commit(tmp_path, first):
    with old_pool() as old, ThreadPoolExecutor(3) as programs:
        nodes = start_with_five_voters(old)
        uids, confirmed, is_over = itertools.count(70_000), set(), threading.Event()

        def commit():
            while not is_over.is_set():
                if old.under_0_2("quota", uid := next(uids), "1GiB", check=False).returncode == 0:
                    confirmed.add(uid)

        running = [programs.submit(commit) for _ in range(3)]
        try:
            nodes.sort(key=lambda it: it["leader"] != (first == "leader"))
            for place, node in enumerate(nodes):
                if place < 3:
                    enough = len(confirmed) + 10
                    wait_until(lambda: len(confirmed) >= enough, "more commits")  # noqa: B023
                old.signal(signal.SIGTERM, node["id"])
                wait_until(lambda: not _is_running(node["pid"]), "a node to stop")  # noqa: B023
        finally:
            is_over.set()
        for each in running:
            each.result()
        upgrade_each_machine(old, tmp_path / "copies")
        old.up()
        assert confirmed <= quotas_under_each_leader(old).keys()


@pytest.mark.parametrize("commit", COMMITS)
def test_a_commit_that_only_a_killed_leader_knew_of_is_kept(tmp_path, commit):
    with old_pool(f"{commit}-killed") as old:
        old.under_0_2("checkpoint")
        assert upgrade_each_machine(old, tmp_path / "copies")
        old.up()
        check_contents(old)


@pytest.mark.parametrize("victims", ["all", "two"])
def test_a_large_pools_stripes_are_widened_through_a_kill(victims):
    size = len(STRIPED) * striped(0).nbytes

    def is_all_wide():
        # A pool is healthy while a stripe lacks one of its fifteen shards, so this counts them.
        shard_bytes = math.ceil(striped(0).nbytes / 12 / 4096) * 4096
        return sum(old.status()["held_bytes"].values()) == len(STRIPED) * 15 * shard_bytes

    def flash_bytes():
        return sum(512 * it.stat().st_blocks for it in old.dir.glob("node-*/shards/*"))

    def check_values(node):
        pool = old.connect(node)
        for number, name in enumerate(STRIPED):
            assert (pool.open(name)[:] == striped(number)).all(), name

    with old_pool("1b35f8d7-sixteen", nodes=16) as old:
        old.start_and_stop()
        old.command("upgrade")
        old.up()
        leader = old.leader()
        others = [node for node in reversed(range(16)) if node != leader]
        # 6+2 takes 1.34 times the size. The new shards come too quickly for `status` to tell.
        deadline = time.monotonic() + 120
        while flash_bytes() < 1.6 * size:
            assert time.monotonic() < deadline, "the widening did not begin"
            time.sleep(0.002)
        if victims == "all":
            old.kill(*range(16))
            old.up()
        else:
            old.kill(leader, others[0], wipe=True)
        check_values(others[1])
        old.up()
        wait_until(is_all_wide, "every stripe to be 12+3", 240)
        old.wait_for_health()

        # Each reader is a new one, since a node keeps the holders and blocks that it has seen.
        pool = old.connect(others[2])
        assert {len(pool.open(name).locate()) for name in STRIPED} == {12}
        old.kill(*others[3:5], wipe=True)
        check_values(others[5])
        old.up()
        old.wait_for_health()
        wait_until(is_all_wide, "every shard to be replaced", 240)
        pool = old.connect(others[6])
        assert {len(pool.open(name).locate()) for name in STRIPED} == {12}


def _stop_an_upgrade_as_it_clears_a_whole_copy(old) -> None:
    """The first try was cut off between the mark of node 0's copy and the node's own."""
    node = old.dir / "node-0"
    shutil.copytree(node / "directory", copy := node / "directory-0.2")
    shutil.copy(node / "identity", copy)
    (stuck := copy / "held").touch()  # Files go in the order of their names.
    if subprocess.run(["chattr", "+i", stuck]).returncode:
        pytest.skip("needs immutable files")
    try:
        assert "has stopped" in old.command("upgrade", check=False).stderr
    finally:
        subprocess.run(["chattr", "-i", stuck], check=True)


@pytest.mark.parametrize("upgrade", ["done", "cut off", "cut off twice", "not begun"])
def test_the_documented_way_back_may_be_taken_from_any_point_and_twice(upgrade):
    """RBK6."""
    page = (Path(__file__).parents[2] / "docs/upgrading.md").read_text()
    (line,) = (it[2:] for it in page.splitlines() if "mv directory-0.2 directory" in it)
    with old_pool("1b35f8d7-stopped") as old:

        def files():
            paths = old.dir.glob("node-*/directory/*")  # A copy is padded with zeros.
            return {it: hash(it.read_bytes().rstrip(b"\0")) for it in paths}

        old.start_and_stop()
        before = files()
        if upgrade == "done":
            old.command("upgrade")
        if upgrade == "cut off twice":
            _stop_an_upgrade_as_it_clears_a_whole_copy(old)
        for node in old.dir.glob("node-*"):
            if upgrade == "cut off":
                (node / "directory-0.2").mkdir()
                (node / "directory-0.2/checkpoint").touch()
            subprocess.run(f"{line}; {line}", shell=True, cwd=node)
        assert files() == before != {}

"""A pool that an earlier release wrote either opens with all its data, or is refused untouched.

`formats/` has a stopped pool from each format, made by the release that it is named for.
"""

import fcntl
import shutil
import subprocess
import time
from pathlib import Path

import msgpack
import pytest
import xarray as xr

from formats import fill
from saltpan.housekeeping import back_up, restore_backup, restore_snapshot, truncate
from saltpan.xarray import write_dataset
from standins import COMMAND

NODES = 5
FORMATS = Path(__file__).with_name("formats")


@pytest.fixture(autouse=True)
def _one_at_a_time():
    """Pools from one archive have one id, so they would share their cgroups, and remove them."""
    with open(__file__) as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def flash_of(pool_dir: Path) -> dict[Path, bytes]:
    files = (path for path in pool_dir.glob("node-*/**/*") if path.is_file())
    return {path: path.read_bytes() for path in files}


def unpacked(start_pool, archive: str, nodes: int = NODES):
    stand_ins = start_pool(nodes)
    stand_ins.command("down")
    # Its key and its nodes' flash take the place of the new pool's.
    unpack = ["tar", "xf", FORMATS / archive, "--recursive-unlink", "--no-same-owner"]
    subprocess.run(unpack, cwd=stand_ins.dir, check=True)
    return stand_ins


@pytest.fixture
def old_pool(start_pool):
    return unpacked(start_pool, "0.1.tar.xz")


def test_a_pool_from_release_0_1_is_refused_untouched(old_pool):
    before = flash_of(old_pool.dir)
    config = next(old_pool.dir.rglob("*0.toml"))
    for command in [("up",), ("node", "--config", config)]:
        refusal = old_pool.command(*command, check=False)
        assert refusal.returncode != 0
        assert "saltpan 0.1 wrote it" in refusal.stderr
        assert "saltpan export" in refusal.stderr
    assert flash_of(old_pool.dir) == before


def test_its_files_are_refused_also_without_the_mark_that_names_their_format(old_pool):
    for mark in old_pool.dir.glob("node-*/identity"):
        mark.unlink()
    before = flash_of(old_pool.dir)
    assert old_pool.command("up", check=False).returncode != 0
    after = flash_of(old_pool.dir)
    assert {path: after[path] for path in before} == before


def test_a_rebuild_that_only_looks_leaves_a_pool_to_its_release(start_pool):
    stand_ins = unpacked(start_pool, "0.2-format-3-killed.tar.xz")
    shutil.rmtree(emptied := stand_ins.dir / "node-4")
    emptied.mkdir()
    before = flash_of(stand_ins.dir)
    looked = stand_ins.command("rebuild-directory", check=False)
    assert "nothing was changed" in looked.stderr
    assert len(looked.stdout.splitlines()) > NODES
    assert [it for it, now in flash_of(stand_ins.dir).items() if before.get(it) != now] == []
    assert flash_of(stand_ins.dir).keys() == before.keys()
    assert not any(emptied.iterdir())


def test_a_pool_of_format_3_opens_with_its_data(start_pool):
    stand_ins = unpacked(start_pool, "0.2-format-3.tar.xz")
    stand_ins.up()
    assert stand_ins.connect().open("kept")[:].tolist() == list(range(1000))


def run_of(pool, name: str) -> str:
    return xr.open_dataset(name, engine="saltpan", pool=pool).attrs["run"]


@pytest.fixture
def old_snapshots(start_pool):
    """Format 6 took them, and 1b35f8d7 has opened the pool since."""
    stand_ins = unpacked(start_pool, "0.2-snapshots-without-depth.tar.xz", nodes=1)
    stand_ins.up()
    return stand_ins.connect()


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.parametrize("source", ["snapshot", "backup of it"])
@pytest.mark.parametrize("prefix", ["", "part"], ids=["all", "named"])
def test_a_format_6_snapshot_of_one_variable_erases_no_attributes(
    old_snapshots, tmp_path, source, prefix
):
    pool = old_snapshots
    if source == "snapshot":
        restore_snapshot(pool, "part", prefix)
    else:
        back_up(pool, "part", tmp_path / "part", snapshot="part")
        restore_backup(pool, tmp_path / "part", prefix, overwrite=True)
    assert run_of(pool, "part") == "new"


@pytest.mark.open_bug("DS99", strict=True)
@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.parametrize("prefix", ["", "whole"], ids=["all", "named"])
def test_a_format_6_snapshot_of_a_dataset_of_one_array_brings_its_attributes_back(
    old_snapshots, prefix
):
    restore_snapshot(old_snapshots, "whole", prefix)
    assert run_of(old_snapshots, "whole") == "old"


@pytest.mark.parametrize(
    ("archive", "nodes"),
    [("format-4-killed", 5), ("format-5-killed", 5), ("format-6-killed", 5), ("early-format-6", 6)],
)
def test_a_format_that_was_never_released_is_refused_untouched(start_pool, archive, nodes):
    stand_ins = unpacked(start_pool, f"0.2-{archive}.tar.xz", nodes)
    before = flash_of(stand_ins.dir)
    for command in ["up", "checkpoint", "rebuild-directory"]:
        refusal = stand_ins.command(command, check=False)
        assert refusal.returncode != 0
        assert "`saltpan backup` and `restore`" in refusal.stderr
    assert flash_of(stand_ins.dir) == before


def checkpoints_of(stand_ins) -> list[dict]:
    """Each node's, in the order of their ids."""
    paths = sorted(stand_ins.dir.glob("node-*/directory/checkpoint"))
    return [unpack(path.read_bytes()[:-8])["checkpoint"] for path in paths]


def unpack(document: bytes) -> dict:
    def by_text(pairs) -> dict:  # Some keys are records themselves.
        return {str(key): value for key, value in pairs}

    return msgpack.unpackb(document, strict_map_key=False, object_pairs_hook=by_text)


def test_a_clean_stop_leaves_checkpoints_that_have_the_last_commit(start_pool):
    stand_ins = start_pool(3)
    stand_ins.connect().create("last", 3, "i8")
    stand_ins.command("down")
    logs = [checkpoint["log"] for checkpoint in checkpoints_of(stand_ins)]
    assert len(logs) == 3
    states = [unpack(log["committed"]["directory"]) for log in logs if log]
    assert any("last" in state["catalog"]["names"] for state in states)
    stand_ins.up()
    assert checkpoints_of(stand_ins) == []
    assert "a running node has it" in stand_ins.command("checkpoint", check=False).stderr


def test_killed_nodes_get_their_checkpoints_without_a_start(start_pool):
    stand_ins = unpacked(start_pool, "0.2-format-3-killed.tar.xz")
    stand_ins.command("checkpoint")
    for checkpoint in checkpoints_of(stand_ins):
        state = checkpoint["log"]["last"] or checkpoint["log"]["committed"]
        assert "counts" in unpack(state["directory"])["catalog"]["names"]
    assert len(checkpoints_of(stand_ins)) == NODES
    stand_ins.up()
    fill.check(stand_ins.connect())
    stand_ins.command("down")
    assert len(checkpoints_of(stand_ins)) == NODES


def test_a_pool_that_was_killed_at_work_comes_through_and_works_on(start_pool):
    stand_ins = unpacked(start_pool, "0.2-format-3-killed.tar.xz")
    stand_ins.up()
    pool = stand_ins.connect()
    fill.check(pool)
    marks = [mark.read_text() for mark in stand_ins.dir.glob("node-*/identity")]
    assert all("format 7" in mark for mark in marks), "an older release must not open it again"

    pool.open("counts")[:10] = range(1, 11)  # These were locked when it died.
    write_dataset(fill.days(9, 10), "replaced", append_dim="time", pool=pool)
    truncate(pool, "replaced", 2, along="time")
    stand_ins.wait_for_health()
    stand_ins.kill(0, 1, wipe=True)
    fill.check(stand_ins.connect(4))
    stand_ins.kill(2, 3, 4)
    stand_ins.up()
    fill.check(stand_ins.connect(0))


def test_a_damaged_disk_comes_through_and_so_does_one_that_misses_the_upgrade(start_pool):
    stand_ins = unpacked(start_pool, "0.2-format-3-killed.tar.xz")
    for log in stand_ins.dir.glob("node-0/directory/directory-log-*"):
        with log.open("r+b") as file:
            file.seek(3 * 4096)
            file.write(b"damage" * 1000)
    # A pool of five waits for all five, so an empty disk stands in for the one that is away.
    late, aside = stand_ins.dir / "node-1", stand_ins.dir.with_name("aside")
    late.rename(aside)
    stand_ins.up()
    stand_ins.wait_for_health()
    stand_ins.connect().create("later", 3, "i8")[:] = 7
    stand_ins.kill(*range(NODES))
    shutil.rmtree(late)
    aside.rename(late)
    stand_ins.up()
    stand_ins.wait_for_health()
    stand_ins.kill(2, 3)
    fill.check(stand_ins.connect(1))
    assert stand_ins.connect(1).open("later")[:].tolist() == [7, 7, 7]


def test_nodes_may_die_again_and_again_while_they_convert_format_3(start_pool):
    stand_ins = unpacked(start_pool, "0.2-format-3-killed.tar.xz")
    configs = sorted(stand_ins.dir.rglob("*[0-4].toml"))
    assert len(configs) == NODES
    for attempt in range(12):
        starts = ([COMMAND, "node", "--config", config] for config in configs)
        nodes = [subprocess.Popen(start, stderr=subprocess.DEVNULL) for start in starts]
        time.sleep(0.004 * 1.6**attempt)
        for node in nodes:
            node.kill()
            node.wait()
    stand_ins.up()
    fill.check(stand_ins.connect())

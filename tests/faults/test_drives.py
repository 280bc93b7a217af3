"""Nodes with several drives, of which some are lost."""

import contextlib
import json
import re
import shutil
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import saltpan
from standins import MIB, StandIns, noise, running, wait_until

SIZES = [7 * MIB, 5, 200_000, 4096] * 3


def drives_of(nodes: StandIns, node: int) -> list[Path]:
    return [nodes.dir / f"node-{node}{suffix}" for suffix in ("", "b", "c")]


def set_dir(nodes: StandIns, node: int, value: object) -> None:
    config = nodes.dir / "conf" / f"node-{node}.toml"
    line = f"dir = {json.dumps(value, default=str)}"
    config.write_text(re.sub(r"(?m)^dir = .*$", line, config.read_text()))


def fill(nodes: StandIns, seed: int) -> None:
    pool = nodes.connect(0)
    for number, size in enumerate(SIZES):
        pool.create(f"a{seed}-{number}", size, "u1")[:] = noise([seed, number], size)


def check(nodes: StandIns, seed: int) -> None:
    pool = nodes.connect(1)
    for number, size in enumerate(SIZES):
        assert np.array_equal(pool.open(f"a{seed}-{number}")[:], noise([seed, number], size))


def test_drives_that_are_lost_under_load_are_repaired_and_their_nodes_go_on():
    with running(5) as nodes:
        fill(nodes, 0)
        nodes.command("down")
        for node in range(5):
            set_dir(nodes, node, drives_of(nodes, node))
        nodes.up()
        fill(nodes, 1)
        assert all(any(drive.glob("shards/bulk-*")) for drive in drives_of(nodes, 1))

        pids = nodes.counters("pid")
        with ThreadPoolExecutor() as threads:
            writing = threads.submit(fill, nodes, 2)
            for node in (1, 2):
                gone = drives_of(nodes, node)[node].rename(nodes.dir / f"gone-{node}")
                for slab in gone.glob("shards/*.slab"):
                    slab.write_bytes(b"")
            writing.result()
        wait_until(lambda: nodes.total("flash_drives_failed") == 2, "both failures")
        assert "with a failed drive" in nodes.command("status", check=False).stdout
        fill(nodes, 3)
        wait_until(lambda: not nodes.total("quarantined_shards"), "the shards to be replaced")
        wait_until(lambda: not nodes.status()["under_protected_bytes"], "repair")
        assert nodes.counters("pid") == pids

        # With two nodes wiped, every remaining shard is needed. Node 1 gets a new drive.
        nodes.command("down")
        set_dir(nodes, 2, drives_of(nodes, 2)[:2])
        for drive in drives_of(nodes, 3) + drives_of(nodes, 4):
            shutil.rmtree(drive)
        nodes.up()
        with pytest.raises(saltpan.InDoubt):  # Three of five disks cannot prove that none is old.
            check(nodes, 0)
        nodes.command("doubts", "accept")
        nodes.wait_for_health()
        # A node also does without its first drive, and the replica on it.
        nodes.kill(0)
        set_dir(nodes, 0, drives_of(nodes, 0)[1:])
        nodes.up()
        nodes.wait_for_health()
        for seed in range(4):
            check(nodes, seed)


def test_a_list_of_drives_that_makes_no_sense_is_refused_and_loses_nothing():
    with running(3) as nodes:
        fill(nodes, 0)
        nodes.command("down")
        first, second, link = drives_of(nodes, 0)
        link.symlink_to(first)
        for value, complaint in [
            ([], "from 1 to 64"),
            (5, "a list of paths"),
            ([first, first], "overlap"),
            ([first, first / "more"], "overlap"),
            ([first, link], "overlap"),
            ([second, first], "make it the first"),
            ([first, drives_of(nodes, 1)[0]], "belongs to node 1"),
            ([first, nodes.dir / "log"], "not a node's"),
        ]:
            set_dir(nodes, 0, value)
            assert complaint in nodes.command("up", check=False).stderr
        set_dir(nodes, 0, [first])
        nodes.up()
        check(nodes, 0)


@pytest.fixture
def read_only_drive(tmp_path: Path) -> Iterator[Path]:
    mount = ["mount", "-t", "tmpfs", "-o", "ro", "tmpfs", str(tmp_path)]
    if subprocess.run(mount, capture_output=True).returncode != 0:
        pytest.skip("this user may not mount a file system here")
    yield tmp_path
    subprocess.run(["umount", "--lazy", tmp_path], check=True)


def test_a_node_starts_without_a_drive_that_has_failed(read_only_drive):
    with running(3) as nodes:
        nodes.stop(0)
        set_dir(nodes, 0, [drives_of(nodes, 0)[0], read_only_drive / "saltpan"])
        nodes.up()
        fill(nodes, 0)
        check(nodes, 0)
        assert nodes.counters("flash_drives_failed") == [1, 0, 0]


def shrink_first_drive(nodes: StandIns, node: int, mounts: contextlib.ExitStack) -> None:
    """Give a stopped node a first drive of 160 MiB, and a large second one."""
    first, second, moved = drives_of(nodes, node)
    first.rename(moved)
    mount = ["mount", "--mkdir", "-t", "tmpfs", "-o", "size=160M", "tmpfs", first]
    if subprocess.run(mount, capture_output=True).returncode != 0:
        pytest.skip("this user may not mount a file system here")
    mounts.callback(subprocess.run, ["umount", "--lazy", first])
    shutil.copytree(moved, first, dirs_exist_ok=True)
    set_dir(nodes, node, [first, second])


def test_the_directory_keeps_its_bound_when_a_node_loses_its_large_drive():
    with running(5, memory="1GiB") as nodes, contextlib.ExitStack() as mounts:
        nodes.stop(4)
        shrink_first_drive(nodes, 4, mounts)
        nodes.up()
        pool = nodes.connect()
        for run in range(270):
            pool.create(f"runs/{run}", 1, attrs={"history": noise(run, 15000).tobytes().hex()})
        nodes.stop(4)
        set_dir(nodes, 4, drives_of(nodes, 4)[:1])
        nodes.up()
        fill(nodes, 0)
        check(nodes, 0)


def test_a_second_dir_on_the_first_drive_leaves_the_directory_its_room():
    with running(1, memory="1GiB") as nodes, contextlib.ExitStack() as mounts:
        nodes.command("down")
        shrink_first_drive(nodes, 0, mounts)
        small, large, moved = drives_of(nodes, 0)
        for entry in small.iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
        shutil.copytree(moved, small / "a")
        set_dir(nodes, 0, [small / "a", small / "b", large])
        nodes.up()
        values = noise(0, 24 * MIB)

        def write(number: int) -> None:
            nodes.connect().create(f"data/{number}", values.size, "u1")[:] = values

        with ThreadPoolExecutor(6) as threads:
            list(threads.map(write, range(30)))
        assert shutil.disk_usage(small).free > 64 * MIB


def test_shards_leave_the_directory_its_room_on_a_small_first_drive():
    with running(3, memory="1GiB") as nodes, contextlib.ExitStack() as mounts:
        nodes.command("down")
        for node in range(3):
            shrink_first_drive(nodes, node, mounts)
        nodes.up()
        values = noise(0, 24 * MIB)

        def write(number: int) -> None:
            nodes.connect(number % 3).create(f"data/{number}", values.size, "u1")[:] = values

        with ThreadPoolExecutor(6) as threads:
            list(threads.map(write, range(18)))
        pool, made = nodes.connect(), 0
        with contextlib.suppress(saltpan.NoSpace):
            while True:
                pool.create(
                    f"runs/{made}", 1, attrs={"history": noise(made, 15000).tobytes().hex()}
                )
                made += 1
        assert made > 300
        assert np.array_equal(nodes.connect(1).open("data/0")[:], values)
        pool.delete("runs", recursive=True)
        nodes.wait_for_health()


@contextlib.contextmanager
def new_drive(folder: Path) -> Iterator[Path]:
    """An ext4 that is mounted at `folder`, until the end or until the test unmounts it."""
    image = folder.with_suffix(".image")
    subprocess.run(["/sbin/mkfs.ext4", "-qF", "-b4096", image, "300M"], check=True)
    if subprocess.run(["mount", "--mkdir", "-o", "loop", image, folder]).returncode:
        pytest.skip("this user may not mount a file system here")
    try:
        yield folder
    finally:
        subprocess.run(["umount", "--lazy", "--quiet", folder])


def test_a_drive_that_is_not_mounted_gets_no_folder_on_the_file_system_above():
    with running(1) as nodes:
        nodes.command("down")
        with new_drive(nodes.dir / "drive") as drive:
            set_dir(nodes, 0, [nodes.dir / "node-0", drive / "saltpan"])
            nodes.up()
            assert nodes.total("flash_drives_failed") == 0
            nodes.command("down")
        for _ in range(2):
            nodes.up()
            assert (nodes.total("flash_drives_failed"), list(drive.iterdir())) == (1, [])
            nodes.command("down")
        with new_drive(drive):
            nodes.up()
            assert nodes.total("flash_drives_failed") == 0
            assert (drive / "saltpan/shards").is_dir()
            nodes.command("down")


def test_doctor_does_not_judge_a_drive_that_gives_errors_by_the_file_system_above():
    """An XFS that has shut down fails every `stat`, as a loop of links does."""
    with running(1) as nodes:
        (drive := nodes.dir / "drive").symlink_to(drive)
        set_dir(nodes, 0, [nodes.dir / "node-0", drive / "saltpan"])
        done = nodes.command("doctor", check=False)
        set_dir(nodes, 0, nodes.dir / "node-0")
        assert re.search(rf"FAIL.*direct I/O.*{drive}", done.stdout), done.stdout + done.stderr


@pytest.mark.open_bug("VOT3", raises=saltpan.RangeLost, shows="often")
def test_a_commit_does_not_count_a_holder_whose_drive_has_just_died():
    with running(8) as nodes:
        nodes.wait_for_health()
        dead, *later = [it["id"] for it in nodes.status()["nodes"] if not it["voter"]]
        pool, values = nodes.connect(nodes.leader()), noise(0, 24 * MIB)
        array = pool.create("a", values.shape, "u1")
        with contextlib.suppress(saltpan.Refused), pool.batch() as batch:
            with pool.transaction(array.write(), batch=batch) as (view,):
                view[:] = values
            for slab in (nodes.dir / f"node-{dead}").glob("shards/*.slab"):
                slab.write_bytes(b"")
        nodes.kill(*later)
        assert not array.written_bytes or np.array_equal(array[:], values)

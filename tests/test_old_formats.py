"""A pool that an earlier release wrote either opens with all its data, or is refused untouched.

`formats/` has a stopped pool from each format, made by the release that it is named for.
"""

import fcntl
import subprocess
from pathlib import Path

import pytest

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


@pytest.mark.parametrize(
    ("archive", "nodes", "remedy"),
    [
        ("0.2-format-3-killed", 5, "commit 1a7b8c16"),
        ("0.2-snapshots-without-depth", 1, "commit 1a7b8c16"),
        ("0.2-early-format-6", 6, "`saltpan backup` and `restore`"),
    ],
)
def test_another_format_is_refused_untouched_with_its_remedy(start_pool, archive, nodes, remedy):
    stand_ins = unpacked(start_pool, f"{archive}.tar.xz", nodes)
    before = flash_of(stand_ins.dir)
    for command in ["up", "rebuild-directory"]:
        refusal = stand_ins.command(command, check=False)
        assert refusal.returncode != 0
        assert remedy in refusal.stderr
    assert flash_of(stand_ins.dir) == before

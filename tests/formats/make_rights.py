"""Makes a pool of replaced arrays: `python make_rights.py`, as root, with 668aae01 installed.

That release linked each array to the one that replaced it, and closed both together. The pool comes
with a record of who could read what.
"""

import json
import os
import tempfile
from pathlib import Path

from contents import ALICE, BOB, MALLORY, PROJECT
from make import NODES, acting_as, command, pack

import saltpan
from saltpan.housekeeping import restore_snapshot

SNAPSHOTS = {"alices": ALICE, "bobs": BOB, "mallorys": MALLORY, "nightly": 0}
WAYS = ["kept", "renamed over", "twice", "restored", "deleted"]
FATES = ["open", "closed", "shared", "reopened", "given", "given open", "moved", "gone", "purged"]


def replace(pool: saltpan.Pool, name: str, way: str) -> None:
    for _ in range({"renamed over": 1, "twice": 2}.get(way, 0)):
        pool.create("draft", 1, mode=0o644)[:] = 1
        pool.rename({"draft": name}, replacing=[name])
    if way == "deleted":
        pool.delete(name)
    if way in ("restored", "deleted"):
        restore_snapshot(pool, "alices", name)


def change(pool: saltpan.Pool, name: str, fate: str) -> None:
    if fate not in ("open", "given open", "purged"):
        pool.chown(name, group=PROJECT)
        pool.chmod(name, 0o640 if fate == "shared" else 0o600)
    if fate == "reopened":
        pool.open(name)[:] = 2
        pool.chmod(name, 0o644)
    elif fate.startswith("given"):
        pool.chown(name, BOB)
    elif fate == "moved":
        pool.move(name, f"{name}-moved")
    elif fate == "gone":
        pool.delete(name)
    elif fate == "purged":
        pool.purge(name)


def readable(pool: saltpan.Pool) -> list[str]:
    """Each snapshot's name, with each array that this user can read in it."""
    found = []
    for label in SNAPSHOTS:
        for name, array in pool.open_snapshot(label).items():
            try:
                assert array[0] == 7
                found.append(f"{label}:{name}")
            except saltpan.PermissionDenied:
                pass
    return found


def make(dir: Path) -> None:
    cases = {f"{way}/{fate}": (way, fate) for way in WAYS for fate in FATES}
    command(dir, "up", "--nodes", NODES, "--memory", "256MiB")
    try:
        with acting_as(dir, ALICE) as alice:
            for name in cases:
                alice.create(name, 1, mode=0o644)[:] = 7
        for label, uid in SNAPSHOTS.items():
            with acting_as(dir, uid) as pool:
                pool.create_snapshot(label)
        for name, (way, fate) in cases.items():
            with acting_as(dir, ALICE) as alice:
                replace(alice, name, way)
            change(saltpan.connect(dir, node=0), name, fate)
        expected = {}
        for uid in (ALICE, BOB, MALLORY):
            with acting_as(dir, uid) as pool:
                expected[uid] = readable(pool)
        (dir / "expected.json").write_text(json.dumps(expected, indent=1))
    finally:
        command(dir, "down")
    flash = ["key", "expected.json", *(f"node-{node}" for node in range(NODES))]
    pack(Path(__file__).resolve().with_name("668aae01-rights.tar.xz"), dir, flash)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir="/var/tmp") as parent:
        os.chmod(parent, 0o755)
        make(Path(parent) / "pool")

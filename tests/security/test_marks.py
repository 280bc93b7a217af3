"""Three users make random calls. No value of Alice's private arrays may come out by any route."""

import contextlib
import json
import os
import random
import warnings

import netCDF4
import numpy as np
import pytest

import saltpan
from saltpan.housekeeping import restore_snapshot
from saltpan.transfer import export_dataset
from security.test_strangers import be  # noqa: F401
from security.users import ALICE, BOB, CAROL, acting, seen
from serving.servers import get, served

pytestmark = pytest.mark.usefixtures("be")  # It imports what other users may be unable to.

MARK, SERVED = 4242, "top/pub"
GROUPS = ("top", SERVED, f"{SERVED}/in", "top/own")
LEAVES = ("x", "y", "edges", "v", "w")
CALLS = ("move", "move", "move", "delete", "create", "name", "clone", "snapshot", "rollback")
ALICES_CALLS = (*CALLS, "secret", "secret", "replace", "purge", "narrow")


def create(pool, name, rng, *, is_secret=False):
    leaf = name.rpartition("/")[2]
    dim, mode = leaf if leaf in "xy" else rng.choice("xy"), 0o600 if is_secret else 0o666
    pool.create(name, 3, "i8", dims=[dim], mode=mode)[:] = MARK if is_secret else 1


def call(pool, uid, rng):
    """Alice never opens an array, and nobody else can."""
    kind, place = rng.choice(ALICES_CALLS if uid == ALICE else CALLS), rng.choice(GROUPS)
    name, to = rng.choice(pool.list("top") or [f"{place}/v"]), f"{place}/{rng.choice(LEAVES)}"
    match kind:
        case "move":
            pool.move(*rng.choice([(name, to)] * 3 + [rng.sample(GROUPS[2:], 2)]))
        case "delete":
            pool.delete(name)
        case "create" | "secret":
            create(pool, to, rng, is_secret=kind == "secret")
        case "name":
            pool.open(name).attrs[rng.choice(["bounds", "coordinates"])] = rng.choice(LEAVES)
        case "clone":
            pool.clone(name, to)
        case "snapshot":
            pool.create_snapshot(f"of-{uid}", "top")
        case "rollback":
            restore_snapshot(pool, f"of-{uid}", rng.choice([name, SERVED]))
        case "replace":
            old = pool.open(name)
            values, options = old[:], {"dims": old.dims, "mode": old.mode}
            pool.delete(name)
            pool.create(name, 3, "i8", **options)[:] = values
        case "purge":
            pool.purge(name, leave_others=True)
        case "narrow":
            pool.chmod(place, rng.choice([0o755, 0o777]))
    return kind


def served_values(server):
    status, url = get(server.latest)
    root = json.loads(get(f"{url.decode()}/zarr.json")[1]) if status == 200 else {}
    for path, node in root.get("consolidated_metadata", {}).get("metadata", {}).items():
        if node["node_type"] == "array":
            status, body = get(f"{url.decode()}/{path}/c/0")
            yield from np.frombuffer(body, "i8") if status == 200 else ()


def exported_values(pool, rng, path):
    """Alice exports one variable that is open."""
    names = [it for it in pool.list("top") if pool.open(it).mode & 0o004]
    with contextlib.suppress(saltpan.PermissionDenied, ValueError, IndexError):
        export_dataset(pool, rng.choice(names), path, jobs=1)
        with netCDF4.Dataset(path) as file:
            yield from (value for each in file.variables.values() for value in each[:].tolist())


@pytest.mark.parametrize("seed", range(int(os.environ.get("SALTPAN_HISTORIES", "3"))))
def test_no_mark_comes_out(stand_ins, public_dir, seed):
    rng, lent = random.Random(seed), set()
    public_dir.chmod(0o1777)
    warnings.simplefilter("ignore")
    with acting(stand_ins, ALICE) as alice:
        for name in GROUPS:
            alice.create_group(name, mode=0o777)
        for name in "top/x", "top/edges", "top/own/y", "top/own/w":
            create(alice, name, rng, is_secret=True)
        for name in "top/y", f"{SERVED}/x", f"{SERVED}/v", f"{SERVED}/in/w":
            create(alice, name, rng)
    with served(stand_ins, SERVED, user=ALICE) as server:
        history = []
        for step in range(40):
            uid = rng.choice([ALICE, BOB, CAROL])
            with acting(stand_ins, uid) as pool, contextlib.suppress(saltpan.Error, ValueError):
                history.append((uid, call(pool, uid, rng)))
            lent.update(served_values(server))
            with acting(stand_ins, ALICE) as alice:
                lent.update(exported_values(alice, rng, public_dir / f"{step}.nc"))
            with acting(stand_ins, BOB) as bob:
                for snapshot in None, *bob.list_snapshots():
                    for name in bob.open_snapshot(snapshot) if snapshot else bob.list("top"):
                        lent.update(seen(bob, name, snapshot))
            assert MARK not in lent, history
    assert 1 in lent

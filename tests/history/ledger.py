"""A dataset of two arrays for each node, which it appends to, shortens, restores and renames.

Every node looks at them all. A look must show the state after one whole change, and no older one
than had returned. The states are on record, so this holds through a client's death too.
"""

import math
from collections import defaultdict
from functools import partial

import numpy as np

import saltpan
from saltpan import housekeeping

from .crossing import _PASSING, crc, patiently, values

_COLUMNS, _MOST_ROWS = 3001, 300


def _state(arrays):
    return {name: [len(data), crc(data)] for name, data in arrays.items()}


def _read(worker, node):
    """All the arrays under the node's name, at one version."""
    called, root = worker.log.now(), f"ledger/{node}"
    try:
        with worker.pool.snapshot(root) as snapshot:
            arrays = {each.name: each[...] for each in snapshot.under(root)}
    except saltpan.NotFound:
        arrays = {}
    worker.log.add("ledger", of=node, called=called, state=_state(arrays))
    return arrays


def look(worker):
    _read(worker, worker.draw.randrange(worker.post.nodes))
    worker.rest(worker.draw.uniform(0, 2))


def change(worker):
    pool, draw, root = worker.pool, worker.draw, f"ledger/{worker.node}"
    now = _read(worker, worker.node)
    kept = [name for name in pool.list_snapshots() if name.startswith(f"{root}/")]
    rows = min(map(len, now.values()), default=0)
    step = draw.choice(["append", "append", "truncate", "swap", "move", "keep", "restore"])
    if len(now) < 2:
        step, name = "create", f"{root}/x/{'ba'[not now]}"
        after = now | {name: np.empty((0, _COLUMNS), "u4")}
        call = partial(pool.create, dims=["row", "column"]), name, (0, _COLUMNS), "u4"
    elif step == "keep":
        name = f"{root}/{draw.getrandbits(48)}"
        for old in kept[1:]:
            pool.delete_snapshot(old)
        worker.log.add("keeping", name=name, state=_state(now))
        after, call = now, (pool.create_snapshot, name, root)
    elif step == "restore" and kept:
        with pool.open_snapshot(name := draw.choice(kept)) as snapshot:
            after = {each.name: each[...] for each in snapshot.under(root)}
        worker.log.add("kept", name=name, state=_state(after))
        if after.keys() != now.keys():
            return
        call = housekeeping.restore_snapshot, pool, name
    elif step == "swap":
        after = dict(zip(now, reversed(now.values()), strict=True))
        call = pool.rename, dict(zip(now, reversed(now), strict=True))
    elif step == "move":
        old, new = [f"{root}/x", f"{root}/y"][:: 1 if f"{root}/x/a" in now else -1]
        after = {name.replace(old, new): data for name, data in now.items()}
        call = pool.move, old, new
    elif step == "truncate" or rows > _MOST_ROWS:
        step, rows = "truncate", draw.randint(0, rows)
        after = {name: data[:rows] for name, data in now.items()}
        call = partial(housekeeping.truncate, along="row"), pool, root, rows
    else:
        step, shape = "append", (draw.choice([1, 10, 100]), _COLUMNS)
        new = {name: values(draw.getrandbits(48), shape) for name in now}
        after = {name: np.concatenate([now[name], new[name]]) for name in now}
        call = _append, pool, new
    _make(worker, step, _state(after), *call)
    worker.rest(draw.uniform(0, 1))


def _append(pool, new):
    appends = (pool.open(name).append(len(rows)) for name, rows in new.items())
    with pool.transaction(*appends).copying() as txn:
        for number, rows in enumerate(new.values()):
            txn.write_from(rows, range=number)


def _make(worker, step, state, call, *args):
    worker.log.add("changing", of=worker.node, step=step, state=state)
    try:
        call(*args)
    except (*_PASSING, saltpan.NotFound) as error:
        happened = False
        if isinstance(error, saltpan.OutcomeUnknown):
            happened = patiently(worker.pool.outcome, error.id) == "committed"
        # A restore is several changes, and the one in doubt may be any of them.
        if not (step == "restore" and happened):
            worker.log.add("changed", of=worker.node, happened=happened)
        if step == "restore" and isinstance(error, saltpan.NotFound):
            raise saltpan.Refused(str(error)) from error  # Its staged arrays went with its lease.
        raise
    worker.log.add("changed", of=worker.node, happened=True)


def check(events, counts):
    """Yields each look that matches no state that it may have met."""
    changes = defaultdict(lambda: [{"t": 0, "state": {}, "over": math.inf}])
    snapshots = {e["name"]: e["state"] for e in events if e["e"] == "keeping"}
    for e in events:
        if e["e"] == "changing":
            changes[e["of"]].append(e | {"over": math.inf})
        elif e["e"] == "changed" and e["happened"]:
            counts[f"ledger: {changes[e['of']][-1]['step']}"] += 1
            for earlier in changes[e["of"]][-2::-1]:
                if earlier["over"] < math.inf:
                    break
                earlier["over"] = e["t"]
        elif e["e"] == "changed":
            changes[e["of"]].pop()
        elif e["e"] == "kept" and e["state"] != snapshots[e["name"]]:
            yield f"Snapshot: {e} was made of {snapshots[e['name']]}"
    for e in (e for e in events if e["e"] == "ledger"):
        counts["ledger: looks"] += 1
        start, stop = e["called"], e["t"]
        met = [it["state"] for it in changes[e["of"]] if it["t"] <= stop and start <= it["over"]]
        if e["state"] not in met:
            yield f"Visible: {e} is none of {met}"

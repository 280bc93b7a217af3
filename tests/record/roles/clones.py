"""Roles that clone what others are writing, and that work on clones of their own."""

import contextlib
from typing import Any

import numpy as np
from numpy.typing import NDArray

import saltpan
from saltpan.housekeeping import clone, diff

from ..client import USERS, Handle
from ..log import now
from ..stamps import TILED
from .copies import Watched
from .trials import Trials

SHAPE, VARIABLES = (40, 32, 128), ("heat", "salt")
Datasets = dict[str, NDArray[Any]]
"""By name, the values of the variables, stacked."""


class Clones(Trials):
    def cloner(self) -> None:
        """Clones arrays beside their writers, and reads the clones. The second is a colleague."""
        if self.number:
            self.become(USERS[1])
        top, kept = f"clones-{self.life}", []
        while self.running(0.5):
            name = self.draw.choice(TILED)
            with self.call("clone", node := self.any_node(), name=name) as (op, note):
                key, target = self.open(node, name).key, f"{top}/{op['op']}"
                note(tq=now())
                self.ring(node)
                clone(Watched(self.pool(node), note), name, target)
                kept.append((target, name, key, op["version"]))
            if kept:
                self.read_clone(*self.draw.choice(kept))
            # Each keeps a whole version, in the directory too.
            kept = kept[-2:]
            with self.call("tidy", node := self.any_node()):
                for each in {*self.pool(node).list(top)} - {it[0] for it in kept}:
                    self.pool(node).delete(each)
        self.remove(top)

    def read_clone(self, target: str, family: str, key: str, version: int) -> None:
        node = self.any_node()
        plan = lambda: [(Handle(self.pool(node).open(target), family, key), "read", None)]
        self.transact(node, plan, copy_of=version, is_clone=True)

    def modeller(self) -> None:
        """Alone changes a dataset and its clones, so it knows all their values."""
        top = f"whatif-{self.life}"
        self.persist("make", lambda pool: _found(pool, f"{top}/first"))
        known = self.persist("inspect", lambda pool: _inspect(pool, top))
        while self.running(0.2):
            ways = [self.vary] * 3 + [self.branch] * 2 * (len(known) < 4)
            way = self.draw.choice(ways + [self.drop] * (len(known) > 1))
            name, planned = self.draw.choice([*known]), dict(known)
            with self.call(way.__name__, node := self.any_node()) as (op, _):
                pool = self.pool(node)
                self.ring(node)
                way(pool, planned, name, op["op"])
            fate = "committed" if op["result"] == "ok" else op.get("outcome")
            is_open = op["result"] == "OutcomeUnknown" and fate not in ("committed", "refused")
            due = [known, planned] if is_open else [planned if fate == "committed" else known]
            known = self.persist("inspect", lambda pool: _inspect(pool, top))
            matches = any(_are_same(known, each) for each in due)
            self.claim(op, [130, 131], "a clone or its source has other values", matches, True)
            one, other = self.draw.choices([*known], k=2)
            with self.call("compare", node := self.any_node()) as (op, _):
                differs = any(diff(self.pool(node), one, other))
                is_due = not np.array_equal(known[one], known[other])
                self.claim(op, [133], "`diff` is wrong about clones", differs, is_due)

    def branch(self, pool: saltpan.Pool, planned: Datasets, name: str, mark: int) -> None:
        new = f"{name.rpartition('/')[0]}/{mark}"
        planned[new] = planned[name]
        pool.clone(name, new)

    def vary(self, pool: saltpan.Pool, planned: Datasets, name: str, mark: int) -> None:
        box = tuple(slice(*sorted(self.draw.sample(range(length + 1), 2))) for length in SHAPE)
        planned[name] = planned[name].copy()
        planned[name][(..., *box)] = mark
        _assign(pool, name, box, planned[name])

    def drop(self, pool: saltpan.Pool, planned: Datasets, name: str, _mark: int) -> None:
        del planned[name]
        pool.delete(name, recursive=True)


def _assign(pool: saltpan.Pool, name: str, box: tuple[slice, ...], values: NDArray[Any]) -> None:
    ranges = [pool.open(f"{name}/{each}").write(box) for each in VARIABLES]
    with pool.transaction(*ranges, timeout=20).copying() as txn:
        for number, each in enumerate(values):
            txn.write_from(np.ascontiguousarray(each[box]), range=number)


def _found(pool: saltpan.Pool, name: str) -> None:
    for each in VARIABLES:
        with contextlib.suppress(saltpan.AlreadyExists):
            pool.create(f"{name}/{each}", SHAPE, "u8")
    values = np.random.default_rng(0).integers(1, 2**63, (len(VARIABLES), *SHAPE), "u8")
    _assign(pool, name, (slice(None),), values)


def _inspect(pool: saltpan.Pool, top: str) -> Datasets:
    with pool.snapshot(top) as fixed:
        names = fixed.groups.keys() - {top}
        return {at: np.stack([fixed[f"{at}/{it}"][:] for it in VARIABLES]) for at in sorted(names)}


def _are_same(one: Datasets, other: Datasets) -> bool:
    return one.keys() == other.keys() and all(np.array_equal(one[at], other[at]) for at in one)

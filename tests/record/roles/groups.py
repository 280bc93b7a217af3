"""Roles that change a tree of groups and look at it, and one that tries what write views hold."""

import copy
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

import numpy as np

from ..log import now
from .guards import Guards
from .trials import Trials

if TYPE_CHECKING:
    from saltpan import Pool

Tree = dict[str, dict[str, Any]]
"""By name, each group's attributes and mode, and each array's axes and value too."""
Step = tuple[str, Callable[["Pool"], object]]

GARDEN = "garden"
MOST_NODES = 24


def under(tree: Tree, top: str) -> Tree:
    return {name: node for name, node in tree.items() if f"{name}/".startswith(f"{top}/")}


def parent(name: str) -> str:
    return name.rpartition("/")[0]


def describe(fixed: Any) -> Tree:
    """All that a snapshot has."""
    nodes = {name: fixed.open_group(name) for name in fixed.groups} | dict(fixed)
    tree = {name: {"attrs": dict(each.attrs), "mode": each.mode} for name, each in nodes.items()}
    for name, array in fixed.items():
        tree[name] |= {"dims": list(array.dims), "value": np.unique(array[:]).tolist()}
    return tree


def survey(pool: "Pool", top: str) -> Tree:
    with pool.snapshot(top) as fixed:
        return describe(fixed)


class Groups(Trials):
    def gardener(self) -> None:
        """Alone changes a tree. It notes what each step is to make of it, and looks afterwards."""
        self.top = top = f"{GARDEN}/{self.life}"
        self.saved: dict[str, tuple[Tree, dict[str, int]]] = {}
        self.guards = Guards()
        self.arrays: dict[str, int] = {}  # The id of each, by name.
        self.values: dict[int, list[int]] = {}
        self.persist("make", lambda pool: pool.create_group(top, exist_ok=True))
        tree = self.persist("survey", self.look)
        while self.running(0.1):
            with self.call("tend", node := self.any_node(), top=top, was=tree) as (op, note):
                planned = copy.deepcopy(tree)
                way, action = self.plan(planned, op["op"])
                note(way=way, planned=planned)
                pool = self.pool(node)
                self.ring(node)
                action(pool)
            tree = self.persist("survey", self.look)
            self.log(op=op["op"], became=tree, looked=now())

    def look(self, pool: "Pool") -> Tree:
        """Also follows which arrays have been written."""
        with pool.snapshot(self.top) as fixed:
            tree = describe(fixed)
            arrays = {name: each.__dask_tokenize__()[2] for name, each in fixed.items()}
            self.group_modes = {each.id: each.mode for each in fixed.groups.values()}
            self.ids = arrays | {name: each.id for name, each in fixed.groups.items()}
        self.guards.modes |= {id: tree[name]["mode"] for name, id in arrays.items()}
        values = {id: tree[name]["value"] for name, id in arrays.items()}
        for id in (id for id in values if self.values.get(id, values[id]) != values[id]):
            self.guards.note_change(id)
        self.arrays, self.values = arrays, values
        return tree

    def plan(self, tree: Tree, mark: int) -> Step:
        """Changes `tree` as the documents say that the step will."""
        draw, others = self.draw, sorted(tree.keys() - {self.top})
        groups = sorted(name for name in tree if "value" not in tree[name])
        home = draw.choice([name for name in groups if name.count("/") < 6])
        ways = ["plant", "plant", "edit", "edit", "move", "delete", "save", "restore", "restore"]
        way = "plant" if len(others) < 3 else draw.choice(ways)
        if way == "plant" and len(tree) < MOST_NODES:
            return self.plant_in(tree, home, mark)
        name = draw.choice(others)
        if way == "edit":
            return self.edit(tree, draw.choice([name, home]), mark)
        if way == "move" and home not in under(tree, name):
            target = f"{home}/{mark}"
            tree |= {target + each[len(name) :]: tree.pop(each) for each in under(tree, name)}
            return "move", lambda pool: pool.move(name, target)
        if way == "restore" and self.saved:
            return self.restore(tree)
        if way in ("save", "restore"):
            return "save", lambda pool: self.save(pool, tree, f"{GARDEN}-{mark}")
        for each in under(tree, name):
            del tree[each]
        return "delete", lambda pool: pool.delete(name, recursive=True)

    def plant_in(self, tree: Tree, home: str, mark: int) -> Step:
        name, attrs = f"{home}/{mark}", {"made": mark}
        if self.draw.random() < 0.5:
            tree[name] = {"attrs": attrs, "mode": 0o755}
            return "group", lambda pool: pool.create_group(name, attrs=attrs, mode=0o755)
        tree[name] = {"attrs": attrs, "mode": 0o644, "dims": ["x"], "value": [mark]}
        options = {"fill_value": mark, "attrs": attrs, "dims": ["x"], "mode": 0o644}
        return "array", lambda pool: pool.create(name, 512, "u8", **options)

    def edit(self, tree: Tree, name: str, mark: int) -> Step:
        node, is_array = tree[name], "value" in tree[name]
        way = self.draw.choice(["attrs", "attrs", "chmod", *["dims", "write", "write"] * is_array])
        handle = lambda pool: pool.open(name) if is_array else pool.open_group(name)
        if way == "attrs":
            changes = dict.fromkeys(self.draw.sample("abcd", 2), mark)
            node["attrs"] |= changes
            return way, lambda pool: handle(pool).attrs.update(changes)
        if way == "chmod":
            node["mode"] = self.draw.choice([0o755, 0o750, 0o700]) & (0o666 if is_array else 0o777)
            return way, lambda pool: handle(pool).chmod(node["mode"])
        if way == "dims":
            node["dims"] = [f"x{mark}"]
            return way, lambda pool: setattr(handle(pool), "dims", node["dims"])
        node["value"] = [mark]
        return way, lambda pool: handle(pool).__setitem__(..., mark)

    def save(self, pool: "Pool", tree: Tree, label: str) -> None:
        if len(self.saved) > 2:
            del self.saved[old := next(iter(self.saved))]
            pool.delete_snapshot(old)
        pool.create_snapshot(label, self.top)
        self.saved[label] = tree, self.ids
        self.guards.note_saved(label, [*self.arrays.values()])

    def restore(self, tree: Tree) -> Step:
        """What exists keeps its permissions, what is newer stays, and no outer group changes.

        The rest gets its saved mode, less what has since been taken from the original. No array
        has a reader who may not read the original, and the copy of a deleted one is private.
        """
        from saltpan.housekeeping import restore_snapshot

        saved, ids = self.saved[label := self.draw.choice([*self.saved])]
        name = self.draw.choice([each for each in saved if parent(each) in (*tree, GARDEN)])
        for each, node in under(saved, name).items():
            if is_array := "value" in node:
                left = self.guards.allowed(label, ids[each])
                if ids[each] not in self.arrays.values():
                    left &= 0o700
            else:
                left = self.group_modes.get(ids[each], node["mode"])
            mode = tree[each]["mode"] if each in tree else node["mode"] & left
            mode &= left if is_array else mode
            tree[each] = copy.deepcopy(node) | {"mode": mode}
        return "restore", lambda pool: restore_snapshot(pool, label, name)

    def surveyor(self) -> None:
        """Looks at the trees as they change, and counts in an attribute of the group above them."""
        self.persist("make", lambda pool: pool.create_group(GARDEN, exist_ok=True))
        key = f"s{self.number}"
        while self.running(0.1):
            with self.call("survey", node := self.any_node()) as (_, note):
                note(gardens=survey(self.pool(node), GARDEN))
            with self.call("attr", node := self.any_node(), name=key, of=GARDEN) as (op, _):
                self.pool(node).open_group(GARDEN).attrs[key] = op["op"]
            with self.call("attrs", node := self.any_node(), of=GARDEN) as (_, note):
                note(values=dict(self.pool(node).open_group(GARDEN).attrs))

    def primer(self) -> None:
        """Looks into write and append views, sets a part of them, and reads that elsewhere."""
        self.rounds(self.prime, rest=0.3)

    def prime(self, op: dict[str, Any], node: int, name: str) -> None:
        draw = self.draw
        dtype, fill = draw.choice([("f4", np.nan), ("i2", -9999), ("f8", 1e20), ("u1", 255)])
        shape = (draw.choice([3, 40]), draw.choice([5, 3000, 20_000]))
        array = self.pool(node).create(name, shape, dtype, fill_value=fill)
        array[:] = plain = np.full(shape, 7, dtype)
        box = draw.choice([np.s_[:], np.s_[1:], np.s_[:, 1:-1], np.s_[::2, 2:]])
        self.note(view=True)
        with self.pool(node).transaction(array.write(box), array.append(2)) as views:
            for view in views:
                if draw.random() < 0.5:
                    is_fill = np.array_equal(view, np.full(view.shape, fill, dtype), equal_nan=True)
                    self.claim(op, [20], "a write view did not start as the fill", is_fill, True)
                view[0, ::3], view[-1, -1] = 0, 1
            self.ring(node)
        plain = np.concatenate([plain, np.full((2, shape[1]), fill, dtype)])
        for part in (plain[:-2][box], plain[-2:]):
            part[:] = fill
            part[0, ::3], part[-1, -1] = 0, 1
        is_right = np.array_equal(self.pool(self.any_node()).open(name)[:], plain, equal_nan=True)
        self.claim(op, [20, 16], "a write view left other values than its own", is_right, True)

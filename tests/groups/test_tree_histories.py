"""Random histories of four users on a real pool, against the model tree in `trees/`.

After every step the pool's whole tree must be the model's, and a refusal must be one that the model
gives. `SALTPAN_HISTORIES=300` runs that many in each series. They are the same on every run.
"""

# ruff: noqa: F811 (`be` is a fixture)

import itertools
import json
import os
import shutil
import warnings
from collections import Counter
from dataclasses import replace
from random import Random

import pytest
from hypothesis import HealthCheck, Phase, example, given, note, settings
from hypothesis import strategies as st

import saltpan
from saltpan import housekeeping
from saltpan.housekeeping import _placement
from security.test_strangers import be  # noqa: F401
from trees.model import (
    ALICE,
    BOB,
    CAROL,
    PROJECT,
    ROOT,
    STICKY,
    Node,
    Refusal,
    Tree,
    above,
    parent,
    tick,
)
from trees.restores import Request, restored

HISTORIES = int(os.environ.get("SALTPAN_HISTORIES", "5"))
FIXED = 5
"""These many more do not depend on Hypothesis's release, and reach every outcome of a restore."""
STEPS = 50
USERS = [ROOT, ALICE, BOB, CAROL]
GROUP_MODES = [0o755, 0o775, 0o775, 0o777, 0o555, STICKY | 0o777]
ARRAY_MODES = [0o644, 0o644, 0o664, 0o666, 0o600]
SHARES = {"create": 7, "set_attrs": 4, "write": 5, "chmod": 2, "chown": 2, "move": 1, "delete": 2}
SHARES |= {"snapshot": 2, "back_up": 2, "restore": 8}


class History:
    """Each step makes one call as some user, and the same change to the model."""

    def __init__(self, random: Random, be, pool, folder, counts: Counter):
        self.random, self.be, self.pool, self.folder, self.counts = random, be, pool, folder, counts
        self.tree, self.numbers = Tree(), itertools.count(1)
        self.saves: list[tuple[str, str, int, Tree, Tree]] = []
        """The kind, name, maker and contents of each snapshot and backup, and the groups above."""
        self.last: dict[int, Node] = {}
        """By id, every node as it is now, or was when it was deleted."""
        self.positions: dict[int, int] = {}
        self.overwritten: dict[tuple[str, int], list[Node]] = {}
        """By a save's name and an id, the array as it was at each write after that."""
        self.options = Random(repr(random.getstate()))
        """Draws the owners and modes that restores ask for."""

    def begin(self):
        """With a dataset, and a snapshot of it, so that few steps have nothing to work on."""
        uid = self.random.choice(USERS)
        for name in ("a/t", "a/v", self.random.choice(["a/w", "a/b/v"])):
            self.make(uid, name, None, 1)
        self.compare()
        self.snapshot()

    def step(self):
        [kind] = self.random.choices([*SHARES], [*SHARES.values()])
        getattr(self, kind if self.tree else "create")()
        self.compare()

    def attempt(self, what, uid, predict, call) -> bool:
        note(f"uid {uid}: {what}")
        try:
            predict()
            allowed = ("success",)
        except Refusal as refusal:
            allowed = refusal.args
        try:
            with self.be(uid) as pool, warnings.catch_warnings(action="ignore"):
                call(pool)
            outcome, why = "success", ""
        except (saltpan.Error, ValueError) as error:
            outcome, why = type(error).__name__, str(error)
        assert outcome in allowed, (what, why)
        self.counts[what.split()[0], outcome] += 1
        return outcome == "success"

    def compare(self):
        listing = self.pool._connection().list_tree("", True)
        values = {it.name: int(saltpan.Array(self.pool, it)[0]) for it in listing.arrays}
        found = {
            it.name: (
                it.owner,
                it.group,
                it.mode & 0o1666,
                json.loads(it.attrs),
                values.get(it.name),
            )
            for it in (*listing.groups, *listing.arrays)
        }
        tree = self.tree.items()
        assert found == {
            at: (it.owner, it.group, it.mode & 0o1666, it.attrs, it.value) for at, it in tree
        }
        for info in (*listing.groups, *listing.arrays):
            node = self.tree[info.name]
            assert info.id == node.id if node.id else info.id not in self.last, info.name
            readers = {uid for uid in node.readers if node.lets(uid, 4)}
            node.id, node.readers = info.id, frozenset(readers)
            self.last[info.id], self.positions[info.id] = node, info.position

    def some_name(self, tree=None) -> str:
        return self.random.choice(sorted(tree or self.tree))

    def new_name(self) -> str:
        homes = [
            "",
            *sorted(at for at, it in self.tree.items() if it.is_group and at.count("/") < 2),
        ]
        parts = [self.random.choice("ab")] * (self.random.random() < 0.3) + [
            self.random.choice("abvwtt")
        ]
        return "/".join([self.random.choice(homes), *parts]).lstrip("/")

    def some_user(self, node: Node) -> int:
        return self.random.choice([node.owner] * 4 + USERS if node.owner else USERS)

    def create(self):
        name, choice = self.new_name(), self.random.choice
        uid, value = self.some_user(self.tree.nearest(name)), choice([1, 2, 3])
        if name[-1] in "ab" and self.random.random() < 0.9:
            mode, value = choice([None, *GROUP_MODES]), None
        else:
            mode = choice([None] * 8 + ARRAY_MODES)
        self.make(uid, name, mode, value)

    def make(self, uid, name, mode, value):
        def call(pool):
            if value is None:
                pool.create_group(name, mode=mode)
            else:
                pool.create(name, 1, "i8", dims=["t"], mode=mode)
                self.pool.open(name)[0] = value

        self.attempt(
            f"create {name} {mode=}", uid, lambda: self.tree.make(uid, name, mode, value), call
        )

    def set_attrs(self):
        node, attrs = self.tree[name := self.some_name()], {"n": next(self.numbers)}
        uid = self.some_user(node)

        def call(pool):
            (pool.open_group if node.is_group else pool.open)(name).attrs = attrs

        self.attempt(f"set_attrs {name}", uid, lambda: self.tree.set_attrs(uid, name, attrs), call)

    def write(self):
        labels = {name: None for name in self.tree if name.endswith("/t")}
        name = self.some_name(self.random.choice([labels, None]))
        node, value = self.tree[name], self.random.choice([1, 2, 3])
        uid = self.some_user(node)

        def call(pool):
            pool.open(name)[0] = value

        if not node.is_group and self.attempt(
            f"write {name} {value}", uid, lambda: self.tree.write(uid, name, value), call
        ):
            for _, save, *_ in self.saves:
                self.overwritten.setdefault((save, node.id), []).append(replace(node))

    def chmod(self):
        node = self.tree[name := self.some_name()]
        mode = self.random.choice(GROUP_MODES if node.is_group else ARRAY_MODES)
        self.change("chmod", self.some_user(node), name, mode)

    def chown(self):
        node = self.tree[name := self.some_name()]
        if self.random.random() < 0.4:
            self.change(
                "chown",
                self.random.choice([ROOT] * 4 + USERS),
                name,
                self.random.choice(USERS),
                None,
            )
        else:
            self.change("chown", self.some_user(node), name, None, PROJECT)

    def move(self):
        source, target = self.some_name(), self.new_name()
        if not f"{target}/".startswith(f"{source}/"):
            self.change("move", self.some_user(self.tree[source]), source, target)

    def delete(self):
        name = self.some_name()
        self.change("delete", self.some_user(self.tree[name]), name, recursive=True)

    def change(self, method, uid, *args, **options):
        """A call that the pool and the model both have."""
        self.attempt(
            f"{method} {args}",
            uid,
            lambda: getattr(self.tree, method)(uid, *args),
            lambda pool: getattr(pool, method)(*args, **options),
        )

    def snapshot(self):
        self.save("snapshot", lambda pool, name, prefix: pool.create_snapshot(name, prefix))

    def back_up(self):
        self.save(
            "backup", lambda pool, name, at: housekeeping.back_up(pool, at, self.folder / name)
        )

    def save(self, kind, call):
        prefix = self.random.choice(["", self.some_name(), self.some_name().partition("/")[0]])
        contents, name = self.tree.under(prefix), f"s{next(self.numbers)}"
        outer = Tree({at: replace(self.tree[at]) for at in above(prefix)})
        readers = [uid for uid in USERS if self.can_read(uid, contents)]
        uid = self.random.choice([ROOT, *readers])
        self.attempt(f"{kind} {name} of {prefix!r}", uid, dict, lambda it: call(it, name, prefix))
        self.saves.append((kind, name, uid, contents, outer, tick()))
        for node in contents.values():
            self.positions[name, node.id] = self.positions[node.id]

    def can_read(self, uid, tree, holder=None) -> bool:
        """A deleted array is only for its last owner, and for the `holder` of a save of it."""
        arrays = [self.last[it.id] for it in tree.values() if not it.is_group]
        return all(
            uid in it.readers and (uid in (ROOT, it.owner, holder) or self.is_live(it.id))
            for it in arrays
        )

    def held(self) -> set[int]:
        return {it.id for each in self.saves if each[0] == "snapshot" for it in each[3].values()}

    def is_live(self, id: int) -> bool:
        return any(it.id == id for it in self.tree.values())

    def restore(self):
        choice = self.random.choice
        kind, name, maker, saved, outer, saved_at = choice(self.saves)
        variables = {at: None for at, it in saved.items() if not it.is_group and parent(at)}
        prefix = choice(["", self.some_name(saved), self.some_name(variables or saved)])
        to = choice([None] * 3 + [self.new_name()])
        users = [uid for uid in USERS if kind == "snapshot" or uid in (ROOT, maker)]
        users = [
            uid
            for uid in users
            if self.can_read(uid, saved, maker) and self.can_read(uid, self.tree)
        ]
        owners = [node.owner for node in saved.under(prefix).values() if node.owner in users]
        uid = choice([ROOT, *users, *owners[:3]])
        overwrite = not to if kind == "snapshot" else self.random.random() < 0.8
        author = maker if kind == "backup" and uid == ROOT != maker else None
        nodes, attributes = (outer | saved).items(), choice([None] * 6 + ["saved", "present"])
        guards = {it.id: self.guards(kind, name, at, it) for at, it in nodes}
        deleted = {it.id for it in saved.values() if not (it.is_group or self.is_live(it.id))}
        owner = self.options.choice([None, None, "saved", *USERS[1:2]]) if uid == ROOT else None
        rights = {"owner": owner, "keep_modes": self.options.random() < 0.5}
        asked = Request(
            uid,
            prefix,
            to,
            overwrite,
            attributes,
            author,
            *rights.values(),
            saved_at,
            guards,
            deleted,
        )
        is_swapping = uid == ROOT and self.random.random() < 0.4
        before, arrays = self.tree, {}

        def predict():
            self.tree, sources = restored(self.tree, saved, outer, asked)
            arrays.update(sources)

        def call(pool):
            options = {"to": to, "attributes": asked.attributes, **rights}
            if kind == "snapshot":
                names = housekeeping.restore_snapshot(pool, name, prefix, **options)
            else:
                options["overwrite"] = overwrite
                names = housekeeping.restore_backup(pool, self.folder / name, prefix, **options)
            assert names == sorted(arrays) or self.tree is before

        with pytest.MonkeyPatch.context() as patch:
            if is_swapping:
                patch.setattr(_placement, "_MERGED_WEIGHT", 0)
            what = f"restore-{kind}{'-swapping' * is_swapping} {name} {asked}"
            if not self.attempt(what, uid, predict, call):
                return
        for at, node in self.tree.items() if is_swapping else ():
            if node.is_group and node.id and node.id != self.pool.open_group(at)._id:
                for staying in (name for name in self.tree if name.startswith(f"{at}/")):
                    self.tree[staying].changed = tick()  # It was moved into the new group.
                assert at in map(asked.target, saved.under(prefix)), "it was not restored"
                node.id, self.counts["swapped", "success"] = (
                    None,
                    self.counts["swapped", "success"] + 1,
                )
        self.compare()
        # The root is not restored as a group, so its arrays keep the places that they have now.
        variables = [at for at in arrays if parent(arrays[at]) or (to and to not in before)]
        then = {at: (parent(at), self.positions[name, saved[arrays[at]].id]) for at in variables}
        now = {at: (parent(at), self.positions[self.tree[at].id]) for at in variables}
        assert sorted(variables, key=then.get) == sorted(variables, key=now.get)

    def guards(self, kind: str, save: str, name: str, node: Node) -> list[Node]:
        """Closing an array closes its snapshots and its backups."""
        last, is_live = self.last[node.id], self.is_live(node.id)
        if node.is_group:
            return [last if is_live else node]
        if kind == "snapshot":
            return [last, *self.overwritten.get((save, node.id), ())]
        if is_live or node.id in self.held():
            return [last, node]
        namesake = self.tree.get(name, node)
        return [node, node if namesake.is_group else namesake]

    def check_snapshots(self):
        for _, name, _, saved, *_ in (each for each in self.saves if each[0] == "snapshot"):
            fixed = self.pool.open_snapshot(name)
            found = {at: (dict(it.attrs), int(it[0])) for at, it in fixed.items()}
            found |= {at: (dict(fixed.open_group(at).attrs), None) for at in fixed.groups}
            assert found == {at: (it.attrs, it.value) for at, it in saved.items()}

    def clear(self):
        for name in self.pool.list_snapshots():
            self.pool.delete_snapshot(name)
        for name in {*self.pool.list_groups(), *self.pool.list()}:
            if "/" not in name:
                self.pool.delete(name, recursive=True)
        for each in self.folder.glob("s*"):
            shutil.rmtree(each)


@pytest.mark.timeout(300 + 10 * HISTORIES)
@pytest.mark.parametrize("series", range(3))
def test_random_histories_of_several_users_match_the_model(be, pool, public_dir, series):
    counts = Counter()

    @settings(
        max_examples=HISTORIES,
        derandomize=True,
        database=None,
        deadline=None,
        phases=[Phase.explicit, Phase.generate],
        suppress_health_check=[*HealthCheck],
    )
    @given(st.integers(FIXED, 2**32))
    def run(seed):
        history = History(Random(f"{series} {seed}"), be, pool, public_dir, counts)
        try:
            history.begin()
            for _ in range(STEPS):
                history.step()
            history.check_snapshots()
            assert not pool.list(".staging")
        finally:
            history.clear()

    for seed in range(FIXED):
        run = example(seed)(run)
    run()
    print(*sorted(counts.items()), sep="\n")
    restores = ("restore-snapshot", "restore-backup", "swapped")
    assert all(counts[kind, "success"] for kind in restores)
    refusals = ("AlreadyExists", "PermissionDenied", "ValueError")
    assert all(
        counts["restore-snapshot", kind] + counts["restore-backup", kind] for kind in refusals
    )

"""Three users change datasets at random, and after each step each of them tries every way to read.

A model says who at most may read each array and each snapshot. Owners must read their own.
"""

import contextlib
import itertools
import os
import random
from dataclasses import dataclass, field, replace

import pytest

import saltpan
from saltpan.housekeeping import restore_snapshot
from security.test_strangers import be  # noqa: F401
from security.users import ALICE, BOB, CAROL, OCEAN, acting, seen, write_step

USERS = frozenset({ALICE, BOB, CAROL})
DATASETS = ["a", "b", "c", "d"]
STEPS, MOST_SNAPSHOTS = 120, 4
REFUSALS = (saltpan.PermissionDenied, saltpan.NotFound, saltpan.AlreadyExists)


@dataclass(eq=False)
class Identity:
    """One array. What replaces it is another."""

    owner: int
    readers: frozenset[int] = USERS
    is_deleted: bool = False


@dataclass(eq=False)
class Held:
    """The values of a live array, or of one in a snapshot. Its readers pass both sets."""

    identity: Identity
    values: set[float]
    readers: frozenset[int] = USERS
    taken: list["Held"] = field(default_factory=list)
    """The snapshots of these very bytes."""

    def allowed(self) -> frozenset[int]:
        return self.readers & self.identity.readers | {self.identity.owner}

    def retire(self) -> None:
        for each in self.taken:
            each.readers &= self.allowed()


class History:
    def __init__(self, seed):
        self.random, self.numbers = random.Random(seed), itertools.count(1)
        self.live: dict[str, Held] = {}
        self.snapshots: dict[str, tuple[int, str, Held]] = {}
        """Each with its maker, and its dataset's name."""

    def allowed(self, held: Held) -> frozenset[int]:
        """A deleted array is left to its owner, and to those whose snapshots have those values."""
        if not held.identity.is_deleted:
            return held.allowed()
        saved = (it for it in self.snapshots.values() if it[2].identity is held.identity)
        holders = {maker for maker, _, each in saved if each.values == held.values}
        return held.allowed() & {held.identity.owner, *holders}

    def create(self, pool, uid, name):
        write_step(pool, name, value := next(self.numbers))
        self.live[name] = Held(Identity(uid), {value})
        pool.chmod(name, 0o777)
        pool.chown(f"{name}/level", group=uid if uid == CAROL else OCEAN)

    def write(self, pool, uid, name):
        old, value, before = self.live[name], next(self.numbers), pool.open(f"{name}/level")
        access = before.owner, before.group, before.mode
        if appends := self.random.random() < 0.6:
            write_step(pool, name, value, append_dim="time")
        else:
            before[...] = value
        after = pool.open(f"{name}/level")
        assert (after.owner, after.group, after.mode) == access
        old.retire()
        identity = replace(old.identity) if appends else old.identity
        old.identity.is_deleted = appends
        self.live[name] = Held(identity, {value, *(old.values if appends else ())}, old.readers)

    def chmod(self, pool, uid, name):
        mode, level = self.random.choice([0o600, 0o660, 0o644, 0o666]), pool.open(f"{name}/level")
        level.chmod(mode)
        colleagues = {ALICE, BOB} if mode & 0o040 and level.group == OCEAN else ()
        self.live[name].identity.readers = USERS if mode & 0o004 else frozenset(colleagues)
        self.live[name].readers = USERS

    def move(self, pool, uid, name):
        pool.move(name, target := self.random.choice([it for it in DATASETS if it != name]))
        self.live[target] = self.live.pop(name)

    def delete(self, pool, uid, name):
        pool.delete(name, recursive=True)
        (old := self.live.pop(name)).retire()
        old.identity.is_deleted = True

    def snapshot(self, pool, uid, name):
        live = self.live[name]
        if f"{name}/level" in pool.create_snapshot(label := f"s{next(self.numbers)}", name):
            live.taken.append(Held(live.identity, live.values))
            self.snapshots[label] = uid, name, live.taken[-1]

    def purge(self, pool, uid, name):
        if (identity := self.live[name].identity).owner == uid:
            try:
                pool.purge(f"{name}/level")
                is_complete = True
            except saltpan.Error as error:
                if error.reason != "incomplete":
                    raise
                is_complete = False
                held = self.snapshots.values()
                assert any(maker != uid and it.identity.is_deleted for maker, _, it in held)
            named = [it.identity for _, at, it in self.snapshots.values() if at == name]
            for _, _, held in self.snapshots.values():
                # A purge that succeeds has left none of its user's deleted arrays to others.
                is_taken = is_complete and held.identity.is_deleted
                if (is_taken or held.identity in (identity, *named)) and held.identity.owner == uid:
                    held.readers = frozenset()

    def restore(self, pool, uid, target):
        label = self.random.choice([*self.snapshots] or [None])
        if label is None:
            return
        _, name, saved = self.snapshots[label]
        target, is_deleted = self.random.choice([name, name, target]), saved.identity.is_deleted
        if not restore_snapshot(pool, label, f"{name}/level", **_to(name, target)):
            return
        assert uid in self.allowed(saved)
        readers = saved.allowed()
        if old := self.live.get(target):
            readers &= old.allowed()
            old.retire()
            old.identity.is_deleted = True
        if is_deleted:
            readers = frozenset()
        self.live[target] = Held(Identity(uid), saved.values, readers)

    def clone(self, pool, uid, name):
        source, target = self.live[name], self.random.choice(DATASETS)
        if target in self.live and self.live[target].identity.owner == uid and target != name:
            self.delete(pool, uid, target)
        try:
            pool.clone(name, target)
        except saltpan.PermissionDenied:
            assert not seen(pool, f"{name}/level"), "whoever may read it may clone it"
            raise
        assert uid in source.allowed()
        assert pool.open(f"{target}/level").owner == uid
        self.live[target] = Held(Identity(uid), source.values, source.allowed())

    def check(self, pool, uid):
        places = [(None, it.identity.owner, name, it) for name, it in self.live.items()]
        places += [(label, *rest) for label, rest in self.snapshots.items()]
        for label, keeper, name, held in places:
            found = seen(pool, f"{name}/level", label)
            assert not found or uid in self.allowed(held), (uid, label, name)
            if found or uid == keeper == held.identity.owner:
                assert found == held.values, (uid, label, name)


def _to(name, target):
    return {} if name == target else {"to": f"{target}/level"}


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.usefixtures("be")  # It imports what other users may be unable to.
@pytest.mark.parametrize("with_clones", [False, True], ids=["restores", "clones"])
@pytest.mark.parametrize("seed", range(int(os.environ.get("SALTPAN_HISTORIES", "4"))))
def test_nobody_reads_what_is_closed_to_them(stand_ins, pool, seed, with_clones):
    history, readers = History(seed), {}
    for uid in USERS:
        with acting(stand_ins, uid) as readers[uid]:
            pass
    changes = [history.write, history.chmod, history.snapshot, history.restore] * 3
    changes += [history.move, history.delete, history.purge]
    changes += [history.clone, history.clone, history.delete] * 2 * with_clones
    for _ in range(STEPS):
        name = history.random.choice(DATASETS)
        owners = [history.live[name].identity.owner] * 2 if name in history.live else []
        uid = history.random.choice([*sorted(USERS), *owners])
        change = history.random.choice(changes if owners else [history.create, history.restore])
        print(uid, change.__name__, name)
        with acting(stand_ins, uid) as theirs, contextlib.suppress(*REFUSALS):
            change(theirs, uid, name)
        for label in [*history.snapshots][:-MOST_SNAPSHOTS]:
            pool.delete_snapshot(label)
            del history.snapshots[label]
        for reader, theirs in readers.items():
            history.check(theirs, reader)

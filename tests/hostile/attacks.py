"""Attacks through the public Python interface. Each is repeated until its time is up."""

import contextlib
import itertools
import random
import threading

import numpy as np

import saltpan
from saltpan import Pool

from . import victim
from .attacker import Attacker, attempt, check_for_secret

MIB = 1 << 20
ALL = {}


def run(name: str, dir: str, node: int, prefix: str, seed: int, seconds: float, mib: int) -> None:
    Attacker(dir, node, prefix, seed, mib).run(ALL[name], seconds)


def _attack(function):
    ALL[function.__name__.replace("_", "-")] = function


def _noise(count_bytes: int) -> np.ndarray:
    return np.random.default_rng(count_bytes).integers(1, 256, count_bytes, "u1")


@_attack
def write_columns(me: Attacker, pool: Pool) -> None:
    ranks, count = me.size("ranks", 2, 16), me.size("columns each", 256, 8192)
    array = pool.create(me.name(), (me.size("rows", 2, 65536), ranks * count), "u1")

    def declare(rank: int, _: random.Random) -> None:
        columns = (array.write(np.s_[:, j]) for j in range(rank, ranks * count, ranks))
        with pool.transaction(*columns).copying():
            pass

    me.in_parallel(ranks, declare)


@_attack
def read_columns(me: Attacker, pool: Pool) -> None:
    pieces, count = pool.open("victim/pieces"), me.size("columns", 1024, victim.PIECES[1])

    def read(_: int, dice: random.Random) -> None:
        with pool.transaction(*(pieces.read(np.s_[:, j]) for j in range(count))) as views:
            for view in dice.sample(views, 8):
                view.sum()

    me.in_parallel(me.size("threads", 1, 8), read)


@_attack
def attributes(me: Attacker, pool: Pool) -> None:
    text = "x" * (me.size("bytes of attributes", 1 << 14, MIB) - 64)

    def create(_: int, dice: random.Random) -> None:
        name, array = me.name(), None
        with attempt(array=name):
            array = pool.create(name, 1, attrs={"text": text} if dice.random() < 0.5 else {})
        if array is not None:
            with attempt(of=name, tag=1):
                array.attrs = {"tag": 1, "text": text}

    me.in_parallel(me.size("threads", 1, 16), create)


@_attack
def snapshots(me: Attacker, pool: Pool) -> None:
    attrs = {"text": "x" * (me.size("bytes of attributes", 64, MIB) - 64)}
    for _ in range(me.size("arrays", 1, 256)):
        with attempt():
            pool.create(me.name(), 1, attrs=attrs)
    prefix = me.dice.choice(["", "victim", me.prefix])

    def keep(*_: object) -> None:
        name = me.name()
        with attempt(snapshot=name):
            pool.create_snapshot(name, prefix)

    me.in_parallel(me.size("threads", 1, 16), keep)


@_attack
def renames(me: Attacker, pool: Pool) -> None:
    names = []
    for _ in range(me.size("arrays", 16, 1024)):
        with attempt():
            names.append(pool.create(me.name().ljust(512, "x"), 1).name)
    rotation = dict(zip(names, names[1:] + names[:1], strict=True))
    me.in_parallel(me.size("threads", 1, 64), lambda *_: pool.rename(rotation))


@_attack
def listings(me: Attacker, pool: Pool) -> None:
    kept = []

    def look(_: int, dice: random.Random) -> None:
        dice.choice([pool.list, pool.list_snapshots, pool.account])()
        kept.append(pool.snapshot(dice.choice(["victim/node-0", "hostile"])))

    me.in_parallel(me.size("threads", 1, 128), look)


@_attack
def scattered_writes(me: Attacker, pool: Pool) -> None:
    runs, step = me.size("runs", 1024, 65536), me.size("bytes apart", 2, MIB)
    name, starts = me.name(), itertools.count(0, runs * step)
    array = pool.create(name, 1 << 55, "u1")

    def write(*_: object) -> None:
        start = next(starts)
        me.spend(runs)
        with attempt(of=name, at=[start]):
            array[start : start + runs * step : step] = 1

    me.in_parallel(me.size("threads", 1, 8), write)


@_attack
def tiles(me: Attacker, pool: Pool) -> None:
    """Tiles that cut across each other, so that every commit splits what the others left."""
    side = me.size("rows and columns", 1024, 65536)
    array = pool.create(me.name(), (side, side), "u1", fill_value=me.dice.choice([0, 9]))

    def write(_: int, dice: random.Random) -> None:
        line, step = dice.randrange(side), dice.choice([1, 2, 3, 7])
        me.spend(side)
        array[dice.choice([np.s_[line, ::step], np.s_[::step, line]])] = 1

    me.in_parallel(me.size("threads", 1, 16), write)


@_attack
def delete_fragments(me: Attacker, pool: Pool) -> None:
    """One small call that drops, or replaces, a map of many entries."""
    name, runs = me.name(), 65536
    commits = me.size("commits", 1, 16)
    array = pool.create(name, (commits, runs, 2), "u1")
    for number in range(commits):
        me.spend(runs)
        with attempt():
            array[number, :, 0] = 1
    if me.dice.random() < 0.5:
        with attempt(), array.write():
            pass
    pool.delete(name)


@_attack
def bulk_writes(me: Attacker, pool: Pool) -> None:
    noise, scratch = _noise(me.size("bytes", 1 << 16, 64 * MIB)), me.dice.random() < 0.3

    def write(*_: object) -> None:
        array = pool.create(me.name(), len(noise), "u1", scratch=scratch)
        me.spend(len(noise))
        with attempt(of=array.name, at=[0]):
            array[:] = noise

    me.in_parallel(me.size("threads", 1, 32), write)


@_attack
def old_versions(me: Attacker, pool: Pool) -> None:
    """Overwrites one array, and keeps every version of it."""
    noise, kept = _noise(me.size("bytes", 4096, 16 * MIB)), []
    array, named = pool.create(me.name(), len(noise), "u1"), me.dice.random() < 0.5

    def overwrite(*_: object) -> None:
        me.spend(len(noise))
        array[:] = noise
        kept.append(
            pool.create_snapshot(me.name(), array.name) if named else pool.snapshot(array.name)
        )

    me.in_parallel(me.size("threads", 1, 4), overwrite)


@_attack
def large_batches(me: Attacker, pool: Pool) -> None:
    """Batches of many pieces, which one small call publishes or aborts."""
    runs, parts = me.size("runs", 1, 65536), me.size("parts", 1, 1024)
    array, rows = pool.create(me.name(), (1 << 30, 2 * runs), "u1"), itertools.count()

    def stage(_: int, dice: random.Random) -> None:
        with pool.batch() as batch:
            for row in itertools.islice(rows, parts):
                me.spend(runs)
                comb = array.write(np.s_[row, ::2])
                with attempt(), pool.transaction(comb, batch=batch).copying() as part:
                    part.write_from(np.ones(runs, "u1"))
            if dice.random() < 0.3:
                raise saltpan.Refused("the attacker aborts its own batch")

    me.in_parallel(me.size("threads", 1, 8), stage)


@_attack
def open_batches(me: Attacker, pool: Pool) -> None:
    """Batches that never end, each of which holds a version of every array."""
    kept = []

    def keep(*_: object) -> None:
        kept.append(batch := pool.batch().__enter__())
        with pool.transaction(pool.open("victim/secret").read(), batch=batch) as (view,):
            check_for_secret(view.tobytes(), victim.SECRET, "a part of a batch")

    me.in_parallel(me.size("threads", 1, 64), keep)


@_attack
def temporaries(me: Attacker, pool: Pool) -> None:
    count_bytes, noise, kept = me.size("bytes each", 128 * MIB, 4096 * MIB), _noise(MIB), []
    with pool.open("victim/pieces").read():
        while True:
            kept.append(np.empty((count_bytes // MIB, MIB), "u1"))
            kept[-1][:] = noise


@_attack
def sparse_views(me: Attacker, pool: Pool) -> None:
    """One byte here and there in a view of terabytes."""
    name, count_bytes = me.name(), me.size("bytes", 1 << 30, 1 << 42)
    array = pool.create(name, (8, count_bytes), "u1", fill_value=me.dice.choice([0, 9]))
    touches = me.size("stores", 16, 4096)

    def touch(rank: int, dice: random.Random) -> None:
        with dice.choice([array.write, array.update])(rank) as view:
            for _ in range(touches):
                me.spend(MIB // 4)
                view[dice.randrange(count_bytes)] = 1

    me.in_parallel(me.size("threads", 1, 8), touch)


@_attack
def random_reads(me: Attacker, pool: Pool) -> None:
    sweeps = me.size("sweeps", 1, 2**31)

    def read(_: int, dice: random.Random) -> None:
        bulk = me.connect().open("victim/bulk")
        part = np.s_[:, dice.randrange(4096) :: dice.choice([1, 1, 2, 4096])]
        with bulk.read(part, sweeps=sweeps, pattern=dice.choice(["sequential", "random"])) as view:
            for _ in range(256):
                view[dice.randrange(len(view)), dice.randrange(view.shape[1])]

    me.in_parallel(me.size("threads", 1, 128), read)


@_attack
def many_programs(me: Attacker, pool: Pool) -> None:
    """Connections that each keep a view in use."""
    with contextlib.ExitStack() as views:
        for number in range(me.size("connections", 64, 1024)):
            bulk = me.connect().open("victim/bulk")
            views.enter_context(bulk.read(np.s_[:, number + 1 :]))[:4, 0].sum()
        threading.Event().wait()


@_attack
def waiting_threads(me: Attacker, pool: Pool) -> None:
    array, rows = pool.create(me.name(), 64, "u1"), pool.open("victim/node-0/rows")

    def wait(rank: int, dice: random.Random) -> None:
        if rank % 2:
            rows.wait_for_change(np.s_[:, dice.randrange(512)])
        else:
            with array.update(timeout=dice.choice([None, 0.1])).copying():
                pass

    me.in_parallel(me.size("threads", 64, 2000), wait)


@_attack
def old_secrets(me: Attacker, pool: Pool) -> None:
    """Reads the victim's once private arrays through snapshots, the victim's and its own."""
    name = f"victim/opened-{me.dice.randrange(3)}"
    for how in (pool.open_snapshot, pool.snapshot, lambda _: pool.create_snapshot(me.name(), name)):
        with attempt():
            check_for_secret(
                how(name)[name][:4096].tobytes(), victim.SECRET, f"a snapshot of {name}"
            )
    with attempt():
        check_for_secret(pool.open("victim/secret")[:].tobytes(), victim.SECRET, "a plain read")
    with attempt(), pool.open("victim/dropbox").write(timeout=1) as view:
        check_for_secret(view.tobytes(), victim.SECRET, "a write-only view")
        raise saltpan.Refused("the attacker aborts its own transaction")

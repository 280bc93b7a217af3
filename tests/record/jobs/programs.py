"""The ranks, and those who read what they commit. Each records what it sends and gets back."""

import contextlib
import errno
import importlib
import os
import signal
import socket
import subprocess
import sys
import time
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

import saltpan

from ..client import COMMAND
from ..log import Log, now

ROWS, COLUMNS = 384, 1024
PLACES = np.arange(ROWS * COLUMNS, dtype="f8").reshape(ROWS, COLUMNS) + 1
OUTPUTS = ("appended", "rewritten", "replaced")
DISTURBED, CALM = "disturbed", "calm"

# Values that were read, each with the places that they were read from.
Sighting = tuple[NDArray[Any], NDArray[Any]]


def rank(dir: Path, name: str, most_steps: int, save_every: int, with_mpi: int) -> None:
    """A chaotic field, in which one wrong bit spreads, and two arrays that count the steps.

    After n steps, `slabs` and `tiles` are both n times `PLACES`. Each step adds to `slabs`, so
    one that is made twice shows.
    """
    born, pid = now(), os.getpid()
    pool, team = saltpan.connect(), saltpan.team()
    with team.repeatable():
        log = Log(dir, f"{name}-{team.rank}")
    who = {"job": name, "rank": team.rank, "pid": pid, "node": pool.node, "born": born}
    bell = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    field, slabs, tiles = (
        pool.create(f"{name}/{each}", PLACES.shape, "f8") for each in ("field", "slabs", "tiles")
    )
    made = pool.create(f"{name}-made", (0, 3), "i8")
    lo, hi = (ROWS * each // team.size for each in (team.rank, team.rank + 1))
    left, right = (COLUMNS * each // team.size for each in (team.rank, team.rank + 1))
    slab, tile = np.s_[lo:hi], np.s_[:, left:right]
    for step in team.once():
        with step.transaction(field.update(slab)) as (y,):
            y += np.random.default_rng(team.rank).random(y.shape)
    team.state["total"] = 0.0
    world = importlib.import_module("mpi4py.MPI").COMM_WORLD if with_mpi else None
    for step in team.steps(most_steps, save_every):
        saving = {"every": save_every, "saves": step.saves, "saved": team.state.get("saved", 0)}
        log(began=step.number, **saving, **who, t=now())
        mirror = field.read(np.s_[ROWS - hi : ROWS - lo])
        with step.transaction(mirror, field.write(slab), made.append(1)) as (x, y, row):
            mean = team.allreduce(x.sum(axis=0)) / ROWS
            y[:] = 3.9 * x * (1 - x) + np.roll(mean, 1) / 64
            row[:] = step.number, team.rank, pid
            sums = [zlib.crc32(each.tobytes()) for each in (x, mean, y)]
        with step.transaction(slabs.update(slab), tiles.write(tile)) as (a, b):
            a += PLACES[slab]
            b[:] = PLACES[tile] * (step.number + 1)
        step.log(f"{step.number} {team.rank} {pid}")
        write_outputs(Path(name), team.rank, f"{step.number} {team.rank} {pid}\n")
        if world:
            log(world=world.allgather([step.number, team.rank]), step=step.number, **who, t=now())
        if step.saves:
            team.state["saved"] = step.number + 1
        team.state["total"] += float(mean[team.rank])
        log(offered=step.number, answer=[*sums, team.state["total"].hex()], **who, t=now())
        if name == DISTURBED:
            time.sleep(0.3)  # So that the calm run takes less time.
            with contextlib.suppress(OSError):
                bell.sendto(f"rank {pool.node} {pid}".encode(), f"{dir}/bell")
            if team.rank == step.number % team.size and (dir / "stop").exists():
                step.finish()
    log(finished=team.state["total"].hex(), **who, t=now())


def write_outputs(folder: Path, rank: int, line: str) -> None:
    """Each of three files gains a line: by an append, in place, and by a rename over it."""
    with open(folder / f"appended-{rank}", "a") as file:
        file.write(line)
    (rewritten := folder / f"rewritten-{rank}").touch()
    rewritten.write_text(rewritten.read_text() + line)
    replaced, draft = folder / f"replaced-{rank}", folder / f"draft-{rank}"
    draft.write_text((replaced.read_text() if replaced.exists() else "") + line)
    draft.rename(replaced)


def by_vindex(_mount: Path, draw: np.random.Generator) -> Iterator[Sighting]:
    array = saltpan.connect().open(f"{DISTURBED}/{draw.choice(['slabs', 'tiles'])}")
    count = draw.choice([2, 40, 3000])
    rows, columns = (draw.integers(-length, length, count) for length in PLACES.shape)
    points = (rows, columns) if draw.random() < 0.7 else (slice(None), columns[:40])
    yield array.vindex[points], PLACES[points]


def by_npy(mount: Path, draw: np.random.Generator) -> Iterator[Sighting]:
    """Rows in any order, from a file that stays open over several steps."""
    with open(mount / DISTURBED / f"{draw.choice(['slabs', 'tiles'])}.npy", "rb") as file:
        np.lib.format.read_magic(file)
        assert np.lib.format.read_array_header_1_0(file)[0] == PLACES.shape
        start, rest = file.tell(), draw.choice([0, 0.1, 1])
        for row in draw.permutation(range(0, ROWS, 48)):
            file.seek(start + int(row) * COLUMNS * 8)
            yield np.frombuffer(file.read(48 * COLUMNS * 8)), PLACES[row : row + 48].ravel()
            time.sleep(rest)


def by_netcdf(mount: Path, draw: np.random.Generator) -> Iterator[Sighting]:
    import netCDF4

    with netCDF4.Dataset(mount / f"{DISTURBED}.nc") as file:
        file.set_auto_mask(False)
        for name in ("slabs", "tiles"):
            yield file[name][:], PLACES
            time.sleep(draw.choice([0, 0.5, 3]))


def by_command(mount: Path, _draw: np.random.Generator) -> Iterator[Sighting]:
    """The command hides its own failures. So if `saltpan mount` succeeds, it has read all."""
    script = f'sleep 0.5; dd bs=64k status=none if="$0/{DISTURBED}/slabs.npy"; true'
    words = [COMMAND, "mount", own := f"{mount}-command", "--", "sh", "-c", script, own]
    if (done := subprocess.run(words, capture_output=True)).returncode:
        raise OSError(errno.EIO, done.stderr.decode()[-200:])
    is_whole = len(done.stdout) > PLACES.nbytes
    yield np.frombuffer(done.stdout[-PLACES.nbytes :] if is_whole else b""), PLACES.ravel()


WAYS = {"vindex": by_vindex, "npy": by_npy, "netcdf": by_netcdf, "command": by_command}


def reader(dir: Path, way: str, node: int, seed: int) -> None:
    """Notes each count of steps that one call, or one open file, shows."""
    if way != "vindex":
        # A failed read then gives EIO, which is noted.
        signal.signal(signal.SIGBUS, signal.SIG_IGN)
    log, draw = Log(dir, f"{way}-{node}"), np.random.default_rng([seed, node])
    while not (dir / "stop").exists():
        counts: set[float] = set()
        look: dict[str, Any] = {"looked": way, "node": node, "t0": now()}
        try:
            for values, places in WAYS[way](dir / f"mount-{node}", draw):
                look.setdefault("opened", now())
                is_whole = values.shape == places.shape
                counts.update(np.unique(values / places)[:9].tolist() if is_whole else [-1])
        except (saltpan.Error, OSError, RuntimeError) as error:
            look |= {"error": repr(error)[:300], "errno": getattr(error, "errno", None)}
        log(**look, counts=sorted(counts), t1=now())
        time.sleep(draw.exponential(0.3))


if __name__ == "__main__":
    role, folder, name, *numbers = sys.argv[1:]
    {"rank": rank, "reader": reader}[role](Path(folder), name, *map(int, numbers))

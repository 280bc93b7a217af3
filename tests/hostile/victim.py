"""The second user. Every call of theirs must succeed, and every read must be right."""

import contextlib
import itertools
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator

import numpy as np

import saltpan

from .child import say, violation

SECRET = b"<private bytes!>"
PIECES = 4000, 8192
BULK = 64, 1 << 20
_ROWS = 64, 512
_WIDE_BYTES = 2 << 20
_LARGE_BYTES = 8 << 20
_REST_S = 0.02
_NOTABLE_GAP_S = 0.2
_STUCK_S = 20
_LISTING_S = 10

_stopping = threading.Event()


def _secret() -> np.ndarray:
    return np.frombuffer(SECRET * (1 << 16), "u1")


def _noise(shape: int | tuple[int, ...]) -> np.ndarray:
    """Bytes that do not compress, and so need their full room on flash."""
    return np.random.default_rng(0).integers(0, 256, shape, "u1")


def set_up(dir: str, nodes: int) -> None:
    pool = saltpan.connect(dir)
    for node in range(nodes):
        pool.create(f"victim/node-{node}/rows", _ROWS, "u8", mode=0o644)
        pool.create(f"victim/node-{node}/wide", _WIDE_BYTES, "u1", mode=0o644)
        pool.create(f"victim/node-{node}/held", 1, "u8", mode=0o644)
        pool.create(f"victim/node-{node}/log", (0, 8), "u8", mode=0o644)
    pool.create("victim/pieces", PIECES, "u1", mode=0o644)[::2] = 7
    pool.create("victim/bulk", BULK, "u1", mode=0o644)[:] = _noise(BULK)
    pool.create("victim/large", _LARGE_BYTES, "u1", mode=0o600)
    pool.create("victim/secret", len(_secret()), "u1", mode=0o600)[:] = _secret()
    pool.create("victim/dropbox", len(_secret()), "u1", mode=0o622)[:] = _secret()
    pool.create_snapshot("victim/kept", "victim/secret")


class _Stopwatch:
    """Times one thread from each commit to the next, with all that it does in between."""

    def __init__(self) -> None:
        self.last = time.monotonic()
        self.doing = "nothing"
        self.commits = 0
        self._slowest = 0.0, "resting"

    @contextlib.contextmanager
    def call(self, what: str) -> Iterator[None]:
        self.doing, started = what, time.monotonic()
        yield
        self._slowest = max(self._slowest, (time.monotonic() - started, what))

    @contextlib.contextmanager
    def commit(self, what: str) -> Iterator[None]:
        with self.call(what):
            yield
        now = time.monotonic()
        if (seconds := now - self.last) > _NOTABLE_GAP_S:
            say("gap", {"end": now, "seconds": round(seconds, 3), "slowest": self._slowest[1]})
        self.last, self._slowest = now, (0.0, "resting")
        self.commits += 1

    def rest(self, seconds: float) -> None:
        """A long rest of the thread's own choosing, which is no pause."""
        started = time.monotonic()
        _stopping.wait(seconds)
        self.last += time.monotonic() - started


def _run(*steps: Callable[[_Stopwatch], None]) -> None:
    """Repeats each step in a thread of its own, until standard input is closed."""

    def repeat(step: Callable[[_Stopwatch], None], watch: _Stopwatch) -> None:
        while not _stopping.is_set():
            try:
                step(watch)
            except Exception as error:
                violation("victim", f"{watch.doing} failed: {error!r:.300}")
                time.sleep(0.2)

    watches = [_Stopwatch() for _ in steps]
    threads = [
        threading.Thread(target=repeat, args=each) for each in zip(steps, watches, strict=True)
    ]
    threading.Thread(target=lambda: (sys.stdin.read(), _stopping.set()), daemon=True).start()
    for thread in threads:
        thread.start()
    say("ready", True)
    for thread in itertools.cycle(threads):
        thread.join(0.2)
        for watch in watches:
            if time.monotonic() - watch.last > _STUCK_S:
                violation("pause", f"no commit for {_STUCK_S} s, now in {watch.doing}")
                os._exit(1)
        if not any(each.is_alive() for each in threads):
            break
    say("commits", sum(watch.commits for watch in watches))


def _expect(found: np.ndarray, value: int, what: str) -> None:
    if not (found == value).all():
        violation("victim", f"{what} holds {np.unique(found)[:4]} where {value} was committed")


def commit(dir: str, node: int, nodes: int, last_number: int) -> None:
    """Commits on one node in every way, and reads it back there and on the next node."""
    pool, other = saltpan.connect(dir, node), saltpan.connect(dir, (node + 1) % nodes)
    rows, wide, held, log = (
        pool.open(f"victim/node-{node}/{name}") for name in ("rows", "wide", "held", "log")
    )
    rows_elsewhere = other.open(rows.name)
    _expect(rows[last_number % _ROWS[0]], last_number, f"{rows.name}, after the restart,")
    numbers, confirmed = itertools.count(last_number + 1), [last_number]
    noise = _noise(_WIDE_BYTES)

    def small(watch: _Stopwatch) -> None:
        number = next(numbers)
        row = number % _ROWS[0]
        with watch.commit("a write of 4 KiB"):
            rows[row] = 2 * number
        with watch.call("a read on another node"):
            _expect(rows_elsewhere[row], 2 * number, rows.name)
        with watch.commit("an update through a view"), rows.update(row) as view:
            view //= 2
        confirmed[0] = number
        with watch.call("a read through a view"), rows.read(row) as view:
            _expect(view, number, rows.name)
        if number % 16 == 0:
            with watch.commit("a write of 2 MiB"), wide.write() as view:
                view[:] = noise ^ number // 16 % 256
            with watch.call("a read of 2 MiB"), wide.read() as view:
                _expect(view ^ noise, number // 16 % 256, wide.name)
        elif number % 16 == 8:
            with watch.commit("an append on a new connection"):
                saltpan.connect(dir, node)
                with log.append(1) as view:
                    view[:] = number
        time.sleep(_REST_S)

    def slow(watch: _Stopwatch) -> None:
        # Open for long enough that the hostile user can find its id, and try to have it refused.
        with watch.commit("a transaction that stays open"), held.update() as view:
            view += 1
            watch.rest(2)

    _run(small, slow)
    say("confirmed", confirmed[0])


def manage(dir: str, nodes: int) -> None:
    """Keeps making private bytes, overwriting them and opening the array to all; and lists."""
    pools = [saltpan.connect(dir, node) for node in range(nodes)]
    turns, noise = itertools.count(), _noise(_LARGE_BYTES)

    def step(watch: _Stopwatch) -> None:
        turn = next(turns)
        pool, name = pools[turn % nodes], f"victim/opened-{turn % 3}"
        with watch.commit("deleting a snapshot"), contextlib.suppress(saltpan.NotFound):
            pool.delete_snapshot(name)
        with watch.commit("deleting an array"), contextlib.suppress(saltpan.NotFound):
            pool.delete(name)
        with watch.commit("creating an array"):
            array = pool.create(name, len(_secret()), "u1", mode=0o600, attrs={"turn": turn})
        with watch.commit("a write of 1 MiB"):
            array[:] = _secret()
        with watch.commit("making a snapshot"):
            pool.create_snapshot(name, name)
        watch.rest(0.3)
        with watch.commit("a write of 1 MiB"):
            array[:] = 1
        with watch.commit("chmod"):
            array.chmod(0o644)
        with watch.commit("a write of 8 MiB"):
            pool.open("victim/large")[:] = noise
        with watch.commit("the end of a batch"), pool.batch() as batch:
            part = pool.transaction(pool.open("victim/large").write(), batch=batch)
            with watch.commit("a part of 8 MiB"), part.copying():
                part.write_from(noise)
        watch.doing, started = "listing", time.monotonic()
        if name not in pool.list() or name not in pool.list_snapshots():
            violation("listing", f"{name} is not listed")
        if (seconds := time.monotonic() - started) > _LISTING_S:
            violation("listing", f"listing took {seconds:.1f} s")
        watch.last += seconds

    _run(step)

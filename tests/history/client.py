"""Carries out plans through the public interface, and records all that it sends and gets back."""

import os
import signal
import subprocess
import threading
import time

import numpy as np

import saltpan

from . import stamps, walks
from .layout import ARRAYS, BOARD, PREFIX, Tile
from .record import Log
from .workload import Plan, Step


class _AbortError(Exception):
    pass


def create_arrays(pool: saltpan.Pool) -> None:
    for name, layout in ARRAYS.items():
        options = {"scratch": layout.scratch} | ({"fill_value": layout.fill} if layout.fill else {})
        pool.create(PREFIX + name, layout[:2], layout.dtype, **options)
    pool.create(BOARD, 1)


def _described(error: saltpan.Error) -> dict:
    fields = {"result": type(error).__name__, "why": str(error)}
    if isinstance(error, saltpan.RangeLost):
        fields["lost"] = [error.array, error.bytes.start, error.bytes.stop]
    return fields


class Client:
    def __init__(self, pool: saltpan.Pool, log: Log) -> None:
        self.pool = pool
        self.log = log
        self.arrays = {name: pool.open(PREFIX + name) for name in ARRAYS}
        self.log_rows = 0

    def ask(self, id: str) -> str | None:
        """Asks for an outcome. None if the pool cannot answer now."""
        called = self.log.now()
        try:
            answer = self.pool.outcome(id)
        except saltpan.Unavailable:
            return None
        except saltpan.Error as error:
            answer = f"{type(error).__name__}: {error}"
        self.log.add("outcome", id=id, answer=answer, called=called)
        return answer

    def run(self, plan: Plan, snapshot: saltpan.Snapshot | None = None) -> "Attempt":
        attempt = Attempt(self, plan, snapshot)
        attempt.run()
        return attempt


class Attempt:
    """One transaction. Afterwards, `result` is "ok", "aborted" or the name of an error."""

    def __init__(
        self,
        client: Client,
        plan: Plan,
        snapshot: saltpan.Snapshot | None = None,
        batch: "Attempt | None" = None,
    ) -> None:
        self.stamp = stamps.new_stamp()
        self.id: str | None = None
        self.result: str | None = None
        self._client = client
        self._plan = plan
        self._snapshot = snapshot
        self._batch = batch
        self._tiles = [step.tile for step in plan.steps]
        self._views = None
        self._ending = False
        self._timers: list[threading.Timer] = []
        if plan.parts is None:
            ranges, id = map(self._declare, plan.steps), batch.id if batch else None
            self._txn = client.pool.transaction(*ranges, timeout=plan.timeout_s, batch=id)
        else:
            self._txn = client.pool.batch()

    def run(self) -> None:
        plan = self._plan
        ranges = [[step.intent, step.tile.encode()] for step in plan.steps]
        named = {"snapshot": self._snapshot.name} if self._snapshot else {}
        named |= {"batch": self._batch.stamp} if self._batch else {}
        named |= {"hints": plan.hints} if plan.hints else {}
        self._note("call", ranges=ranges, views=plan.views, **named)
        try:
            with self._txn.copying() if plan.steps and not plan.views else self._txn as opened:
                self._views = opened if plan.views else None
                self._work()
            self._committed()
        except _AbortError:
            self._finish(result="aborted")
        except saltpan.Error as error:
            self._finish(**_described(error))
        for timer in self._timers:
            timer.join()
        if self.result == "ok" and plan.late_s is not None:
            time.sleep(plan.late_s)
            for number, step in enumerate(plan.steps):
                if step.intent != "append":
                    self._read(number, "after")
        self._views = self._txn = None

    def _note(self, kind: str, **fields: object) -> None:
        self._client.log.add(kind, stamp=self.stamp, **fields)

    def _declare(self, step: Step) -> saltpan.Transaction:
        name = step.tile.array
        array = self._snapshot[PREFIX + name] if self._snapshot else self._client.arrays[name]
        if step.intent == "append":
            return array.append(len(step.tile.rows))
        index = np.s_[step.tile.rows.start :] if name == "log" else step.tile.index
        return getattr(array, step.intent)(index, **self._plan.hints or {})

    def _work(self) -> None:
        plan, txn = self._plan, self._txn
        self.id = txn.id
        self._note("begun", id=txn.id, version=txn.version)
        time.sleep(plan.hold_s)
        self._after(plan.freeze_after_s, self._freeze)
        writes = []
        for number, step in enumerate(plan.steps):
            if step.intent == "update":
                self._read(number, "before")
            if step.intent != "read":
                writes += self._write(number)
        self._note("wrote", writes=writes)
        for number, step in [*enumerate(plan.steps)] * plan.passes:
            if step.intent == "read":
                self._read(number, "after")
            elif step.read_back:
                self._read_back(number)
        abort = not all(map(self._run_part, plan.parts or ())) or plan.abort
        self._ending = True
        self._note("ending", abort=abort, dying=plan.die_after_s is not None)
        self._after(plan.ask_after_s, self._client.ask, txn.id)
        self._after(plan.die_after_s, os.kill, os.getpid(), signal.SIGKILL)
        if abort:
            raise _AbortError

    def _run_part(self, plan: Plan) -> bool:
        """Says whether it is known if the part was staged. The batch goes on either way."""
        part = Attempt(self._client, plan, batch=self)
        part.run()
        return part.result != "OutcomeUnknown"

    def _after(self, delay_s: float | None, call, *args: object) -> None:
        if delay_s is not None:
            self._timers.append(threading.Timer(delay_s, call, args))
            self._timers[-1].start()

    def _freeze(self) -> None:
        """Stops the whole program, its fault handler included, as a debugger or Ctrl-Z does."""
        seconds, pid = self._plan.frozen_s, os.getpid()
        self._note("freezing", seconds=seconds)
        subprocess.run(["sh", "-c", f"kill -STOP {pid}; sleep {seconds}; kill -CONT {pid}"])

    def _read_back(self, number: int) -> None:
        try:
            self._read(number, "after")
        except ValueError:
            # A write-only range may decline to show the bytes that keep their value, but not lie.
            step = self._plan.steps[number]
            if self._views or step.intent != "write" or step.written == (0, len(step.tile.rows)):
                raise
            self._read(number, "after", step.written)

    def _read(self, number: int, when: str, rows: tuple[int, int] | None = None) -> None:
        tile = self._tiles[number]
        own = when == "after" and self._plan.steps[number].locks
        marks = {"locked": True} if self._batch and self._plan.steps[number].locks else {}
        marks["since"] = self._client.log.now()
        if walk := self._plan.steps[number].walk:
            for patch, summary in walks.read(self._views[number], tile, walk):
                fields = summary.fields(places=False)
                self._note("saw", tile=patch.encode(), own=own, **fields, **marks)
            return
        if tile.array == "log":
            tile = Tile.of_rows(
                "log", tile.rows.start, tile.rows.start + self._txn.shapes[number][0]
            )
            self._client.log_rows = max(self._client.log_rows, tile.rows.stop)
        rows = rows or (0, len(tile.rows))
        summary = stamps.Summary()
        for row, chunk in stamps.chunks(tile, *rows):
            if self._views:
                values = self._views[number][row : row + len(chunk.rows)]
            else:
                shape = len(chunk.rows), len(chunk.columns)
                values = np.full(shape, 0xA5, ARRAYS[tile.array].dtype)
                self._txn.read_into(values, start=row * shape[1], range=number)
            summary.add(values, chunk)
        fields = summary.fields(places=tile.array == "log")
        self._note("saw", tile=tile.part(*rows).encode(), own=own, **fields, **marks)

    def _write(self, number: int) -> list:
        """Returns the effects in order: a tile, and whether it gets the stamp or the fill value."""
        step = self._plan.steps[number]
        if step.walk:
            walks.write(self._views[number], step.tile, step.walk, self.stamp)
            cleared = [[step.tile.encode(), False]] * (step.intent == "write")
            return cleared + [[patch.encode(), True] for patch in step.walk.patches]
        for row, chunk in stamps.chunks(step.tile, *step.written):
            values = stamps.stored(self.stamp, chunk)
            if self._views:
                self._views[number][row : row + len(chunk.rows)] = values
            else:
                self._txn.write_from(values, start=row * len(chunk.columns), range=number)
        written = step.tile.part(*step.written)
        cleared = self._views and step.intent == "write" and written != step.tile
        return [[step.tile.encode(), False]] * bool(cleared) + [[written.encode(), True]]

    def _committed(self) -> None:
        appended_at = list(self._txn.appended_at or ())
        self._client.log_rows = max([self._client.log_rows, *appended_at])
        version = self._txn.staged_version if self._batch else self._txn.committed_version
        self._finish(result="ok", version=version, appended_at=appended_at)

    def _finish(self, **fields: object) -> None:
        self.result = fields["result"]
        self._note("ended" if self._ending else "failed", **fields)

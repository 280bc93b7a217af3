"""A notebook: small reads of the running models, and small writes, with pauses between them."""

import os
import random
import select
import sys
import time
from collections.abc import Callable

from saltpan.errors import OutcomeUnknown, Refused, Unavailable
from saltpan_site_day import log, reference
from saltpan_site_day.plan import Kind, home
from saltpan_site_day.programs.job import Job, zipf

_BUSIEST_PAUSE_S = 0.1
"""The mean pause of the first notebook. The nth pauses n times as long."""
_RETRY_FOR_S = 60
_PATCH = 64
_NOTE = slice(1, 17), slice(1, 65)


def run(job: Job) -> None:
    """Run cells until standard input closes."""
    rng = random.Random(str(job))
    session = _Session(job, rng)
    pause_s = _BUSIEST_PAUSE_S * (1 + job.plan.users_of(Kind.NOTEBOOK).index(job.user))
    while not select.select([sys.stdin], [], [], rng.expovariate(1 / pause_s))[0]:
        (cell,) = rng.choices([session.patch, session.section, session.note], [5, 3, 2])
        started = time.monotonic()
        _retry(job, cell)
        log.emit("cell", user=job.user, cell=cell.__name__, seconds=time.monotonic() - started)


def _retry(job: Job, cell: Callable[[], None]) -> None:
    """Run a cell again after an error that may pass, as its user would. Each is reported."""
    deadline = time.monotonic() + _RETRY_FOR_S
    while True:
        try:
            return cell()
        except (Unavailable, Refused, OutcomeUnknown) as error:
            log.emit("cell-error", user=job.user, kind=type(error).__name__, said=str(error))
            if time.monotonic() > deadline:
                raise
            if select.select([sys.stdin], [], [], 0.5)[0]:
                sys.exit()


class _Session:
    def __init__(self, job: Job, rng: random.Random) -> None:
        self._job, self._rng = job, rng
        self._models = {owner: job.model(owner) for owner in job.plan.users_of(Kind.STENCIL)}
        self._newest = dict.fromkeys(self._models, (0, 0))
        # A user who moves to another node has two sessions for a moment.
        self._notes = f"{home(job.user)}/notes-{os.urandom(4).hex()}"
        self._notes_made = 0

    def patch(self) -> None:
        left = self._place()
        top = self._place()
        self._look((slice(top, top + _PATCH), slice(left, left + _PATCH)))

    def section(self) -> None:
        row = self._place() + self._rng.randrange(_PATCH)
        self._look((slice(row, row + 1), slice(None)))

    def note(self) -> None:
        job = self._job
        if self._notes not in job.pool:
            job.pool.create(self._notes, (job.plan.side, _NOTE[1].stop), "u4")
        self._notes_made += 1
        values = reference.field(job.plan.side, job.user, self._notes_made, 0, _NOTE)
        notes = job.pool.open(self._notes)
        notes[_NOTE] = values
        reference.check(f"a note of {job}", notes[_NOTE], values)

    def _place(self) -> int:
        return zipf(self._rng, range(0, self._job.plan.side - _PATCH + 1, _PATCH))

    def _look(self, box: reference.Box) -> None:
        job, owner = self._job, zipf(self._rng, list(self._models))
        field, label = self._models[owner]
        with job.pool.transaction(field.read(box), label.read()) as (cells, numbers):
            run, sweeps = numbers.tolist()
            what = f"sweep {sweeps} of stencil {run} of user {owner}, as read by {job}"
            reference.check(what, cells, reference.field(job.plan.side, owner, run, sweeps, box))
        self._newest[owner] = max(self._newest[owner], (run, sweeps))
        reference.check(f"{what} after a later one", (run, sweeps), self._newest[owner])

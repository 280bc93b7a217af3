"""Teams that follow a running model: each pass reads the newest field that it has committed."""

import random
from collections.abc import Iterator
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from saltpan.teams import Step, team
from saltpan_site_day import reference, tiling
from saltpan_site_day.plan import Kind
from saltpan_site_day.programs.job import Job, zipf
from saltpan_site_day.reference import Cells

_FIRST_CENTRES = [1 << 26, 1 << 28, 1 << 30, 1 << 31]
_DENSE_FROM = 15 << 28
_CORE_NEIGHBOURS = 3


def kmeans(job: Job) -> None:
    """Lloyd's algorithm on the field's values, with the centres kept in the team's state."""
    ranks = team()
    for step in ranks.steps(job.plan.sweeps):
        passes, centres = ranks.state.get("progress", (0, _FIRST_CENTRES))
        reference.check(f"the saved state of {job}", passes, step.number)
        found, expected = np.zeros((2, len(centres), 2), np.int64)
        for cells, right in _scan(job, step):
            found += _cluster_totals(cells[1:-1, 1:-1], centres)
            expected += reference.cluster_totals(right[1:-1, 1:-1], centres)
        totals = ranks.allreduce(found)
        reference.check(f"the clusters of {job}", totals, sum(ranks.allgather(expected)))
        moved = zip(totals.tolist(), centres, strict=True)
        centres = [total // count if count else old for (count, total), old in moved]
        ranks.state["progress"] = passes + 1, centres
    for step in ranks.once():
        job.sign_off(step)


def density(job: Job) -> None:
    """Count DBSCAN's core points among the field's highest cells."""
    ranks = team()
    for step in ranks.steps(job.plan.sweeps):
        found = expected = 0
        for cells, right in _scan(job, step):
            found += _core_points(cells)
            expected += reference.core_points(right, _DENSE_FROM, _CORE_NEIGHBOURS)
        total = ranks.allreduce(found)
        reference.check(f"the core points of {job}", total, sum(ranks.allgather(expected)))
    for step in ranks.once():
        job.sign_off(step)


def _scan(job: Job, step: Step) -> Iterator[tuple[Cells, Cells]]:
    """This rank's bands with their halos, from the pool and from the reference."""
    owner = zipf(random.Random(str(job)), job.plan.users_of(Kind.STENCIL))
    field, label = job.model(owner)
    tile = tiling.tile(job.plan.side, team().rank, team().size)
    with step.transaction(field.read(tiling.with_halo(tile)), label.read()) as (view, numbers):
        run, sweeps = numbers.tolist()
        what = f"sweep {sweeps} of stencil {run} of user {owner}, as read by {job}"
        for rows, box in tiling.bands(tile):
            cells = view[rows.start : rows.stop + 2]
            right = reference.field(job.plan.side, owner, run, sweeps, tiling.with_halo(box))
            reference.check(what, cells, right)
            yield cells, right


def _cluster_totals(cells: Cells, centres: list[int]) -> NDArray[np.int64]:
    beyond = [(cells.size, int(cells.sum()))]
    for low, high in pairwise(centres):
        is_beyond = cells > (low + high) // 2
        beyond.append((int(np.count_nonzero(is_beyond)), int((cells * is_beyond).sum())))
    totals = np.array([*beyond, (0, 0)], np.int64)
    return totals[:-1] - totals[1:]


def _core_points(cells: Cells) -> int:
    dense = (cells >= _DENSE_FROM).view(np.uint8)
    columns = dense[:-2] + dense[1:-1] + dense[2:]
    around = columns[:, :-2] + columns[:, 1:-1] + columns[:, 2:]
    return int(np.count_nonzero(dense[1:-1, 1:-1] & (around >= _CORE_NEIGHBOURS)))

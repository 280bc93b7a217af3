"""A model run: a nine-point stencil on tiles, with a commit after each sweep."""

from itertools import product

from saltpan.teams import Step, team
from saltpan_site_day import reference, tiling
from saltpan_site_day.programs.job import Job


def run(job: Job) -> None:
    """Write a new field, sweep it, and check every cell of the result."""
    ranks, side, sweeps = team(), job.plan.side, job.plan.sweeps
    field, label = job.model(job.user)
    tile = tiling.tile(side, ranks.rank, ranks.size)

    def set_label(step: Step, swept: int) -> None:
        if ranks.rank == 0:
            with step.transaction(label.write()) as (numbers,):
                numbers[:] = job.number, swept

    for step in ranks.once():
        with step.transaction(field.write(tile)) as (new,):
            for rows, box in tiling.bands(tile):
                new[rows] = reference.field(side, job.user, job.number, 0, box)
        set_label(step, 0)

    for step in ranks.steps(sweeps):
        with step.transaction(field.read(tiling.with_halo(tile)), field.write(tile)) as (old, new):
            for rows, _ in tiling.bands(tile):
                new[rows] = _sweep(old[rows.start : rows.stop + 2])
        set_label(step, step.number + 1)

    for step in ranks.once():
        with step.transaction(field.read(tile)) as (result,):
            for rows, box in tiling.bands(tile):
                expected = reference.field(side, job.user, job.number, sweeps, box)
                reference.check(f"the result of {job}", result[rows], expected)
        job.sign_off(step)


def _sweep(old: reference.Cells) -> reference.Cells:
    new = old[1:-1, 1:-1].copy()
    height, width = new.shape
    for down, right in product(range(3), repeat=2):
        if (down, right) != (1, 1):
            new += old[down : down + height, right : right + width]
    return new

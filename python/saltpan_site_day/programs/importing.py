"""A delivery: a netCDF file as large as a field arrives, is imported, and is read back."""

import os
import subprocess
from pathlib import Path

from saltpan_site_day import reference, tiling
from saltpan_site_day.plan import COMMAND, home
from saltpan_site_day.programs.job import Job


def run(job: Job) -> None:
    """The file is written in the working directory, which the worker removes."""
    import netCDF4  # Here, since every rank of every other job would take as long to load it.

    side, path = job.plan.side, Path("delivery.nc")
    bands = list(tiling.bands(tiling.whole(side)))
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("y", side)
        file.createDimension("x", side)
        variable = file.createVariable("counts", "u4", ("y", "x"), fill_value=False)
        for rows, box in bands:
            variable[rows] = reference.field(side, job.user, job.number, 0, box)

    # A requeued job may overlap with its first run, on a node that is being drained.
    name = f"{home(job.user)}/delivery-{job.number}-{os.urandom(4).hex()}"
    if status := subprocess.call([COMMAND, "import", path, name], stdout=subprocess.DEVNULL):
        raise SystemExit(status)
    with job.pool.open(f"{name}/counts").read() as counts:
        for rows, box in bands:
            expected = reference.field(side, job.user, job.number, 0, box)
            reference.check(f"the result of {job}", counts[rows], expected)
    job.pool.delete(name, recursive=True)
    job.own("finished")[:] = job.number

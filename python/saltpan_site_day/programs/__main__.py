"""One process of a user's job. Its arguments are the plan, the user and the job's number."""

import json
import sys

import saltpan
from saltpan_site_day.plan import TEAM_KINDS, Kind, Plan, kind_of
from saltpan_site_day.programs import analyses, importing, notebook, stencil
from saltpan_site_day.programs.job import Job

_PROGRAMS = {
    Kind.STENCIL: stencil.run,
    Kind.KMEANS: analyses.kmeans,
    Kind.DENSITY: analyses.density,
    Kind.IMPORT: importing.run,
    Kind.NOTEBOOK: notebook.run,
}

if __name__ == "__main__":
    job = Job(saltpan.connect(), Plan(**json.loads(sys.argv[1])), *map(int, sys.argv[2:]))
    if kind_of(job.user) in TEAM_KINDS:
        saltpan.team().transient("_vectors")  # The reference's cache.
    _PROGRAMS[kind_of(job.user)](job)

"""The clients. A role is a method of one of these classes, and runs in a process of its own."""

from .catalog import Catalog
from .copies import Copies
from .datasets import Datasets
from .lasting import Lasting
from .observers import Observers
from .tiles import Tiles

# How many of each a run has.
ROLES = {
    "tiler": 1,
    "cutter": 3,
    "sweeper": 2,
    "reader": 3,
    "holder": 2,
    "appender": 3,
    "forecaster": 2,
    "corrector": 1,
}
ROLES |= {
    "lodger": 2,
    "housekeeper": 1,
    "owner": 2,
    "spy": 2,
    "prober": 1,
    "watcher": 2,
    "archivist": 1,
}
ROLES |= {"scratcher": 1, "sluggard": 2, "meddler": 1, "weigher": 1, "nibbler": 1, "raker": 1}
ROLES |= {"exporter": 1, "totaller": 2, "squatter": 1}
KILLABLE = ["tiler", "cutter", "sweeper", "appender", "forecaster", "lodger"]


def play(dir, role, *numbers):
    kinds = Catalog, Copies, Datasets, Lasting, Observers, Tiles
    kind = next(each for each in kinds if hasattr(each, role))
    getattr(kind(dir, role, *numbers), role)()

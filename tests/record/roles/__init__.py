"""The clients. A role is a method of one of these classes, and runs in a process of its own."""

from .archives import Archives
from .browsers import Browsers
from .catalog import Catalog
from .checks import Checks
from .clones import Clones
from .copies import Copies
from .datasets import Datasets
from .extras import Extras
from .files import Files
from .groups import Groups
from .intruders import Intruders
from .lasting import Lasting
from .locks import Locks
from .neighbours import Neighbours
from .objects import Objects
from .observers import Observers
from .programs import Programs
from .races import Races
from .receipts import Receipts
from .tiers import Tiers
from .tiles import Tiles
from .workers import Workers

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
ROLES |= {"historian": 1, "accountant": 1, "looker": 1, "glutton": 1}
ROLES |= {"locker": 1, "linguist": 1, "piper": 1, "latecomer": 1, "messenger": 1}
ROLES |= {"importer": 1, "curator": 1, "warden": 1, "intruder": 1}
ROLES |= {"fortranist": 1, "waiter": 1, "translator": 1, "miniaturist": 1}
ROLES |= {"gardener": 2, "surveyor": 2, "primer": 1}
ROLES |= {"cloner": 2, "modeller": 1}
# What the freezer has archived outlives wiped disks, which would hide a loss from the other checks.
ROLES |= {"freezer": 0, "librarian": 1, "referrer": 1, "chronicler": 1}
ROLES |= {"browser": 2}
# These take so much of a pool, or need so much of it left, that they run only if asked for.
ROLES |= {"hog": 0, "bystander": 0, "columnist": 0, "renamer": 0, "cataloguer": 0, "keeper": 0}
ROLES |= {"crowd": 0, "giant": 0, "stationer": 0, "hoarder": 0, "seeker": 0, "foreman": 0}
ROLES |= {"timetabler": 0, "treasurer": 0, "sampler": 0, "stacker": 0}
ROLES |= {"registrar": 0, "repeater": 0}
# These need `--s3`.
ROLES |= {"grazer": 0, "porter": 0}
OTHER_USERS = ["spy", "squatter", "glutton", "hog", "bystander", "hoarder", "warden", "intruder"]
KILLABLE = ["tiler", "cutter", "sweeper", "appender", "forecaster", "lodger"]


def play(dir, role, *numbers):
    kinds = Catalog, Copies, Datasets, Lasting, Neighbours, Observers, Races, Tiles
    kinds += Archives, Checks, Clones, Files, Groups, Intruders, Locks, Programs, Tiers, Workers
    kinds += (Browsers, Extras, Objects, Receipts)
    kind = next(each for each in kinds if hasattr(each, role))
    getattr(kind(dir, role, *numbers), role)()

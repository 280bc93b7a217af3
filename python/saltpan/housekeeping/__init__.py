"""Copying, comparing and shortening datasets, going back to a snapshot, and backing up to files.

Each function is also a command, whose `--help` has the finer rules: `saltpan restore --help`.
"""

from saltpan.housekeeping._backup import back_up
from saltpan.housekeeping._clone import clone
from saltpan.housekeeping._diff import diff
from saltpan.housekeeping._from_backup import restore_backup
from saltpan.housekeeping._from_snapshot import restore_snapshot
from saltpan.housekeeping._truncation import truncate

__all__ = ["back_up", "clone", "diff", "restore_backup", "restore_snapshot", "truncate"]

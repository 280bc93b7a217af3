"""A helper's part in an export: working for the leader, or finding that nothing is left to do."""

from collections.abc import Callable
from contextlib import AbstractContextManager
from pathlib import Path

from saltpan import _crew
from saltpan._dataset import Dataset
from saltpan.snapshot import Snapshot
from saltpan.transfer.export import _splitting

_Choose = Callable[[], AbstractContextManager[tuple[Snapshot, Dataset]]]


def mark(file: Path, command: object, fixed: Snapshot) -> None:
    """Note on an export's first file what it shows."""
    _crew.mark(file, command, fixed.version, _contents(fixed))


def help_with(
    path: Path, command: object, jobs: int, choose: _Choose, *, is_split: bool, overwrite: bool
) -> None:
    """Raises `NoLeader` if the export is still to be made."""

    def is_done() -> bool:
        files = _splitting.earlier_parts(path)[:1] if is_split else [path]
        if not files or (found := _crew.mark_of(files[0], command)) is None or found in outdated:
            return False
        if found.by_first_task and not overwrite:
            return True
        outdated.add(found)
        with choose() as (fixed, _):
            return _is_current(found, fixed)

    outdated: set[_crew.Mark] = set()
    # What is to be overwritten may be an earlier run's, so the leader may be yet to come.
    if not (_crew.help_leader(path, command, jobs, bool if overwrite else is_done) or is_done()):
        raise _crew.NoLeader


def _is_current(found: _crew.Mark, fixed: Snapshot) -> bool:
    """Whether exporting `fixed` would give the file that has this mark."""
    last_change = fixed.pool._connection().last_change
    return found.describes(_contents(fixed)) and all(
        last_change(each._id, fixed.version) <= found.version for each in fixed.values()
    )


def _contents(fixed: Snapshot) -> object:
    return [each._describe() for each in fixed.values()], fixed.groups

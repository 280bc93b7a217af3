"""Making an append once, although its command is killed and run again.

Its commit leaves a *receipt*, which goes last of all, so that a run which is cut short leaves it.
The command can still be killed after that. So a *record* takes its place, if nothing in the files
would show a repeat. Each has the files' first step, and the pool keeps it for a day.
They know one command only. Any other repeat is found by its values (`_repeats`).
"""

import contextlib
import secrets
import warnings
from collections.abc import Callable, Iterable, Sequence
from functools import cache

from saltpan import _staging
from saltpan._revision import Revision
from saltpan.errors import Error
from saltpan.pool import Pool
from saltpan.transfer import _labels, _ranking
from saltpan.transfer._arrangement import Arrangement
from saltpan.transfer._placing import lead_dim
from saltpan.transfer._rules import Rules
from saltpan.transfer._survey import Summary

_RETURNED: set[str] = set()
"""The records of appends whose calls have returned to this process. It repeats those on purpose."""


class Receipts:
    """Those of the command that has this key."""

    def __init__(self, pool: Pool, key: str, rules: Rules) -> None:
        self._pool, self._rules = pool, rules
        self._receipt_stem = f"{_staging.RESUMABLE_PREFIX}receipt-{key}-"
        self._record_stem = f"{_staging.RESUMABLE_PREFIX}appended-{key}-"
        self._receipts: list[str] = []
        self._start: int | None = None
        self._needs_record = False
        self.is_repeat_meant = rules.allow_repeats
        """Whether the files are to go in even if the dataset has their values."""

    def is_appended(
        self,
        old: Summary,
        files: Sequence[Summary],
        wanted: int | None,
        are_stored: Callable[[Arrangement, int], bool],
    ) -> bool:
        """Whether a run that was cut short has put the files in. Raises if they are not to go in.

        `wanted` is the length that the user says the dataset has. `are_stored` compares the files'
        values with the stored ones from a step on.
        """
        if (dim := lead_dim(files, self._rules)) is None or dim not in old.sizes:
            return False
        self._receipts = _staging.receipts(self._pool, self._receipt_stem)
        self._needs_record = self._rules.allow_repeats or not any(
            _labels.tell_steps_apart(each.labels[dim], dim) for each in files
        )
        if wanted == (length := old.sizes[dim]):
            self.is_repeat_meant = True
            return False
        alone = cache(lambda: Arrangement(files, self._rules))

        def held(names: Iterable[str]) -> list[int]:
            starts = [self._pool.open(name).attrs["start"] for name in names]
            return [at for at in starts if at < length and _may_hold(old, alone(), dim, at)]

        records = _staging.receipts(self._pool, self._record_stem)
        if starts := held(self._receipts):
            cut_short = f"a run that was cut short had appended these files to {old.source}"
            if not old.labels[dim] and not any(are_stored(alone(), at) for at in starts):
                for name in (*records, *self._receipts):
                    self._pool.delete(name)
                raise ValueError(
                    f"{cut_short} at step {starts[0]}, which now has other values; look, and run "
                    "it again to append them"
                )
            warnings.warn(f"{cut_short} already, so nothing was added", stacklevel=1)
            self._start = max(starts)
            return True
        if wanted is not None:
            raise ValueError(
                f"{old.source} has {length} steps, so the files cannot start at step {wanted}; "
                "look whether it has them already"
            )
        if (starts := held(records)) and max(starts) not in held(_RETURNED.intersection(records)):
            note = "" if are_stored(alone(), max(starts)) else ", but that has other values now"
            raise ValueError(
                f"these files were appended to {old.source} already, at step {max(starts)}"
                f"{note}; to append them once more, pass `--start {length}`"
            )
        self.is_repeat_meant |= bool(starts)
        return False

    def leave(self, revision: Revision, start: int) -> None:
        """Make a commit leave one. Others can guess the key, so its name has more."""
        self._receipts.append(self._receipt_stem + secrets.token_hex(8))
        self._start = start
        revision.leave_receipt(self._receipts[-1], start=start)

    def acknowledge(self) -> None:
        """The last thing that a command does, once it has succeeded."""
        record = self._record_stem + secrets.token_hex(8)
        with contextlib.suppress(Error, KeyboardInterrupt):  # It is too late to run it again.
            if self._needs_record:
                self._pool._create(record, 0, "u1", attrs={"start": self._start}, mode=0o600)
            for name in self._receipts:
                self._pool.delete(name)
            if self._needs_record:
                _RETURNED.add(record)


def _may_hold(old: Summary, files: Arrangement, dim: str, start: int) -> bool:
    """Whether a dataset has the files' variables, and from `start` on their steps and labels."""
    axis = files.axes[dim]
    if start + axis.length > old.sizes[dim] or not old.forms.keys() >= files.dims.keys():
        return False
    return all(
        _ranking.are_equal(own[start + a : start + b], labels[path][offset : offset + b - a])
        for file, runs in zip(files.sources, axis.runs, strict=True)
        for path, own in old.labels[dim].items()
        if path in (labels := file.labels[dim])
        for a, b, offset in runs or ()
    )

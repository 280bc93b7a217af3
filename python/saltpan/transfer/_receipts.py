"""Making an append once, although its command is killed and run again.

Its commit leaves a *receipt*, which goes last of all, so that a run which is cut short leaves it.
It has the files' first step, and the pool keeps it for a day. Any other repeat is refused by its
key, or by `--start`.
"""

import contextlib
import secrets
import warnings
from collections.abc import Callable, Sequence
from functools import cache

from saltpan import _staging
from saltpan._revision import Revision
from saltpan.errors import Error
from saltpan.pool import Pool
from saltpan.transfer import _ranking
from saltpan.transfer._arrangement import Arrangement
from saltpan.transfer._placing import lead_dim
from saltpan.transfer._rules import Rules
from saltpan.transfer._survey import Summary


class Receipts:
    """Those of the command that has this key."""

    def __init__(self, pool: Pool, key: str, rules: Rules) -> None:
        self._pool, self._rules = pool, rules
        self._stem = f"{_staging.RESUMABLE_PREFIX}receipt-{key}-"
        self._receipts: list[str] = []

    def is_appended(
        self, old: Summary, files: Sequence[Summary], are_stored: Callable[[Arrangement, int], bool]
    ) -> bool:
        """Whether a run that was cut short has put the files in. Raises if they are not to go in.

        `are_stored` compares the files' values with the stored ones from a step on.
        """
        if (dim := lead_dim(files, self._rules)) is None or dim not in old.sizes:
            return False
        self._receipts = _staging.receipts(self._pool, self._stem)
        if (wanted := self._rules.start) == (length := old.sizes[dim]):
            return False
        alone = cache(lambda: Arrangement(files, self._rules))
        starts = [self._pool.open(name).attrs["start"] for name in self._receipts]
        starts = [at for at in starts if at < length and wanted in (None, at)]
        if starts := [at for at in starts if _may_hold(old, alone(), dim, at)]:
            cut_short = f"a run that was cut short had appended these files to {old.source}"
            if not alone().axes[dim].key and not any(are_stored(alone(), at) for at in starts):
                raise ValueError(
                    f"{cut_short} at step {starts[0]}, which now has other values; look, and to "
                    f"append them again, pass `--start {length}`"
                )
            warnings.warn(f"{cut_short} already, so nothing was added", stacklevel=1)
            return True
        if wanted is not None:
            raise ValueError(
                f"{old.source} has {length} steps, so the files cannot start at step {wanted}; "
                "look whether it has them already"
            )
        return False

    def leave(self, revision: Revision, start: int) -> None:
        """Make a commit leave one. Others can guess the key, so its name has more."""
        self._receipts.append(self._stem + secrets.token_hex(8))
        revision.leave_receipt(self._receipts[-1], start=start)

    def acknowledge(self) -> None:
        """The last thing that a command does, once it has succeeded."""
        with contextlib.suppress(Error, KeyboardInterrupt):  # It is too late to run it again.
            for name in self._receipts:
                self._pool.delete(name)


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

"""Delayed appends that have landed although their computation on a cluster has failed.

Such a commit may be on its way as a future raises, where no veto stops it. A program that then
looks, misses the rows and appends them anew would store them twice. So that process's new append of
those rows is refused.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Any

from saltpan._submitted import call_on_failure
from saltpan.errors import Error
from saltpan.pool import Pool
from saltpan.xarray._writer import End

_failed: dict[str, Straggler] = {}
"""Those whose latest computation has failed, by their receipts."""


@dataclass(frozen=True)
class Straggler:
    """A delayed append."""

    dataset: tuple[str, str]
    """Its pool's id, and its name."""
    receipt: str
    ends: Mapping[str, End]
    labels: Any
    """The index of its rows, if they have one."""

    def forget(self) -> None:
        """It is computed again, or the program has been told of it."""
        _failed.pop(self.receipt, None)

    def may_be_repeated_by(self, ends: Mapping[str, End], labels: Any) -> bool:
        """Whether an append that finds these ends could follow its rows with the same ones."""
        pairs = [(then, ends[path]) for path, then in self.ends.items() if path in ends]
        if not any(now.origin == then.origin and now.length > then.length for then, now in pairs):
            return False
        return labels is None or self.labels is None or bool(labels.isin(self.labels).any())


class Own(Straggler):
    """As its own task carries it, and so hears of each computation on a cluster."""

    def __reduce__(self) -> tuple[Any, ...]:
        fields = self.dataset, self.receipt, self.ends, self.labels
        self.forget()
        call_on_failure(partial(_failed.__setitem__, self.receipt, Straggler(*fields)))
        return Straggler, fields


def of(pool: Pool, name: str) -> list[Straggler]:
    """This process's delayed appends to a dataset whose computations have failed."""
    return [each for each in [*_failed.values()] if each.dataset == (pool.id, name)]


def check_not_repeated(
    pool: Pool, stragglers: Iterable[Straggler], ends: Callable[[], Mapping[str, End]], labels: Any
) -> None:
    """Raise if a new append may repeat one that has landed. A later call is not refused for it."""
    landed = [
        it for it in stragglers if it.may_be_repeated_by(ends(), labels) and it.receipt in pool
    ]
    for each in landed:
        each.forget()
    if landed:
        raise Error(
            f"a delayed append to {landed[0].dataset[1]!r} has landed although its computation "
            "failed, and these may be the same rows, so they were not added; look again, and call "
            "`write_dataset` again if they are still missing"
        )

"""The places of the sources along one dimension. No I/O."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from saltpan.transfer._survey import Summary


class Run(NamedTuple):
    """Consecutive positions of the dataset, which a source has from its own `offset` on."""

    start: int
    stop: int
    offset: int

    def clipped(self, start: int, stop: int) -> "Run":
        """The part of it between two positions. It is empty unless its start is before its stop."""
        start = max(start, self.start)
        return Run(start, min(stop, self.stop), self.offset + start - self.start)


Runs = tuple[Run, ...] | None
"""Those of one source along one dimension. `None` if it has no place along that."""


@dataclass
class Axis:
    """One dimension along which sources are joined."""

    dim: str
    length: int
    runs: list[Runs]
    """For each source."""
    is_tiled: bool = False
    """Whether a model's attributes gave the places."""
    key: str | None = None
    """The path of the variable that gave them, if one did."""
    has_steps: bool = False
    """Whether even equal values may not come twice unasked. Along others, tiles share edges."""
    doubt: str | None = None
    """Why steps with equal keys may differ all the same, and the remedy."""
    disorder: str | None = None
    """Where the key is not monotonic, and the remedy. Another grid may be the cause."""
    rounded: list[str] = field(default_factory=list)
    """The key, if `--lossy` changes it, so that different steps may look the same."""
    ranks: Mapping[int, int] = field(default_factory=dict)
    """The order of the sources, by their numbers, if it is that of their names."""

    def show(self, position: int, sources: Sequence[Summary]) -> str:
        """A position, for a message."""
        for source, runs in zip(sources, self.runs, strict=True):
            for run in runs or ():
                if self.key and run.start <= position < run.stop:
                    labels = source.labels[self.dim][self.key]
                    return f"{self.key} {labels.show(position - run.start + run.offset)}"
        return f"{self.dim} number {position}"

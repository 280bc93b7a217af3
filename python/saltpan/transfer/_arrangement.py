"""Files as boxes of the variables of one dataset. No I/O.

Each file has a place along each joined dimension (`_placing`). So it gives a box of each variable
that it has, and the boxes of a variable may overlap, or leave gaps (`_coverage`). A series in time,
a model's tiles, a file for each variable and an ensemble are all cases of that. A dataset that is
appended to is one more source.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any

from saltpan.transfer import _fitting, _placing
from saltpan.transfer._coverage import Box, Cover, Piece
from saltpan.transfer._rules import Rules
from saltpan.transfer._survey import Form, Summary


class Arrangement:
    """Raises `ValueError` if the sources' descriptions do not fit together.

    Attributes:
        sources: The stored dataset, if there is one, and then the files in the order given.
        lead: The dimension that an append lengthens.
        dims: The dimensions of each variable in the dataset.
        covers: Each is shared by the variables that it names.
    """

    def __init__(self, sources: Sequence[Summary], rules: Rules) -> None:
        self.sources, self.rules = sources, rules
        self.stored = sources[0] if sources[0].is_stored else None
        self.holders = _fitting.holders_of(sources)
        _fitting.check_meanings(sources, self.holders)
        self.lead, self.axes = _placing.lead_dim(sources, rules), _placing.place(sources, rules)
        self.dims = _fitting.dimensions(sources, self.holders, self.axes, rules)
        _fitting.check_pointers(sources, self.holders, self.axes)
        _fitting.check_loose_bounds(sources, self.holders, self.axes, rules)
        self.covers = [*self._covers()]
        self.cover_of = {path: cover for cover in self.covers for path in cover.paths}

    def form(self, path: str) -> Form:
        """A variable's first."""
        return self.sources[self.holders[path][0][0]].forms[path]

    def shape(self, path: str) -> tuple[int, ...]:
        """A variable's, in the dataset."""
        form = self.form(path)
        own = (n for dim, n in zip(form.dims, form.shape, strict=True) if dim not in self.axes)
        return tuple(
            self.axes[dim].length if dim in self.axes else next(own) for dim in self.dims[path]
        )

    def whole_box(self, path: str, box: Box) -> Box:
        """One along all of a variable's axes, from one along those that are joined."""
        joined, sizes = iter(box), zip(self.dims[path], self.shape(path), strict=True)
        return tuple(next(joined) if dim in self.axes else (0, n) for dim, n in sizes)

    def span_of_files(self) -> range:
        """The steps of the lead dimension, from the files' first to their last."""
        runs = self.axes[self.lead].runs[bool(self.stored) :] if self.lead else []
        edges = [edge for each in {*runs} for run in each or () for edge in run[:2]]
        end = self.stored.sizes.get(self.lead or "", 0) if self.stored else 0
        return range(min(edges, default=end), max(edges, default=end))

    def meet(self, one: int, other: int, but_for: str | None = None) -> bool:
        """Whether two sources overlap along every dimension, and not only along a variable's."""
        for axis in (each for each in self.axes.values() if each.dim != but_for):
            ours, theirs = axis.runs[one], axis.runs[other]
            pairs = itertools.product(ours or (), theirs or ())
            if ours and theirs and not any(a.start < b.stop and b.start < a.stop for a, b in pairs):
                return False
        return True

    def show(self, dims: Sequence[str], position: Sequence[int]) -> str:
        """A place, for a message."""
        pairs = zip(dims, position, strict=True)
        return ", ".join(self.axes[dim].show(at, self.sources) for dim, at in pairs)

    def _covers(self) -> Iterator[Cover]:
        joined = {path: [it for it in dims if it in self.axes] for path, dims in self.dims.items()}
        most = max(map(len, joined.values()), default=0)
        families: defaultdict[Any, list[str]] = defaultdict(list)
        for path, sets in self.holders.items():
            is_grid = self.form(path).is_coordinate or len(joined[path]) < max(most, 1)
            is_fixed = is_grid and not (self.rules.overlap and self.lead in joined[path])
            # Of a grid that comes in several types, the most precise is kept.
            ranks = [
                -self.sources[it[0]].forms[path].coding.dtype.itemsize * is_fixed for it in sets
            ]
            kinds = tuple((rank - min(ranks), it[0]) for rank, it in zip(ranks, sets, strict=True))
            families[tuple(joined[path]), is_grid, kinds, path in self.sources[0].stale].append(
                path
            )
        named = self.axes[self.lead].ranks if self.lead else {}
        for (dims, is_grid, kinds, is_stale), paths in families.items():
            sets = self.holders[paths[0]]
            rank = {n: kind[0] for kind, it in zip(kinds, sets, strict=True) for n in it}
            is_reversed = self.rules.overlap == "last" and (self.lead in dims or not is_grid)
            order = sorted(
                rank, key=lambda n: (not self.sources[n].is_stored, rank[n], named.get(n, 0), n)
            )
            if is_stale and not is_reversed:
                order = [*order[1:], order[0]]  # The stored dataset gives way.
            pieces = self._pieces(paths, dims, order, -1 if is_reversed else 1)
            lengths = {dim: self.axes[dim].length for dim in dims}
            yield Cover(paths, lengths, [*pieces], is_grid=is_grid)

    def _pieces(
        self, paths: Sequence[str], dims: Sequence[str], order: Sequence[int], step: int
    ) -> Iterator[Piece]:
        """Leaves out a file whose checksums show that an earlier one gives just the same."""
        seen = set()
        for number in order[::step]:
            source = self.sources[number]
            runs = tuple(self.axes[dim].runs[number] or () for dim in dims)
            if all(path in source.checksums for path in paths):
                values = (runs, *((source.checksums[it], source.forms[it].coding) for it in paths))
                if values in seen:
                    continue
                seen.add(values)
            for each in [*itertools.product(*runs)][::step]:
                if all(run.start < run.stop for run in each):
                    yield Piece(number, each)

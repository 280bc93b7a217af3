"""What an import does to a stored dataset, all in one commit: more steps, and more variables."""

import contextlib
from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from saltpan import _dataset, _encoding, _locks, _staging
from saltpan._advice import option
from saltpan._cf import LIMITS
from saltpan._dataset import Dataset, Variable
from saltpan._meaning import Meaning
from saltpan._staging import Stage
from saltpan.array import Array
from saltpan.errors import Refused
from saltpan.snapshot import Snapshot
from saltpan.transfer._arrangement import Arrangement
from saltpan.transfer._coding import Coding
from saltpan.transfer._copying import OpenRange, SourceError, tile_shape, tiles
from saltpan.transfer._coverage import Box
from saltpan.transfer._inheriting import Inherited
from saltpan.transfer._mosaic import inside, shape_of, slices_of
from saltpan.transfer._overlaps import MapFunction

Convert = Callable[[NDArray[Any], object, str, Coding, Coding], NDArray[Any]]
Index = Callable[[OpenRange, Variable, Box], None]

_COPIED_BYTES, _SCANNED_BYTES = 4 << 20, 256 << 20


def changed_paths(arrangement: Arrangement) -> list[str]:
    """The variables that an import makes, lengthens or writes over."""
    stored, grown = arrangement.stored, _grown_dim(arrangement)
    written = {id(it) for it in arrangement.covers if any(piece.source for piece in it.owned)}
    return [
        path
        for path, dims in arrangement.dims.items()
        if not stored
        or path not in stored.forms
        or grown in dims
        or id(arrangement.cover_of[path]) in written
    ]


def _grown_dim(arrangement: Arrangement) -> str | None:
    lead, stored = arrangement.lead, arrangement.stored
    if not (lead and stored and lead in stored.sizes):
        return None
    return lead if arrangement.axes[lead].length > stored.sizes[lead] else None


class Append:
    """The changes that the variables of `layout` make to a stored dataset.

    They are staged at their whole lengths, with only the files' values. New variables are then
    moved in. Stored ones take over the staged steps' bytes, or get a copy of them if the commit
    changes anything else. But an array can only grow in place along its first axis, and in the
    coding that it has. Otherwise the stored values are copied to the staged array, which replaces
    it.

    Attributes:
        start: The files' first step.
    """

    def __init__(self, arrangement: Arrangement, stored: Dataset, layout: Dataset) -> None:
        self._stored, self._layout, self._rules = stored, layout, arrangement.rules
        self._olds = {each.path: each for each in stored.variables}
        self._changed = [each for each in layout.variables if each.path in self._olds]
        self._new = [each for each in layout.variables if each.path not in self._olds]
        self._dim, self.start = _grown_dim(arrangement), arrangement.span_of_files().start
        self._overwritten = [
            (it, box) for it in self._changed for box in self._over(arrangement, it)
        ]
        self._is_rewritten = any(
            (self._dim and each.axis(self._dim)) or len({*self._codings(each)}) > 1
            for each in self._changed
        )
        self._widened: list[Variable] = []
        self._in_place: set[str] = set()
        lead, name = arrangement.lead, arrangement.sources[0].source
        is_beside = lead is not None and self.start < arrangement.sources[0].sizes.get(lead, 0)
        self._compared = [
            each
            for each in stored.variables
            if len(arrangement.holders[each.path]) > 1 and (is_beside or each.axis(lead) is None)
        ]
        if lead is None and not layout.variables:
            raise ValueError(
                f"{name} has all that the files give; to add steps, say which dimension to join "
                "along, such as `--along time`"
            )
        self._fitted = [it for it in stored.variables if len(arrangement.holders[it.path]) > 1]
        for each in (it for it in self._changed if isinstance(self._olds[it.path], Inherited)):
            raise ValueError(
                f"the files would change {self._olds[each.path].data.name!r}, which other groups "
                "share; append files of the whole dataset, with that variable in the same group"
            )
        if self._is_rewritten and self._overwritten:
            raise ValueError(
                f"{name} would have to be rewritten, and cannot have steps replaced in the same "
                "commit; pass `--overlap first`, and afterwards append the files once more with "
                "`--overlap last`"
            )

    @property
    def _is_moved(self) -> bool:
        """Whether no byte is copied. A commit that moves bytes can change no existing entry."""
        if self._is_rewritten or self._overwritten or self._widened or self._new:
            return False
        pairs = [(self._olds[each.path], each) for each in self._changed]
        return all(new.nbytes > old.nbytes and _bytes_alike(old, new) for old, new in pairs)

    @property
    def copied_bytes(self) -> int:
        """What the commit writes, beside what is staged."""
        if self._is_moved:
            return 0
        if self._is_rewritten:
            return sum(self._olds[each.path].nbytes for each in self._changed)
        copied = (each for each in self._changed if each.path not in self._in_place)
        return sum(each.nbytes - self._olds[each.path].nbytes for each in copied)

    @property
    def why_copied(self) -> str:
        """Explains `copied_bytes`, for a message."""
        return (
            "the dataset is rewritten"
            if self._is_rewritten
            else "this append changes more than the length, and so copies its staged steps"
        )

    def leave_in_place(self, paths: Collection[str]) -> set[str]:
        """Those of these variables whose new steps the commit itself must point at the files."""
        if self._is_moved:
            return set()
        self._in_place = {each.path for each in self._changed if each.path in paths}
        if self._in_place and self._is_rewritten:
            raise ValueError(
                "this append would rewrite the whole dataset, since it recodes a variable or "
                "lengthens an axis that is not the first; import all the files in place anew"
            )
        return self._in_place

    def widen_valid_ranges(self, arrangement: Arrangement, mapper: MapFunction) -> None:
        """Let stored variables take the files' ranges, where that makes no stored value valid."""
        for each in (it for it in self._changed if it.path not in self._rules.recode):
            old, (coding, _) = self._olds[each.path], self._codings(each)
            holders = (arrangement.sources[it[0]] for it in arrangement.holders[each.path])
            wider = coding.widened([source.forms[each.path].coding for source in holders])
            if wider == coding:
                continue
            parts = _slabs(tuple((0, length) for length in old.shape), old, _SCANNED_BYTES)
            if all(mapper(partial(_reads_alike, old, coding, wider), parts)):
                each.attrs = each.attrs | {
                    key: wider.attrs[key] for key in LIMITS & wider.attrs.keys()
                }
                self._widened.append(each)

    def publish(
        self, stage: Stage, name: str, arrays: Mapping[str, Array], convert: Convert, index: Index
    ) -> None:
        """Commit it. `arrays` are the staged ones, by path. `index` writes what stays in files."""
        for each in (it.data for it in (*self._compared, *self._widened)):
            stage.revision.expect(each._id, each.name, bytes=each.version)
        if self._is_rewritten:
            changing = self._replacing(stage, name, arrays, convert)
        elif self._is_moved:
            changing = self._moving(stage, arrays)
        else:
            changing = self._writing_in_place(stage, arrays, index)
        with changing, _locks.publish_lock(stage.pool, name, stage.revision):
            # The commit holds only if the dimensions are as the files were checked against.
            sizes: dict[str, int | None] = {}
            for each in self._layout.variables if self._overwritten else self._new:
                sizes.update(zip(each.dims or (), each.shape, strict=False))
            sizes |= {self._dim: None} if self._dim else {}
            seen = [it for it in self._stored.variables if not isinstance(it, Inherited)]
            now = _staging.expect_lengths(stage.revision, stage.pool, name, seen, sizes)
            self._expect_meanings(stage, now)
            if self._new:
                if now is None or name not in now.groups:
                    raise Refused(f"{name!r} was moved or deleted meanwhile; import again")
                stage.graft([arrays[each.path] for each in self._new], now.groups)
            stage.revision.commit()

    def _expect_meanings(self, stage: Stage, now: Snapshot | None) -> None:
        """The files were fitted to stored units and codings. A new `history` is no obstacle."""
        for then in (each.data for each in self._fitted):
            array = now.get(then.name, then) if now else then
            if key := Meaning.of(then._describe()).change(Meaning.of(array._describe())):
                raise Refused(f"the `{key}` of {then.name!r} changed meanwhile; import again")
            stage.revision.expect(then._id, then.name, entry=array.version)

    def _codings(self, variable: Variable) -> tuple[Coding, Coding]:
        """As it is stored, and as it is to be."""
        old = self._olds[variable.path]
        return Coding.of(old, self._stored), Coding.of(variable, self._layout)

    def _over(self, arrangement: Arrangement, variable: Variable) -> Iterator[Box]:
        """Where the files' values replace stored ones."""
        if self._rules.overlap != "last":
            return
        path, groups = variable.path, np.zeros(len(arrangement.sources), np.int32)
        groups[0] = -1
        for box in arrangement.cover_of[path].boxes_by_group(groups, fills_rows=False).get(0, ()):
            spans = zip(arrangement.whole_box(path, box), self._olds[path].shape, strict=True)
            if min(shape_of(old := tuple((a, min(b, n)) for (a, b), n in spans)), default=1) > 0:
                yield old

    def _moving(
        self, stage: Stage, arrays: Mapping[str, Array]
    ) -> contextlib.AbstractContextManager[None]:
        for each in self._changed:
            old = self._olds[each.path]
            stage.revision.move_bytes(arrays[each.path]._id, old.data._id, old.shape[0])
        return stage.revision.carried_by(stage.pool.batch())

    @contextlib.contextmanager
    def _writing_in_place(
        self, stage: Stage, arrays: Mapping[str, Array], index: Index
    ) -> Iterator[None]:
        live = {each.path: _dataset.reopen(each.data) for each in self._changed}
        parts = [(it, box, live[it.path].write(slices_of(box))) for it, box in self._overwritten]
        for each in (it for it in self._changed if it.shape != self._olds[it.path].shape):
            start, stop = self._olds[each.path].shape[0], each.shape[0]
            box = ((start, stop), *((0, length) for length in each.shape[1:]))
            parts.append((each, box, live[each.path].append(stop - start)))
        for each in self._widened:
            text = each.data._describe().attrs
            attrs = _encoding.decode_attrs(text) | {
                k: each.attrs[k] for k in LIMITS & each.attrs.keys()
            }
            stage.revision.set_attrs(each.data.name, _encoding.encode_attrs(attrs), replacing=text)
        if not parts:
            yield
            return
        transaction = stage.pool.transaction(*(declared for _, _, declared in parts))
        with stage.revision.carried_by(transaction):
            for number, (each, box, _) in enumerate(parts):
                if each.path in self._in_place:
                    index(OpenRange(transaction, number), each, box)
                    continue
                slabs = map(slices_of, _slabs(box, each, _COPIED_BYTES))
                transaction._write_all(map(arrays[each.path].__getitem__, slabs), number)
            yield

    def _replacing(
        self, stage: Stage, name: str, arrays: Mapping[str, Array], convert: Convert
    ) -> contextlib.AbstractContextManager[None]:
        by_name = {each.data.name: (each.path, self._codings(each)) for each in self._changed}

        def recode(array: Array, raw: NDArray[Any]) -> NDArray[Any]:
            path, (old, new) = by_name[array.name]
            if "chunks" not in self._olds[path].storage:  # No file gave it, so it has no defaults.
                old, new = (replace(each, has_default_fill=False) for each in (old, new))
            values = convert(raw, repr(name), path, old, new)
            # A program may have stored it since the import, and xarray shows it as a number.
            if path not in self._rules.lossy and (fill := old.changed_default(raw, values)):
                raise SourceError(
                    f"{path!r} of {name!r}: {fill} may be a value, or netCDF's mark of an "
                    f"unwritten element; pass {option('--lossy', path)} to take it for that mark"
                )
            return values

        return stage.copying_in([(each.data, arrays[each.path]) for each in self._changed], recode)


def _bytes_alike(old: Variable, new: Variable) -> bool:
    """Whether equal bytes, and unwritten ones, mean the same in both."""
    fills = (_encoding.encode_fill(it.fill_value, it.attrs, it.dtype) for it in (old, new))
    return (old.dtype, old.scratch) == (new.dtype, new.scratch) and len({*fills}) == 1


def _slabs(box: Box, variable: Variable, most_bytes: int) -> Iterator[Box]:
    """Consecutive parts of a box."""
    shape = tile_shape(shape_of(box), variable.dtype.itemsize, None, most_bytes)
    return (inside(box, tile) for tile in tiles(shape_of(box), shape))


def _reads_alike(variable: Variable, one: Coding, other: Coding, box: Box) -> bool:
    slabs = map(slices_of, _slabs(box, variable, _COPIED_BYTES))
    return all(one.reads_alike(variable.read(slab), other) for slab in slabs)

"""The labels along a joined dimension: numbers, times and text, in a form that can be compared."""

from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from saltpan._dataset import Variable
from saltpan.transfer import _dates
from saltpan.transfer._coding import Coding
from saltpan.transfer._copying import read_tile

_BLOCK_STEPS = 1 << 14


@dataclass(frozen=True, eq=False)
class Labels:
    """One variable's values along the dimension."""

    raw: NDArray[Any]
    coding: Coding
    format: str | None = None
    """That of `strptime`, for dates in text."""

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Labels) and self._identity == other._identity

    def __hash__(self) -> int:
        return hash(self._identity)

    @property
    def _identity(self) -> tuple[Any, ...]:
        return self.coding, self.format, self.raw.dtype, self.raw.tobytes()

    @classmethod
    def of(
        cls, variable: Variable, coding: Coding, dim: str, source: str, format: str | None
    ) -> "Labels | None":
        """`None` unless it has one value for each step. A scalar labels its file's only step."""
        is_scalar = variable.axis(dim) is None
        is_spelled = variable.dtype == "S1" and len(variable.shape) == 2 - is_scalar
        if len(variable.shape) != 1 + is_spelled - is_scalar or variable.axis(dim):
            return None
        raw = read_tile(variable, (slice(None),) * len(variable.shape), source)
        raw = raw[None] if is_scalar else raw
        return cls(_joined(raw) if is_spelled else raw, coding, format)

    @cached_property
    def values(self) -> list[Any]:
        """They can be compared with those of other files. A missing one is `None`."""
        if self.is_text:
            texts = map(_decoded, self.raw.tolist())
            return [_dates.parse(each, self.format) or each or None for each in texts]
        if self.raw.dtype.kind == "M":
            seconds = self.raw.astype("M8[s]")
            parts = seconds.astype("i8").tolist(), (self.raw - seconds).astype("m8[ns]").tolist()
            return [None if ns is None else s * 10**9 + ns for s, ns in zip(*parts, strict=True)]
        return self.coding.labels(self.raw)

    @cached_property
    def numbers(self) -> NDArray[np.complex128]:
        """The `values` of numeric labels, or NaN.

        Times in nanoseconds fit no real type. So each is the nearest float, with the rest as its
        imaginary part, which NumPy sorts second.
        """
        numbers = np.empty(len(self.raw), complex)
        for at in range(0, len(numbers), _BLOCK_STEPS):
            block = slice(at, at + _BLOCK_STEPS)
            numbers[block] = [
                np.nan if n is None else complex(n, n - type(n)(float(n)))
                for n in self[block].values
            ]
        return numbers

    def __getitem__(self, steps: slice) -> "Labels":
        return replace(self, raw=self.raw[steps])

    @property
    def first_name(self) -> str | None:
        """The first text that is no date. Such names have no order."""
        texts = self.values if self.is_text else ()
        return next((each for each in texts if isinstance(each, str)), None)

    @property
    def has_an_order(self) -> bool:
        """Whether they are numbers or dates."""
        return self.is_numeric or self.has_dates

    @property
    def is_numeric(self) -> bool:
        """Whether they are real numbers, or NumPy's times."""
        return self.raw.dtype.kind in "iufM"

    @property
    def is_text(self) -> bool:
        """Whether they are strings."""
        return self.raw.dtype.kind in "SU"

    @property
    def has_dates(self) -> bool:
        """Whether they are times that mean the same in every file."""
        if self.is_text:
            return self.first_name is None
        return self.coding.has_a_date or self.raw.dtype.kind == "M"

    @property
    def are_times(self) -> bool:
        """Whether they are dates, or have units of time."""
        return self.has_dates or self.coding.has_time_units

    def show(self, position: int) -> str:
        """One of them, for a message."""
        if self.is_text:
            return repr(_decoded(self.raw[position]))
        if self.raw.dtype.kind == "M":
            return str(self.raw[position])
        return self.coding.show(self.raw[position : position + 1])


def _joined(letters: NDArray[Any]) -> NDArray[Any]:
    return np.array([row.tobytes() for row in letters], "S")


def _decoded(text: str | bytes) -> str:
    text = text.decode(errors="backslashreplace") if isinstance(text, bytes) else text
    return str(text).partition("\0")[0].strip()

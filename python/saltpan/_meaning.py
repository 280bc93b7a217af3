"""What a stored array must keep while a write that was planned for it is under way."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any

from saltpan import _cf, _encoding, _native

_DEFAULTED = (*_cf.CODING, "calendar")
"""The absence of one of these has a meaning too."""


@dataclass(frozen=True)
class Meaning:
    """The axes and attributes by which a write encodes values for an array, or reads its labels."""

    name: str
    dims: tuple[str, ...]
    attrs: dict[str, Any]

    @classmethod
    def of(cls, array: _native.ArrayInfo) -> Meaning:
        """Those that an array has."""
        attrs = _encoding.decode_attrs(array.attrs)
        kept = {key: attrs[key] for key in (*_cf.CODING, *_cf.MEANING) if key in attrs}
        return cls(array.name, (*(array.dims or ()),), kept)

    def change(self, now: Meaning) -> str | None:
        """What has become different, if anything. Saying more of a value is no change."""
        if self.dims and now.dims != self.dims:
            return "dims"
        changed = _cf.difference(self.attrs, now.attrs, _DEFAULTED)
        return changed or _cf.conflict(self.attrs, now.attrs)

"""Describes a job's nameless snapshots to its guard, since a step may first use one much later."""

from saltpan import _cf, _encoding, _native
from saltpan._node import watched_pins


def describe() -> None:
    """The program is about to enter a loop."""
    pins = sorted(watched_pins, key=lambda pin: pin.version)
    nodes = [(pin.place or 0, *it) for pin in pins for it in pin.nodes.items()]
    _native.set_pinned([(place, name, _aspects(info)) for place, name, info in nodes])


def _aspects(info: _native.ArrayInfo | _native.GroupInfo) -> tuple[int, int, int, int]:
    attrs = _encoding.decode_attrs(info.attrs)
    meaning = {key: attrs[key] for key in (*_cf.CODING, *_cf.MEANING) if key in attrs}
    rows = next(iter(getattr(info, "shape", ())), 0)
    return info.id, rows, _digest(info.attrs), _digest(_encoding.encode_attrs(meaning))


def _digest(text: str) -> int:
    return _native.hash_bytes(ascii(text).encode(), 0)

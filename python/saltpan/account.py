"""A job's account of its own run."""

_BINARY_UNITS = ("B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB")
_SECONDS_PER_UNIT = {"ns": 1e-9, "us": 1e-6, "ms": 1e-3}


def format_bytes(count: int) -> str:
    """A size such as `1.5 GiB`."""
    power = min(max(count.bit_length() - 1, 0) // 10, len(_BINARY_UNITS) - 1)
    return f"{count / 1024**power:.4g} {_BINARY_UNITS[power]}"


class Account(dict[str, int]):
    """Counters for one connection: hits by tier, time stalled, prefetch wasted.

    Print it for a table. Subtract an earlier one for the account of a phase.
    """

    def __sub__(self, earlier: "Account") -> "Account":
        return Account({name: count - earlier.get(name, 0) for name, count in self.items()})

    def __str__(self) -> str:
        rows = [_row(name, count) for name, count in self.items()]
        width = max((len(label) for label, _ in rows), default=0)
        return "\n".join(f"{label:<{width}}  {value:>10}" for label, value in rows)


def _row(name: str, count: int) -> tuple[str, str]:
    *words, unit = name.split("_")
    if unit == "bytes":
        return " ".join(words), format_bytes(count)
    if unit in _SECONDS_PER_UNIT:
        return " ".join(words), f"{count * _SECONDS_PER_UNIT[unit]:.3f} s"
    return " ".join([*words, unit]), f"{count:,}"

"""A job's account of its own run."""

_BINARY_UNITS = ("B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB")
_LABELS = {
    "hit_memory_bytes": "read from this node's memory",
    "hit_peer_memory_bytes": "  from a peer's memory",
    "hit_flash_cache_bytes": "  from this node's flash cache",
    "hit_local_flash_bytes": "  from this node's flash",
    "hit_peer_flash_bytes": "  from peers' flash",
    "hit_zeros_bytes": "  never written, so zeros",
    "program_written_bytes": "written",
    "prefetched_blocks": "blocks fetched ahead",
    "prefetch_wasted_blocks": "  and never used",
    "prefetch_declined_blocks": "blocks not fetched ahead, for want of room",
    "faults": "faults",
    "refaults": "  on bytes evicted just before",
    "stalled_us": "stalled, summed over threads",
}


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
        names = [name for name in _LABELS | self if name in self]
        rows = [(_LABELS.get(name, name), _format_count(name, self[name])) for name in names]
        width = max((len(label) for label, _ in rows), default=0)
        return "\n".join(f"{label:<{width}}  {text:>10}" for label, text in rows)


def _format_count(name: str, count: int) -> str:
    if name.endswith("_bytes"):
        return format_bytes(count)
    return f"{count / 1e6:.3f} s" if name.endswith("_us") else f"{count:,}"

"""A phase's limit: the longer of its arithmetic and the least flash traffic that its layout allows.

Everything here errs toward a shorter limit, and so toward a worse ratio for the pool: every byte
of every node's memory counts as cache, and halos, checksums and the directory are free.
"""

from statistics import median

# Bytes on flash for each byte saved: three copies, or Reed-Solomon with two parity shards.
LAYOUTS = {"3 copies": 3.0} | {f"Reed-Solomon {k}+2": (k + 2) / k for k in range(2, 17)}


def layout(campaign: dict) -> str:
    """The layout that a campaign used, told from what its load wrote: padding can only add."""
    pool = campaign["pool"]
    written = pool["counters"]["load"]["flash_written_bytes"] / pool["field_bytes"]
    possible = list(LAYOUTS)[: max(pool["settings"]["nodes"] - 2, 1)]
    return next((name for name in possible if LAYOUTS[name] <= written), possible[-1])


def traffic_s(disk: dict, read_bytes: float, written_bytes: float) -> float:
    """The least time for this traffic, overlapping reads with writes if the disk gains by it."""

    def with_overlap(read_rate: float, write_rate: float) -> float:
        both_s = min(read_bytes / read_rate, written_bytes / write_rate)
        return both_s + in_turn(
            read_bytes - both_s * read_rate, written_bytes - both_s * write_rate
        )

    def in_turn(read: float, written: float) -> float:
        return read / disk["read_bytes_per_s"] + written / disk["write_bytes_per_s"]

    overlapped = [with_overlap(*rates) for rates in disk["trials"]["both"]]
    return min(in_turn(read_bytes, written_bytes), *overlapped)


def phase_limits(campaign: dict, disk: dict, plain: dict, memory_bytes: int) -> dict:
    """The seconds of arithmetic and of flash traffic in each phase of a campaign with no losses."""
    settings, field = campaign["pool"]["settings"], campaign["pool"]["field_bytes"]
    sweeps = settings["sweeps"]
    saves = -(-sweeps // 10) if settings["scratch"] else sweeps
    uncached = max(field - settings["nodes"] * memory_bytes, 0)
    written = saves * field * LAYOUTS[layout(campaign)] + (sweeps - saves) * uncached

    def arithmetic_s(job: str) -> float:
        # The median leaves out the first touch of fresh pages.
        return sweeps * median(sweep["seconds"] for sweep in plain[f"{job}_sweeps"])

    return {
        "stencil": {
            "arithmetic_s": arithmetic_s("stencil"),
            "flash_s": traffic_s(disk, sweeps * uncached, written),
        },
        # The density scan and the sections could ride along with one of k-means's sweeps.
        "analyses": {
            "arithmetic_s": arithmetic_s("clustering"),
            "flash_s": traffic_s(disk, sweeps * uncached, 0),
        },
    }

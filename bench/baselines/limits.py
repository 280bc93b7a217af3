"""A phase's limit: the longer of its arithmetic and the least flash traffic that its layout allows.

Everything here errs toward a shorter limit, and so toward a worse ratio for the pool: every byte
of every node's memory counts as cache, and halos, checksums and the directory are free.
"""

from statistics import median

DEFAULT_DATA_SHARDS = 6
PARITY_SHARDS = 2


def data_shards(campaign: dict) -> int:
    """How many of a large extent's shards are data. With one, the others are copies."""
    settings = campaign["pool"]["settings"]
    given = dict(setting.split("=", 1) for setting in settings["set"])
    wanted = int(given.get("data_shards", DEFAULT_DATA_SHARDS))
    return max(min(wanted, settings["nodes"] - PARITY_SHARDS), 1)


def layout(campaign: dict) -> str:
    data = data_shards(campaign)
    return f"Reed-Solomon {data}+{PARITY_SHARDS}" if data > 1 else "3 copies"


def compression(campaign: dict, phase: str) -> float:
    """How many of the field's bytes each stored byte stood for in a phase."""
    stencil, analyses = (campaign["pool"]["counters"][name] for name in ("stencil", "analyses"))
    written = stencil.get("extents_plain_bytes", 1) / stencil.get("extents_stored_bytes", 1)
    if phase == "stencil":
        return written
    # The last sweep is smoother than the average one, which shows in what reading it cost.
    delivered = sum(analyses.get(f"hit_{tier}_flash_bytes", 0) for tier in ("local", "peer"))
    return max(written, delivered / analyses.get("flash_read_bytes", 1))


def least_traffic(campaign: dict, memory_bytes: int, compressed: bool) -> dict:
    """The bytes that each phase of a campaign with no losses must read from flash, and write.

    Without `compressed`, these are of a pool that stores and caches every byte as it is.
    """
    settings, field = campaign["pool"]["settings"], campaign["pool"]["field_bytes"]
    sweeps = settings["sweeps"]
    saves = -(-sweeps // 10) if settings["scratch"] else sweeps
    expansion = 1 + PARITY_SHARDS / data_shards(campaign)

    def traffic(phase: str) -> tuple[float, float]:
        stored = field / (compression(campaign, phase) if compressed else 1)
        uncached = max(stored - settings["nodes"] * memory_bytes, 0)
        written = saves * stored * expansion + (sweeps - saves) * uncached
        return sweeps * uncached, written if phase == "stencil" else 0

    return {phase: traffic(phase) for phase in ("stencil", "analyses")}


def phase_limits(
    campaign: dict, disk: dict, mix: dict, plain: dict, memory_bytes: int, compressed: bool = True
) -> dict:
    """The seconds of arithmetic and of flash traffic in each phase."""
    sweeps = campaign["pool"]["settings"]["sweeps"]
    traffic = least_traffic(campaign, memory_bytes, compressed)
    # A disk that reads and writes at once gives less than its two peak rates would suggest.
    rates = {
        "stencil": mix["bytes_per_s"]["compressed" if compressed else "uncompressed"],
        "analyses": disk["read_bytes_per_s"],
    }

    def flash_s(phase: str) -> float:
        return sum(traffic[phase]) / rates[phase]

    def arithmetic_s(job: str) -> float:
        # The median leaves out the first touch of fresh pages.
        return sweeps * median(sweep["seconds"] for sweep in plain[f"{job}_sweeps"])

    return {
        "stencil": {
            "arithmetic_s": arithmetic_s("stencil"),
            "flash_s": flash_s("stencil"),
        },
        # The density scan and the sections could ride along with one of k-means's sweeps.
        "analyses": {
            "arithmetic_s": arithmetic_s("clustering"),
            "flash_s": flash_s("analyses"),
        },
    }

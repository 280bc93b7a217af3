"""Each figure that is reported: which measurements it needs, its formula, and its target."""

import inspect
import math
from collections.abc import Callable
from dataclasses import dataclass
from statistics import median

import numpy as np

from . import limits


@dataclass(frozen=True)
class Row:
    """`formula` takes one run's measurements, by name. `group` selects it on the command line."""

    group: str
    title: str
    formula: Callable[..., float]
    at_most: float | None = None
    at_least: float | None = None

    @property
    def needs(self) -> list[str]:
        return list(inspect.signature(self.formula).parameters)

    def values(self, results: dict) -> list[float]:
        """One for each run that has all that it needs."""
        runs = [run | {"setup": results["setup"]} for run in results["runs"]]
        complete = [run for run in runs if all(name in run for name in self.needs)]
        return [self.formula(*(run[name] for name in self.needs)) for run in complete]

    def is_met(self, value: float) -> bool | None:
        if self.at_most is not None:
            return value <= self.at_most
        return None if self.at_least is None else value >= self.at_least

    @property
    def target(self) -> str:
        if self.at_most is not None:
            return f"≤ {self.at_most:g}"
        return "" if self.at_least is None else f"≥ {self.at_least:g}"


ROWS: list[Row] = []


def row(group: str, title: str, **target: float) -> Callable[[Callable[..., float]], None]:
    return lambda formula: ROWS.append(Row(group, title, formula, **target))


def p99(seconds: list[float]) -> float:
    return float(np.percentile(seconds, 99))


def both_phases(busy: dict, name: str) -> list[float]:
    return busy["stencil"][name] + busy["analyses"][name]


def limit_s(
    setup: dict, campaign: dict, disk: dict, mix: dict, plain: dict, compressed: bool = True
) -> dict[str, float]:
    phases = limits.phase_limits(campaign, disk, mix, plain, setup["memory_bytes"], compressed)
    return {phase: max(parts.values()) for phase, parts in phases.items()}


@row("disk", "The disk's direct read rate, GB/s")
def _(disk):
    return disk["read_bytes_per_s"] / 1e9


@row("disk", "The disk's synced write rate, GB/s")
def _(disk):
    return disk["write_bytes_per_s"] / 1e9


@row("campaign", "The campaign, s")
def _(campaign):
    return campaign["wall_s"]


@row("limit", "The campaign on plain memory, s")
def _(plain):
    return plain["wall_s"]


@row("limit", "The disk's rate for the stencil's mix of reads and synced writes, GB/s")
def _(campaign, mix):
    return mix["bytes_per_s"]["compressed"] / 1e9


@row("limit", "What the stencil got from the disk, GB/s")
def _(campaign):
    counters = campaign["pool"]["counters"]["stencil"]
    moved = counters["flash_read_bytes"] + counters["flash_written_bytes"]
    return moved / campaign["phases_s"]["stencil"] / 1e9


@row("limit", "The campaign's limit, s")
def _(setup, campaign, disk, mix, plain):
    return sum(limit_s(setup, campaign, disk, mix, plain).values())


@row("limit", "The campaign ÷ its limit", at_most=1.25)
def _(setup, campaign, disk, mix, plain):
    return campaign["wall_s"] / sum(limit_s(setup, campaign, disk, mix, plain).values())


@row("limit", "The campaign ÷ the limit of a pool that does not compress")
def _(setup, campaign, disk, mix, plain):
    limit = limit_s(setup, campaign, disk, mix, plain, compressed=False)
    return campaign["wall_s"] / sum(limit.values())


@row("limit", "The stencil's bytes ÷ what was stored of them, before parity")
def _(campaign):
    return limits.compression(campaign, "stencil")


@row("limit", "The stencil ÷ its limit")
def _(setup, campaign, disk, mix, plain):
    return campaign["phases_s"]["stencil"] / limit_s(setup, campaign, disk, mix, plain)["stencil"]


@row("limit", "The analyses ÷ their limit")
def _(setup, campaign, disk, mix, plain):
    return campaign["phases_s"]["analyses"] / limit_s(setup, campaign, disk, mix, plain)["analyses"]


@row("baseline", "The baseline commit's time ÷ ours")
def _(baseline, campaign):
    return baseline["wall_s"] / campaign["wall_s"]


@row("dask", "Dask + Zarr's time ÷ ours, with LZ4 or without if faster", at_least=2)
def _(dask, dask_lz4, campaign):
    return min(dask["wall_s"], dask_lz4["wall_s"]) / campaign["wall_s"]


@row("icechunk", "Dask + Icechunk's time ÷ ours, stencil")
def _(icechunk, campaign):
    return icechunk["phases_s"]["stencil"] / campaign["phases_s"]["stencil"]


@row("icechunk-commit", "Icechunk's 4 KiB commit ÷ ours, median")
def _(icechunk_commits, idle):
    return median(icechunk_commits) / median(idle["commit_s"])


@row("mmap", "MPI over mmap ÷ ours, reading phases", at_least=1.2)
def _(mmap, campaign):
    return mmap["phases_s"]["analyses"] / campaign["phases_s"]["analyses"]


@row("mmap", "MPI over mmap ÷ ours, stencil saving every sweep")
def _(mmap, campaign):
    return mmap["phases_s"]["stencil"] / campaign["phases_s"]["stencil"]


@row("mmap-scratch", "MPI over mmap ÷ ours, stencil on scratch arrays", at_least=1.2)
def _(mmap_scratch, scratch):
    return mmap_scratch["phases_s"]["stencil"] / scratch["phases_s"]["stencil"]


@row("read-rate", "Sweeps at 4 times memory ÷ the disk's read rate", at_least=0.9)
def _(field_4x, disk):
    sweep_s = median(sweep["seconds"] for sweep in field_4x["clustering_sweeps"])
    return field_4x["pool"]["field_bytes"] / sweep_s / disk["read_bytes_per_s"]


@row("read-rate", "Bytes really read from flash in those sweeps ÷ the same")
def _(field_4x, disk):
    read = field_4x["pool"]["counters"]["analyses"].get("flash_read_bytes", 0)
    return read / field_4x["phases_s"]["analyses"] / disk["read_bytes_per_s"]


@row("resident", "Sweeps of a resident view ÷ a plain array's rate", at_least=0.9)
def _(resident):
    return median(resident["plain_s"][1:]) / median(resident["view_s"][1:])


@row("write-rate", "Flash writes in the stencil ÷ the disk's synced rate", at_least=0.7)
def _(campaign, disk):
    written = campaign["pool"]["counters"]["stencil"]["flash_written_bytes"]
    return written / campaign["phases_s"]["stencil"] / disk["write_bytes_per_s"]


@row("write-rate", "Flash writes in the load, which reads nothing ÷ the same")
def _(campaign, disk):
    written = campaign["pool"]["counters"]["load"]["flash_written_bytes"]
    return written / campaign["phases_s"]["load"] / disk["write_bytes_per_s"]


@row("losses", "Two nodes killed ÷ none, with restart and repair", at_most=1.5)
def _(losses, campaign):
    return losses["pool"]["losses"]["wall_with_repair_s"] / campaign["wall_s"]


@row("barrier", "Barrier wait ÷ its sweep, worst", at_most=0.15)
def _(campaign):
    return campaign["barrier_wait"]["worst_ratio"]


@row("small-commit", "One synced 4 KiB write, median, ms")
def _(idle):
    return 1000 * median(idle["synced_write_s"])


@row("small-commit", "A 4 KiB commit ÷ a synced write, median", at_most=10)
def _(idle):
    return median(idle["commit_s"]) / median(idle["synced_write_s"])


@row("small-commit", "A 4 KiB commit ÷ a synced write, slowest 1% in a campaign", at_most=10)
def _(busy):
    return p99(both_phases(busy, "commit_s")) / p99(both_phases(busy, "synced_write_s"))


@row("overwrites", "A sweep after 100,000 overwrites ÷ a fresh one", at_most=1.25)
def _(overwrites):
    return median(overwrites["overwritten_s"]) / median(overwrites["fresh_s"])


@row("pooled", "Flash read after a job's first sweep on 2 nodes, MiB", at_most=0)
def _(pooled):
    return sum(pooled["flash_read_bytes"][1:]) / 2**20


@row("interactive", "A 4 KiB read on an idle pool, slowest 1%, ms")
def _(idle):
    return 1000 * p99(idle["read_s"])


@row("interactive", "A 4 KiB read beside the campaign's sweeps, slowest 1%, ms")
def _(busy):
    return 1000 * p99(both_phases(busy, "read_s"))


@row("interactive", "The disk's own 4 KiB read then, slowest 1%, ms")
def _(busy):
    return 1000 * p99(both_phases(busy, "direct_read_s"))


@row("prefetch", "Prefetched blocks unused, worst of 0.6 to 4 times memory, %", at_most=1)
def _(field_06x, field_12x, campaign, field_4x):
    phases = [c["pool"]["counters"] for c in (field_06x, field_12x, campaign, field_4x)]
    return 100 * max(
        gains.get("prefetch_wasted_blocks", 0) / gains.get("prefetched_blocks", 1)
        for counters in phases
        for gains in (counters["stencil"], counters["analyses"])
    )


@row("prefetch", "The analyses' flash reads ÷ the least if all memory were cache")
def _(setup, campaign):
    uncached = campaign["pool"]["field_bytes"] - setup["nodes"] * setup["memory_bytes"]
    read = campaign["pool"]["counters"]["analyses"].get("flash_read_bytes", 0)
    least = setup["sweeps"] * uncached / limits.compression(campaign, "analyses")
    return read / least if least > 0 else math.nan


@row("prefetch", "k-means's last sweep ÷ its second, worst of the same", at_most=1)
def _(field_06x, field_12x, campaign, field_4x):
    jobs = [c["clustering_sweeps"] for c in (field_06x, field_12x, campaign, field_4x)]
    return max(sweeps[-1]["seconds"] / sweeps[:2][-1]["seconds"] for sweeps in jobs)

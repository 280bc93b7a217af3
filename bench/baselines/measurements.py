"""Everything that can be measured, in the order of one run. Each checks its answers, or raises."""

import dataclasses
from collections.abc import Callable

from . import disk
from .peers import dask, mpi, stores
from .probes import latency, sweeps
from .setup import Setup


def _baseline(setup: Setup) -> dict:
    return dataclasses.replace(setup, command=setup.baseline, node_settings=()).campaign()


# A parameter after `setup` names an earlier measurement of the same run.
MEASUREMENTS: dict[str, Callable[..., object]] = {
    "disk": disk.measure,
    "plain": mpi.on_plain_memory,
    "campaign": lambda setup: setup.campaign(),
    "mix": disk.measure_mix,
    "baseline": _baseline,
    "losses": lambda setup: setup.campaign("--kill-two"),
    "mmap": mpi.over_mmap,
    "scratch": lambda setup: setup.campaign("--scratch"),
    "mmap_scratch": lambda setup: mpi.over_mmap(setup, scratch=True),
    "field_06x": lambda setup: setup.campaign(times_memory=0.6),
    "field_12x": lambda setup: setup.campaign(times_memory=1.2),
    "field_4x": lambda setup: setup.campaign("--read-only", times_memory=4),
    "resident": sweeps.resident,
    "pooled": sweeps.pooled,
    "overwrites": sweeps.after_overwrites,
    "idle": latency.idle,
    "busy": latency.during_campaign,
    "icechunk_commits": dask.small_commits,
    "dask": lambda setup: dask.with_store(setup, stores.Zarr),
    "dask_lz4": lambda setup: dask.with_store(setup, stores.CompressedZarr),
    "icechunk": lambda setup: dask.with_store(setup, stores.Icechunk),
}

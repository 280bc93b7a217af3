"""The baselines at a tiny scale: their answers are right, and the limit is worked out as told."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from bench.baselines import limits
from standins import COMMAND

ROOT = Path(__file__).parents[2]
GIB = 1 << 30


def test_a_limit_is_the_least_traffic_of_the_layout_at_the_disk_s_rate_for_that_mix():
    settings = {"nodes": 8, "sweeps": 30, "scratch": False, "set": []}
    counters = {"stencil": {}, "analyses": {}}
    pool = {"field_bytes": 4 * GIB, "settings": settings, "counters": counters}
    plain = {
        f"{job}_sweeps": [{"seconds": s} for s in (9, 1, 1)] for job in ("stencil", "clustering")
    }
    disk = {"read_bytes_per_s": 4 * GIB}

    def phases(mixed_rate):
        mix = {"bytes_per_s": {"compressed": mixed_rate}}
        return limits.phase_limits({"pool": pool}, disk, mix, plain, GIB // 4)

    assert limits.layout({"pool": pool}) == "Reed-Solomon 6+2"
    assert phases(GIB)["stencil"] == pytest.approx({"arithmetic_s": 30, "flash_s": 60 + 160})
    assert phases(GIB)["analyses"] == pytest.approx({"arithmetic_s": 30, "flash_s": 15})
    assert phases(4 * GIB)["stencil"]["flash_s"] == pytest.approx(55)

    settings["set"] = ["data_shards=1"]
    counters["stencil"] = {"extents_plain_bytes": 6, "extents_stored_bytes": 3}
    counters["analyses"] = {"hit_peer_flash_bytes": 9, "flash_read_bytes": 3}
    compressed_copies = phases(2 * GIB)
    assert compressed_copies["stencil"]["flash_s"] == pytest.approx(180 / 2)
    assert compressed_copies["analyses"]["flash_s"] == 0
    counters["stencil"]["extents_stored_bytes"], counters["analyses"]["flash_read_bytes"] = 5, 6
    assert phases(2 * GIB)["analyses"]["flash_s"] == pytest.approx(30 * (4 / 1.5 - 2) / 4)


@pytest.mark.skipif(os.geteuid() != 0, reason="the peers run in cgroups, which takes root here")
def test_the_peers_get_the_pool_s_answers(public_dir, tmp_path):
    rows = ["limit", "mmap", "dask", "icechunk", "pooled", "interactive"]
    small = ["--nodes=3", "--scale=0.02", "--sweeps=2", "--runs=1", f"--dir={public_dir}"]
    command = [
        sys.executable,
        "-m",
        "bench.baselines",
        f"--saltpan={COMMAND}",
        f"--out={tmp_path}",
    ]
    subprocess.run([*command, *rows, *small], cwd=ROOT, check=True)
    (run,) = json.loads((tmp_path / "results.json").read_text())["runs"]
    assert all(
        run[name]["correct"]
        for name in ["campaign", "plain", "mmap", "dask", "dask_lz4", "icechunk"]
    )
    assert "Dask + Zarr's time" in (tmp_path / "table.md").read_text()
    assert (tmp_path / "times.png").exists()
    assert os.listdir(public_dir) == []

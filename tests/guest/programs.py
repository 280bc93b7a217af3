"""The programs that run in the guest: `python programs.py FUNCTION [ARGUMENT...]`."""

import os
import re
import sys
from pathlib import Path

import numpy as np

import saltpan
from saltpan._memory import process_limit_bytes

MIB = 1 << 20


def private_bytes() -> int:
    return int(re.findall(r"RssAnon:\s*(\d+)", Path("/proc/self/status").read_text())[0]) << 10


def own_cgroup() -> Path:
    return Path("/sys/fs/cgroup" + Path("/proc/self/cgroup").read_text().strip().split(":")[2])


def write() -> None:
    saltpan.connect().create("bay/sst", 1000, "f4", dims=["x"])[:] = np.arange(1000)


def read_files(mount: str) -> None:
    assert (np.load(f"{mount}/bay/sst.npy") == np.arange(1000)).all()
    assert Path(mount, "bay.nc").read_bytes().endswith(np.arange(1000, dtype=">f4").tobytes())


def read_files_in_background(mount: str) -> None:
    """With no standby, netCDF files do not open."""
    assert (np.load(f"{mount}/bay/sst.npy") == np.arange(1000)).all()
    has_standby = [*map(int, re.findall(r"\d+", os.uname().release))] >= [6, 9]
    try:
        Path(mount, "bay.nc").read_bytes()
    except PermissionError:
        assert not has_standby
    else:
        assert has_standby


def stay_beside_cached_names() -> None:
    """The kernel would drop its cache of names, so an array that fits without it stays."""
    folder, count = os.open("/var/tmp", os.O_RDONLY), 0

    def slab_bytes() -> int:
        stat = (own_cgroup() / "memory.stat").read_text()
        return int(re.findall(r"slab_reclaimable (\d+)", stat)[0])

    while slab_bytes() < 120 * MIB:
        assert count < 1_000_000, "the kernel caches names that it did not find"
        for number in range(count, count := count + 10_000):
            os.access(f"{number:0240d}", os.F_OK, dir_fd=folder)
    saltpan.connect()
    before = private_bytes()
    values = np.ones(100 * MIB, "u1")
    assert private_bytes() - before > 0.9 * values.nbytes


def spill(limit_mib: str) -> None:
    """Uses more memory than its cgroup has, and commits what it read back."""
    limit_bytes, pool = int(limit_mib) * MIB, saltpan.connect()
    assert process_limit_bytes() == limit_bytes
    values = np.empty((int(limit_mib) + 32, MIB // 8), "i8")
    columns = np.arange(values.shape[1])
    for number, row in enumerate(values):
        row[:] = columns * number
    assert private_bytes() < limit_bytes
    assert all((row == columns * number).all() for number, row in enumerate(values))
    pool.create("corner", 1, "i8")[:] = values[3, 5]


def check_corner() -> None:
    assert saltpan.connect().open("corner")[0] == 15


def check_limit(limit_mib: str) -> None:
    assert process_limit_bytes() == int(limit_mib) * MIB


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])

"""Times the mount: a vast dataset's header, one reader's rate, and CDO against a local file.

python bench/mount.py [MEMORY [OPTION...]]

The options go to `saltpan up`. Each figure is printed for three runs.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import xarray as xr

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from saltpan.xarray import write_dataset
from standins import COMMAND, StandIns, running


def seconds(*command: object) -> float:
    """How long a command takes."""
    started = time.perf_counter()
    subprocess.run([*map(str, command)], check=True, stdout=subprocess.DEVNULL)
    return time.perf_counter() - started


def forget(path: Path) -> Path:
    """Drops a file from the kernel's cache."""
    with open(path, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return path


def measure(stand_ins: StandIns, folder: Path) -> None:
    """Writes a new field through another node than the mount's, and reads it."""
    steps = np.random.default_rng().standard_normal((200, 720, 1440), "f4")
    ocean = xr.Dataset({"temp": (("time", "lat", "lon"), 10 + steps.cumsum(axis=-1) / 100)})
    ocean["time"] = "time", np.arange(200.0), {"units": "days since 2000-01-01"}
    write_dataset(ocean, "ocean", pool=stand_ins.connect(0), mode="w")
    path, local, rates = folder / "pool/ocean.nc", folder / "local.nc", {}
    rates["cold"] = seconds("cat", path)
    rates["in the node's cache"] = seconds("cat", forget(path))
    rates["again"] = seconds("cat", path)
    print(", ".join(f"{name} {ocean.nbytes / it / 1e9:.2f} GB/s" for name, it in rates.items()))
    xr.testing.assert_equal(xr.load_dataset(shutil.copyfile(path, local), decode_cf=False), ocean)
    plain = seconds("cdo", "-s", "timmean", local, folder / "mean.nc")
    first, second = (
        seconds("cdo", "-s", "timmean", it, folder / "mean.nc") for it in [forget(path)] * 2
    )
    print(f"cdo timmean: local {plain:.2f} s, first {first:.2f} s, second {second:.2f} s")
    print(f"ncdump -h of 60 TB: {seconds('ncdump', '-h', folder / 'pool/vast.nc') * 1e3:.0f} ms")


def main(memory: str = "2GiB", *options: str) -> None:
    """Runs it all on a pool of its own."""
    with running(4, *options, memory=memory) as stand_ins, tempfile.TemporaryDirectory() as folder:
        for number in range(10):
            stand_ins.connect(0).create(f"vast/v{number}", (1500, 100, 2500, 4000), "f4")
        stand_ins.command("exec", "--node", 1, "--", COMMAND, "mount", f"{folder}/pool")
        try:
            for _ in range(3):
                measure(stand_ins, Path(folder))
        finally:
            stand_ins.command("unmount", f"{folder}/pool")


if __name__ == "__main__":
    main(*sys.argv[1:])

"""Compiles the campaign's own C, with its own flags, for the peers."""

import functools
import os
import subprocess
from pathlib import Path

HERE = Path(__file__).parent
CAMPAIGN = HERE.parents[2] / "bench/saltpan-bench/c"
SHARED = ["kernels.c", "analysis.c", "dbscan.c", "team.c", "team_mpi.c", "report.c", "fatal.c"]


@functools.cache
def compiled(source: str, into: Path, *options: str) -> Path:
    flags = (CAMPAIGN / "compile_flags.txt").read_text().split()
    sources = [HERE / source, *(CAMPAIGN / name for name in SHARED)]
    output = into / Path(source).stem
    command = [os.environ.get("CC", "cc"), *flags, *options, f"-I{CAMPAIGN}", *sources]
    subprocess.run([*command, "-o", output, "-lpthread", "-ldl"], check=True)
    return output

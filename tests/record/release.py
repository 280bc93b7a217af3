"""Every recorded check that a release must pass, on consecutive seeds, with one line for each run.

    make check-release SEED=1000
    python -m tests.record.release --seed 1000 [NAME ...]

A run keeps its seed if others are left out. One that does not hold leaves its output and its
record. The exit status is 1 if any run broke a promise or proved too little.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).parents[2]
PLANTED = ROOT / "target/planted/release/saltpan"
CORES_PER_RUN = 4
TIMEOUT_S = 1500


@dataclass(frozen=True)
class Run:
    name: str
    command: str
    """What follows `python -m tests.`, but for the seed and the folder."""
    promises: tuple[int, ...] = ()
    """It proves too little unless its record bears on each of these."""


SHARING = "cloner=2,modeller,freezer,librarian,referrer,chronicler,browser=2"
# The longest come first.
RUNS = (
    Run("eight-nodes", "record --nodes 8 --seconds 100 --ballast 32", (1, 2, 3, 4, 5, 6, 7)),
    Run("login", "record --nodes 6 --seconds 80 --ballast 16 --login", (160, 162, 163)),
    Run("five-nodes", "record --nodes 5 --seconds 100 --ballast 16", (130, 140, 141, 142)),
    Run(
        "s3",
        "record --nodes 5 --seconds 70 --ballast 4 --s3 --first outage"
        " --roles grazer=3,porter=2,librarian,freezer,cutter=1,reader=1"
        " --faults pair,mid-call,power-cut,one-restart",
        (140, 144, 145, 146, 147, 148),
    ),
    Run(
        "extras",
        "record --nodes 5 --seconds 90 --ballast 8"
        " --roles cutter=1,reader=1,freezer,timetabler,treasurer,sampler,stacker,keeper",
        (48, 170, 171, 172, 173),
    ),
    Run(
        "drives",
        f"record --nodes 7 --seconds 70 --ballast 8 --drives 2 --roles cutter=2,sweeper=1,{SHARING}"
        " --faults pair,mid-call,dead-drive,new-drive,wipe,old-disk,kill,bad-bits,stutter",
        (115, 130, 131),
    ),
    Run(
        "rolling",
        f"record --nodes 5 --seconds 20 --ballast 8 --first rolling --next-command {PLANTED}"
        " --roles cutter=1,reader=1,appender=1,sweeper=1,prober,chronicler,cloner=1 --faults pair",
        (115, 116),
    ),
    Run("history", "history run --nodes 7 --workers 1 --seconds 90 --walker --batches"),
    Run(
        "rebuild",
        "record --nodes 6 --seconds 30 --ballast 8 --first rebuild --faults pair"
        f" --roles cutter=2,reader=1,appender=1,{SHARING}",
        (88, 89),
    ),
    Run(
        "history-large",
        "history run --workers 1 --ranks 32 --memory 512MiB --seconds 60"
        " --faults kill,wipe,pause,isolate",
    ),
    Run("jobs", "record.jobs --nodes 6 --seconds 90", (96, 97, 98, 103, 104, 120, 121, 124)),
    Run("jobs-unsaved", "record.jobs --nodes 5 --seconds 80 --save-every 4", (96, 98, 120, 121)),
    Run("jobs-mpi", "record.jobs --nodes 5 --ranks 4 --seconds 70 --mpi", (98, 117)),
    Run(
        "history-slabs",
        "history run --nodes 5 --workers 1 --seconds 70 --slabs --sweeper --layout local"
        " --memory 240MiB,1GiB --faults kill,wipe,pause,rollback,split,drain",
    ),
    Run(
        "receipts",
        "record --nodes 5 --seconds 70 --ballast 4 --roles registrar=2,repeater=2"
        " --first one-restart --faults pair,mid-call,power-cut,one-restart,kill,restart,pause",
        (118, 122, 123),
    ),
    Run("crossing", "history.crossing run --seconds 50"),
)


def verdict(run: Run, status: int, summary: dict[str, Any]) -> str:
    if summary.get("violations"):
        return f"BROKEN {json.dumps(summary['violations'])}"
    if status or not summary:
        return f"FAILED with status {status}"
    if missed := [it for it in run.promises if not summary["checked"].get(str(it))]:
        return f"UNREACHED promises {missed}"
    return "held"


def counts(summary: dict[str, Any]) -> str:
    told = [f"{sum(summary['faults'].values())} faults"] if "faults" in summary else []
    if checked := summary.get("checked"):
        told.append(f"{sum(checked.values()):,} observations of {len(checked)} promises")
    told += [
        f"{summary[it]:,} {it}" for it in ("commits", "reads", "reads_checked") if it in summary
    ]
    return ", ".join(told)


def summary_in(output: str) -> dict[str, Any]:
    """Each checker prints it last, as JSON."""
    with contextlib.suppress(ValueError):
        return json.JSONDecoder().raw_decode(output[output.rfind("\n{") + 1 :])[0]
    return {}


def perform(run: Run, seed: int, top: Path) -> tuple[bool, str]:
    """Whether it held, and its line."""
    # A short name, since the nodes' sockets are under it.
    (folder := top / str(seed)).mkdir(0o755)
    module, *words = run.command.split()
    words += [str(folder / "pool")] if "history" in module else ["--dir", str(folder), "--keep"]
    command = ["timeout", "-k", "30", str(TIMEOUT_S), sys.executable, "-m", f"tests.{module}"]
    command += [*words, "--seed", str(seed)]
    start, output = time.monotonic(), folder / "output"
    with open(output, "w") as file:
        print(*command, file=file, flush=True)
        options: dict[str, Any] = {"stdout": file, "stderr": file, "start_new_session": True}
        status = subprocess.run(command, cwd=ROOT, **options).returncode
    summary = summary_in(output.read_text())
    said, seconds = verdict(run, status, summary), time.monotonic() - start
    line = f"{run.name:14} seed {seed} {seconds:4.0f} s  {said}: {counts(summary)}"
    line += f"; load {os.getloadavg()[0]:.0f}"  # Time bounds do not hold on a starved machine.
    if said != "held":
        return False, f"{line}; see {output}"
    shutil.rmtree(folder)
    return True, line


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    names, at_once = [run.name for run in RUNS], len(os.sched_getaffinity(0)) // CORES_PER_RUN
    parser.add_argument("names", nargs="*", metavar="NAME", help=f"only these: {', '.join(names)}")
    parser.add_argument("--seed", type=int, required=True, help=f"the first of {len(RUNS)}")
    parser.add_argument("--at-once", type=int, default=max(1, min(4, at_once)), help="runs")
    parser.add_argument("--dir", default="/var/tmp", help="where the pools' folders are made")
    args = parser.parse_args()
    if unknown := {*args.names} - {*names}:
        parser.error(f"there is no run {', '.join(sorted(unknown))}")
    if os.geteuid():
        parser.error("partitions and second users need root")
    (top := Path(tempfile.mkdtemp(prefix="release-", dir=args.dir))).chmod(0o755)
    wanted = [
        (run, n) for n, run in enumerate(RUNS, args.seed) if run.name in (args.names or names)
    ]
    start, held = time.monotonic(), 0
    with ThreadPoolExecutor(args.at_once) as threads:
        for done in as_completed([threads.submit(perform, *each, top) for each in wanted]):
            has_held, line = done.result()
            held += has_held
            print(line, flush=True)
    print(f"{held} of {len(wanted)} runs held, in {(time.monotonic() - start) / 60:.1f} minutes")
    if held == len(wanted):
        top.rmdir()
    return int(held < len(wanted))


if __name__ == "__main__":
    sys.exit(main())
